// Carries what the member has entered in a form over a reload of the view, and over a visit to
// another view. It covers the controls that have an ID, which must name what the value applies to
// within its view. A form that has been saved resets itself first.

import { createBlock, createButton, createText } from "./controls";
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

/** Returns the page's input with the ID of `source`, if its saved value has changed since. */
function findUpdatedInput(source: Control): HTMLInputElement | undefined {
  const target = document.getElementById(source.id);
  const isUpdated =
    source instanceof HTMLInputElement &&
    target instanceof HTMLInputElement &&
    source.defaultValue !== target.defaultValue;
  return isUpdated ? target : undefined;
}

function createConflictNotices(source: Control): HTMLElement[] {
  const target = findUpdatedInput(source);
  if (target === undefined || target.value === source.value.trim()) {
    return [];
  }
  const text = `The form shows “${target.value}”, which was saved after you entered “${source.value}”.`;
  return [createText(text, "notice warning")];
}

function createLossNotice(source: Control): HTMLElement {
  const label = source.ariaLabel ?? source.closest("label")?.firstChild?.textContent;
  const value =
    source instanceof HTMLSelectElement
      ? `“${source.selectedOptions[0]?.text ?? ""}”`
      : source.type === "text"
        ? `“${source.value}”`
        : "your choice";
  const text = `${label ?? "A field"}: ${value} is not restored, because the film has changed.`;
  return createText(text, "notice warning");
}

function createDiscardNotice(view: HTMLElement): HTMLElement {
  const discardInput = () => {
    for (const control of listUnsavedControls(view)) {
      control.form?.reset();
      control.dispatchEvent(new Event("change"));
    }
    notice.remove();
  };
  const notice = createBlock(
    "notice warning row spread",
    "This page has input from your earlier visit, which you did not submit.",
    createButton("Discard input", discardInput, "compact"),
  );
  return notice;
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

  get shownHash(): string {
    return this.#shownHash;
  }

  /** Discards the input of the views whose hash satisfies `isRemoved`. */
  discardViews(isRemoved: (hash: string) => boolean): void {
    for (const hash of [...this.#controlsByHash.keys()].filter(isRemoved)) {
      this.#controlsByHash.delete(hash);
    }
  }

  /** Shows `content` as the view of `hash`, with its earlier input where no later value is saved. */
  replaceView(hash: string, ...content: (Node | string)[]): void {
    const listControls = (hash: string) => this.#controlsByHash.get(hash)?.filter(isChanged) ?? [];
    const hasEarlierInput = listControls(hash).length > 0;
    const shown = listUnsavedControls(this.view).filter(
      ({ form }) => form ?? hash === this.#shownHash,
    );
    this.#controlsByHash.set(this.#shownHash, [...listControls(this.#shownHash), ...shown]);
    this.view.replaceChildren(...content);
    this.#shownHash = hash;
    const controls = listControls(hash);
    // Without its choice, such as a screener's chapter, the rest of a form would apply to the default.
    const incompleteForms = controls
      .filter((each) => each instanceof HTMLSelectElement && !document.getElementById(each.id))
      .flatMap(({ form }) => form ?? []);
    const isRestored = (control: Control) =>
      incompleteForms.every((form) => form !== control.form) && restoreControl(control);
    const unrestored = controls.filter((each) => !findUpdatedInput(each) && !isRestored(each));
    this.view.prepend(...controls.flatMap(createConflictNotices));
    if (hasEarlierInput && listUnsavedControls(this.view).length > 0) {
      this.view.prepend(createDiscardNotice(this.view));
    }
    // A view that failed to load has no form.
    const isLoaded = this.view.querySelector("form") !== null;
    this.view.prepend(...unrestored.filter(({ form }) => isLoaded && form).map(createLossNotice));
    this.#controlsByHash.set(hash, isLoaded ? [] : unrestored);
  }
}
