// DOM helpers. They create text nodes only, so a user's text never becomes markup.

/** Creates an element. `properties` are assigned to it, and strings in `children` become text. */
export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<Omit<HTMLElementTagNameMap[Tag], "innerHTML" | "outerHTML" | "style">> = {},
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Returns the element `id`. Throws unless it is an instance of `type`. */
export function getElement<T extends Element>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`element #${id} is missing or is not an ${type.name}`);
  }
  return element;
}

/** Sets the text of element `id`. Skips unchanged text, which a live region would announce again. */
export function setText(id: string, text: string): void {
  const element = getElement(id, HTMLElement);
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** Removes the notice that appears by itself if the page's script does not run. */
export function removeScriptError(): void {
  // A cached index.html of an earlier release has no notice.
  document.getElementById("script-error")?.remove();
}
