// Carries what the member has entered in a form over a reload of the view, and over a visit to
// another view. It covers the controls that have an ID, which must name what the value applies to
// within its view. A form that has been saved resets itself first.

import { preventUnloadWhile } from "./unload-guard";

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

/** Copies `source` to the page's control with the same ID, and returns whether there is one. */
function restoreControl(source: Control): boolean {
  const target = document.getElementById(source.id) as Control | null;
  if (target !== null) {
    const property = { checkbox: "checked", file: "files" }[source.type] ?? "value";
    Reflect.set(target, property, Reflect.get(source, property));
    target.dispatchEvent(new Event("change"));
  }
  return target !== null;
}

export class UnsavedInput {
  readonly #controlsByHash = new Map<string, Control[]>();
  #shownHash = location.hash;

  constructor(readonly view: HTMLElement) {
    preventUnloadWhile(() =>
      [listUnsavedControls(view), ...this.#controlsByHash.values()]
        .flat()
        .some((control) => control.form && isChanged(control)),
    );
  }

  /** Shows `content` as the view of `hash`, with what was last entered in that view. */
  replaceView(hash: string, ...content: (Node | string)[]): void {
    const listControls = (hash: string) => this.#controlsByHash.get(hash)?.filter(isChanged) ?? [];
    const shown = listUnsavedControls(this.view).filter(
      ({ form }) => form ?? hash === this.#shownHash,
    );
    this.#controlsByHash.set(this.#shownHash, [...listControls(this.#shownHash), ...shown]);
    this.view.replaceChildren(...content);
    this.#shownHash = hash;
    const unrestored = listControls(hash).filter((control) => !restoreControl(control));
    // A view that failed to load has no form.
    this.#controlsByHash.set(hash, this.view.querySelector("form") ? [] : unrestored);
  }
}
