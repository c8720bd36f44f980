// The private link that gives another browser the viewer's rentals.

import { getElement, setText } from "../shared/dom";
import { formatError } from "../shared/format";
import { fetchJson, postJson } from "../shared/http";
import { createReceiptForm } from "../shared/receipt-form";
import { translate } from "../shared/translate";

const FRAGMENT_PREFIX = "#rentals=";

export async function showRecoveryLink(): Promise<void> {
  const { code } = await fetchJson<{ code: string }>("api/recovery");
  const input = getElement("recovery-link", HTMLInputElement);
  input.value = new URL(`./${FRAGMENT_PREFIX}${code}`, location.href).href;
  input.onfocus = () => input.select();
  const query = `subject=${encodeURIComponent(translate("My film rentals"))}&body=${encodeURIComponent(input.value)}`;
  getElement("recovery-email", HTMLAnchorElement).href = `mailto:?${query}`;
  const section = getElement("recovery", HTMLElement);
  if (section.hidden) {
    section.append(createReceiptForm());
    section.hidden = false;
  }
}

/** Asks first, because the link's owner also gains this browser's rentals. */
export function offerRestoration(): void {
  if (!location.hash.startsWith(FRAGMENT_PREFIX)) {
    return;
  }
  const code = location.hash.slice(FRAGMENT_PREFIX.length);
  history.replaceState(null, "", location.pathname);
  getElement("restoration", HTMLElement).hidden = false;
  setText("restoration-error", "");
  getElement("restore", HTMLButtonElement).onclick = () => {
    postJson("api/recovery", { code }).then(
      () => location.reload(),
      (error: unknown) => setText("restoration-error", formatError(error)),
    );
  };
}
