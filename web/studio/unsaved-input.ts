// Carries what the member has entered in one form over a reload of the view by another action.
// It covers the controls that have an ID, which must name what the value applies to. A form that
// has been saved resets itself first.

type Control = HTMLInputElement | HTMLSelectElement;

function isChanged(control: Control): boolean {
  if (control instanceof HTMLSelectElement) {
    return control.selectedIndex > 0;
  }
  return control.type === "checkbox"
    ? control.checked !== control.defaultChecked
    : control.value !== control.defaultValue;
}

export function listUnsavedControls(root: ParentNode): Control[] {
  return Array.from(root.querySelectorAll<Control>("input[id], select[id]")).filter(isChanged);
}

/** Copies each of `controls` to the page's control with the same ID. */
export function restoreControls(controls: Control[]): void {
  for (const source of controls) {
    const target = document.getElementById(source.id) as Control | null;
    if (target === null) {
      continue;
    }
    const property = { checkbox: "checked", file: "files" }[source.type] ?? "value";
    Reflect.set(target, property, Reflect.get(source, property));
    target.dispatchEvent(new Event("change"));
  }
}
