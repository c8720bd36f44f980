// Lets the member continue to type in a text field while its view reloads.

/** Returns the focused text field in `view`, if it has an ID. */
export function findFocusedField(view: HTMLElement): HTMLInputElement | undefined {
  return view.querySelector<HTMLInputElement>("input[id]:focus:read-write") ?? undefined;
}

/** Makes all of `view` inert except `field`, which no longer submits its form. */
export function isolateField(view: HTMLElement, field: HTMLInputElement): void {
  for (const element of view.querySelectorAll<HTMLElement>("*")) {
    element.inert = !element.contains(field);
  }
  field.addEventListener("keydown", (event) => event.key === "Enter" && event.preventDefault());
}

/** Moves the focus and the selection of `source` to the page's field with the same ID. */
export function restoreFocus(source: HTMLInputElement): void {
  const target = document.getElementById(source.id);
  if (target instanceof HTMLInputElement) {
    target.focus({ preventScroll: true });
    if (source.selectionStart !== null) {
      target.setSelectionRange(source.selectionStart, source.selectionEnd);
    }
  }
}
