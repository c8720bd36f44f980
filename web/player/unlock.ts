// The dialog that lists the storefront's offers for something locked.

import { createElement, getElement } from "../shared/dom";
import { formatError } from "../shared/format";
import { claimOffer, type Offer } from "./access";

const dialog = getElement("unlock", HTMLDialogElement);
const errorNotice = getElement("unlock-error", HTMLElement);

getElement("unlock-close", HTMLButtonElement).onclick = closeOffers;

export function closeOffers(): void {
  dialog.close();
}

/** `handleClaimed` fetches the new keys. The dialog closes when it has succeeded. */
export function showOffers(heading: string, offers: Offer[], handleClaimed: () => Promise<void>) {
  const claim = async (offer: Offer, voucher: string | undefined) => {
    errorNotice.textContent = "";
    try {
      await claimOffer(offer, voucher);
      await handleClaimed();
      dialog.close();
    } catch (error) {
      errorNotice.textContent = formatError(error);
    }
  };
  getElement("unlock-heading", HTMLElement).textContent = heading;
  getElement("offers", HTMLElement).replaceChildren(
    ...offers.map((offer) => createOfferForm(offer, claim)),
  );
  getElement("no-offers", HTMLElement).hidden = offers.length > 0;
  errorNotice.textContent = "";
  dialog.showModal();
}

function createOfferForm(
  offer: Offer,
  claim: (offer: Offer, voucher: string | undefined) => Promise<void>,
): HTMLFormElement {
  const isFree = offer.price === null;
  const voucher = createElement("input", {
    placeholder: "Voucher code",
    ariaLabel: `Voucher code for ${offer.label}`,
    autocomplete: "off",
    required: true,
  });
  const submit = createElement(
    "button",
    { className: isFree ? "button primary" : "button" },
    isFree ? "Unlock" : "Redeem",
  );
  const actions = createElement("div", { className: "row" }, ...(isFree ? [] : [voucher]), submit);
  if (offer.checkout_url !== null) {
    const properties = { className: "button primary", target: "_blank", rel: "noopener" };
    actions.prepend(createElement("a", { ...properties, href: offer.checkout_url }, "Pay"));
  }
  const form = createElement(
    "form",
    { className: "offer stack", ariaLabel: offer.label },
    createElement(
      "div",
      { className: "row spread" },
      createElement("strong", {}, offer.label),
      createElement("span", { className: "muted" }, offer.price ?? "Free"),
    ),
    actions,
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    submit.disabled = true;
    void claim(offer, isFree ? undefined : voucher.value).finally(() => (submit.disabled = false));
  };
  return form;
}
