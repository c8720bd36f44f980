// The forms, buttons and tables of every view. An action reports its result beside its control.

import { createElement, getElement } from "../shared/dom";
import { formatError } from "../shared/format";

export type Content = Node | string;

export function createBlock(className: string, ...children: Content[]): HTMLDivElement {
  return createElement("div", { className }, ...children);
}

export function createText(text: string, className = "muted"): HTMLParagraphElement {
  return createElement("p", { className, dir: "auto" }, text);
}

export function createCard(heading: string, ...children: Content[]): HTMLElement {
  return createElement(
    "section",
    { className: "card stack", ariaLabel: heading },
    createElement("h3", {}, heading),
    ...children,
  );
}

export function createBadge(text: string, tone = ""): HTMLElement {
  return createElement("span", { className: `badge ${tone}` }, text);
}

export function createField(label: string, control: HTMLElement, hint?: string): HTMLElement {
  return createBlock(
    "field",
    createElement("label", {}, label, control),
    hint ? createText(hint) : "",
  );
}

export function createSelect(
  labelsByValue: Iterable<readonly [string, string]>,
  name = "",
): HTMLSelectElement {
  return createElement(
    "select",
    { name },
    ...Array.from(labelsByValue, ([value, label]) => new Option(label, value)),
  );
}

export function createTable(headings: string[], rows: Content[][]): HTMLElement {
  const createRow = (tag: "th" | "td", cells: Content[]) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const body = createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells)));
  const head = createElement("thead", {}, createRow("th", headings));
  // The keyboard can scroll a table that is wider than the page.
  return createElement(
    "div",
    { className: "table-scroll", tabIndex: 0 },
    createElement("table", { className: "data-table" }, head, body),
  );
}

export function createStatistics(valuesByLabel: Record<string, string>): HTMLElement {
  const items = Object.entries(valuesByLabel).map(([label, value]) =>
    createBlock("stat", createElement("dt", {}, label), createElement("dd", {}, value)),
  );
  return createElement("dl", { className: "stats" }, ...items);
}

/** Returns an error's message as a sentence. */
export function describeError(error: unknown): string {
  const text = formatError(error);
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}

export function formatDate(unixSeconds: number): string {
  return new Date(unixSeconds * 1000).toLocaleString(undefined, {
    dateStyle: "medium",
    timeStyle: "short",
  });
}

/** Shows the result of an action whose view is gone, above every view. */
export function showResultCard(heading: string, text: string, tone: string): void {
  const dismiss = createButton("Dismiss", () => card.remove(), "compact");
  const card = createElement(
    "article",
    { className: "card stack", ariaLabel: heading },
    createBlock("row spread", createElement("h3", { dir: "auto" }, heading), dismiss),
    createElement(
      "p",
      { className: `notice ${tone}`, role: tone === "ok" ? "status" : "alert" },
      text,
    ),
  );
  getElement("transfers", HTMLElement).append(card);
}

/** Returns a function that shows the failure of an action in `alert`, or else in a card. */
function createFailureReporter(label: string, control: HTMLElement, alert: HTMLElement) {
  const heading = [document.querySelector("h1")?.textContent, label].filter(Boolean).join(": ");
  return (error: unknown) => {
    alert.textContent = describeError(error);
    if (!control.isConnected) {
      showResultCard(heading, alert.textContent, "danger");
    }
  };
}

/** `submit` may return a confirmation to show. The form is disabled while it runs. */
export function createForm(
  submitLabel: string,
  submit: (showStatus: (text: string) => void, form: HTMLFormElement) => unknown,
  ...children: Content[]
): HTMLFormElement {
  const status = createElement("span", { className: "form-status", role: "status" });
  const alert = createElement("p", { className: "notice danger", role: "alert" });
  const button = createElement("button", { className: "button primary" }, submitLabel);
  const fields = createElement(
    "fieldset",
    { className: "stack" },
    ...children,
    alert,
    createBlock("row", button, status),
  );
  const onsubmit = async (event: SubmitEvent) => {
    event.preventDefault();
    const focused = document.activeElement;
    const reportFailure = createFailureReporter(submitLabel, form, alert);
    [fields.disabled, alert.textContent, status.textContent] = [true, "", "Working…"];
    try {
      const result = await submit((text) => (status.textContent = text), form);
      status.textContent = typeof result === "string" ? result : "";
    } catch (error) {
      status.textContent = "";
      reportFailure(error);
    }
    fields.disabled = false;
    if (focused instanceof HTMLElement) {
      focused.focus();
    }
  };
  const form = createElement("form", { onsubmit }, fields);
  return form;
}

export function createButton(label: string, act: () => unknown, className = ""): HTMLButtonElement {
  const alert = createElement("span", { className: "notice danger", role: "alert" });
  const button = createElement(
    "button",
    { className: `button ${className}`, type: "button" },
    label,
  );
  button.onclick = async () => {
    const reportFailure = createFailureReporter(label, button, alert);
    alert.remove();
    button.disabled = true;
    try {
      await act();
    } catch (error) {
      reportFailure(error);
      button.after(alert);
    }
    button.disabled = false;
  };
  return button;
}

/** Returns a button that opens the file chooser. */
export function createFileButton(
  label: string,
  handleFile: (file: File) => void,
  className = "",
): HTMLElement {
  const input = createElement("input", { type: "file" });
  input.onchange = () => {
    Array.from(input.files ?? []).forEach(handleFile);
    input.value = "";
  };
  return createButton(label, () => input.click(), className);
}

export function confirmAction(
  question: string,
  consequence: string,
  actionLabel: string,
): Promise<boolean> {
  const dialog = createElement("dialog");
  const buttons = [
    createButton("Cancel", () => dialog.close()),
    createButton(actionLabel, () => dialog.close("yes"), "danger"),
  ];
  dialog.append(
    createBlock(
      "stack",
      createElement("h2", {}, question),
      createText(consequence),
      createBlock("row", ...buttons),
    ),
  );
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "yes");
    };
  });
}

export function createImage(source: Blob | string): HTMLImageElement {
  const src = typeof source === "string" ? source : URL.createObjectURL(source);
  return createElement("img", { src, alt: "", onload: () => URL.revokeObjectURL(src) });
}

export function saveFile(content: Blob, name: string): void {
  createElement("a", { href: URL.createObjectURL(content), download: name }).click();
}
