// The list of passes, and the page of one.

import { setPageName } from "../shared/branding";
import { createElement, getElement, setText } from "../shared/dom";
import { formatError } from "../shared/format";
import { fetchJson, postJson } from "../shared/http";
import { createReceiptForm } from "../shared/receipt-form";
import { formatDate } from "../shared/rental-text";
import { cancelCheckout, pollWhileVisible, watchPayment } from "../shared/rentals";
import { translate } from "../shared/translate";
import { createCard, formatByline, reportRefresh, showError, type TitleSummary } from "./common";
import { showRecoveryLink } from "./recovery";

interface PassSummary {
  id: string;
  name: string;
  price: string;
  /** Unix seconds. */
  starts_at: number;
  ends_at: number;
  is_on_sale: boolean;
  is_held: boolean;
}

interface Pass extends PassSummary {
  titles: TitleSummary[];
  is_pending: boolean;
  is_blocked: boolean;
  is_refund_due: boolean;
  checkout_url: string | null;
  refusal: string | null;
}

function describeDates(pass: PassSummary): string {
  const [start, end] = [formatDate(pass.starts_at), formatDate(pass.ends_at)];
  return translate("Watch from {start} until {end}", { start, end });
}

/** Shows the passes of one collection, or with null of all. */
export async function showPasses(collection: string | null): Promise<void> {
  const { passes } = await fetchJson<{ passes: PassSummary[] }>("api/passes");
  const cards = passes
    .filter(({ name }) => name === (collection ?? name))
    .map((pass) =>
      createElement(
        "a",
        { className: "card stack pass-card", href: `?pass=${pass.id}` },
        createElement("h3", { dir: "auto" }, pass.name),
        createElement("p", { className: "muted small" }, describeDates(pass)),
        createElement("strong", {}, pass.is_held ? translate("You have this pass.") : pass.price),
      ),
    );
  getElement("pass-cards", HTMLElement).replaceChildren(...cards);
  getElement("passes", HTMLElement).hidden = cards.length === 0;
}

function renderPass(pass: Pass): void {
  setPageName(pass.name);
  setText("pass-name", pass.name);
  setText("pass-dates", describeDates(pass));
  setText("pass-price", pass.price);
  const paymentLink = getElement("pass-payment", HTMLAnchorElement);
  Object.assign(paymentLink, { href: pass.checkout_url ?? "", hidden: pass.checkout_url === null });
  const isOpen = !pass.is_held && !pass.is_pending;
  const conditions = {
    "pass-held": pass.is_held,
    "pass-pending": pass.is_pending,
    "pass-refund": pass.is_refund_due,
    "pass-closed": isOpen && !pass.is_on_sale,
    "pass-blocked": isOpen && pass.is_on_sale && pass.is_blocked,
    "pass-offer": isOpen && pass.is_on_sale && !pass.is_blocked,
    "pass-receipts": !pass.is_held && pass.is_on_sale && !pass.is_blocked,
    pass: true,
  };
  for (const [id, isShown] of Object.entries(conditions)) {
    getElement(id, HTMLElement).hidden = !isShown;
  }
  const list = getElement("pass-titles", HTMLElement);
  // A pass's films never change, and rebuilding them would take the keyboard focus away.
  if (list.children.length === 0) {
    list.append(...pass.titles.map((title) => createCard(title, formatByline(title))));
  }
}

export async function showPass(id: string, refusal: string | null): Promise<void> {
  const [url, offerId] = [`api/passes/${encodeURIComponent(id)}`, `pass:${id}`];
  let pass = await fetchJson<Pass>(refusal ? `${url}?refusal=${encodeURIComponent(refusal)}` : url);
  const render = async () => {
    renderPass(pass);
    await (pass.is_held ? showRecoveryLink() : undefined);
  };
  const refresh = async () => {
    pass = await fetchJson<Pass>(url);
    await render();
  };
  const sendRequest = (request: Promise<unknown>) => {
    setText("pass-error", "");
    request
      .catch((error: unknown) => setText("pass-error", formatError(error)))
      .then(refresh)
      .catch(showError);
  };
  getElement("pass-offer", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    const voucher = getElement("pass-voucher", HTMLInputElement).value;
    sendRequest(postJson(`/api/offers/${encodeURIComponent(offerId)}/claim`, { voucher }));
  };
  getElement("pass-cancel", HTMLButtonElement).onclick = () => sendRequest(cancelCheckout(offerId));
  setText("pass-error", translate(pass.refusal ?? ""));
  watchPayment(
    () => pass.is_pending,
    () => reportRefresh(refresh()),
  );
  pollWhileVisible(() => reportRefresh(refresh()));
  getElement("pass-receipts", HTMLElement).append(createReceiptForm({ submitsOnChange: true }));
  await render();
}
