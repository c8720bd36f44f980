// The dialog in which a viewer pays for an offer or redeems a voucher.

import { createElement } from "./dom";
import { formatError } from "./format";
import { translateOfferLabel } from "./labels";
import { createReceiptForm } from "./receipt-form";
import { describeOffer, describeTerms } from "./rental-text";
import {
  cancelCheckout,
  claimOffer,
  findEntitlement,
  findPendingOffer,
  isFreeSubtitle,
  type Offer,
  type TitleState,
} from "./rentals";
import { translate } from "./translate";

/** Time for the payment tab to create its order. */
const CHECKOUT_DELAY_MS = 1000;

export class OfferDialog {
  readonly #heading = createElement("h2", { id: "offer-heading" });
  readonly #list = createElement("div");
  readonly #dialog = createElement("dialog");
  readonly #refresh: () => Promise<void>;
  /** The latest error by offer ID. It outlives a form that a changed offer replaces. */
  readonly #errors = new Map<string, string>();
  #state?: TitleState;
  #offerIds: string[] = [];
  #renderedKey = "";

  /** `refresh` fetches the title's state and passes it to `setState`. It must not reject. */
  constructor(refresh: () => Promise<void>) {
    this.#refresh = refresh;
    const onclick = () => this.#dialog.close();
    const closeButton = createElement(
      "button",
      { className: "button", onclick },
      translate("Close"),
    );
    const receiptForm = createReceiptForm({
      submitsOnChange: true,
      handleSaved: () => void refresh(),
    });
    this.#dialog.setAttribute("aria-labelledby", this.#heading.id);
    this.#dialog.append(
      createElement(
        "div",
        { className: "stack" },
        this.#heading,
        this.#list,
        receiptForm,
        closeButton,
      ),
    );
    document.body.append(this.#dialog);
  }

  /** Closes the dialog once the viewer has one of its offers. */
  setState(state: TitleState): void {
    this.#state = state;
    const offers = state.listing.offers.filter(({ id }) => this.#offerIds.includes(id));
    if (offers.some((offer) => findEntitlement(state, offer) !== undefined)) {
      this.#dialog.close();
    }
    // Rebuilding unchanged forms would discard a typed code and the keyboard focus.
    const key = JSON.stringify([offers, state.access.pending_offers]);
    if (key !== this.#renderedKey) {
      this.#renderedKey = key;
      const emptyState = createElement(
        "p",
        { className: "muted" },
        translate("This is not on offer."),
      );
      const forms = offers.map((offer) => this.#createForm(state, offer));
      this.#list.replaceChildren(...(forms.length > 0 ? forms : [emptyState]));
    }
  }

  /** Returns whether the viewer has a film or chapter that the dialog has last offered. */
  hasPlayableRental(state: TitleState): boolean {
    return state.listing.offers
      .filter(({ id, scope }) => this.#offerIds.includes(id) && scope.kind !== "subtitle")
      .some((offer) => findEntitlement(state, offer) !== undefined);
  }

  showOffers(heading: string, isRelevant: (offer: Offer) => boolean): void {
    const state = this.#state;
    if (state === undefined) {
      return;
    }
    this.#offerIds = state.listing.offers
      .filter(
        (offer) =>
          isRelevant(offer) &&
          !isFreeSubtitle(offer) &&
          findEntitlement(state, offer) === undefined,
      )
      .map(({ id }) => id);
    this.#heading.textContent = heading;
    this.#renderedKey = "";
    this.#errors.clear();
    this.setState(state);
    this.#dialog.showModal();
    void this.#refresh();
  }

  #createForm(state: TitleState, offer: Offer): HTMLFormElement {
    const label = translateOfferLabel(offer.label);
    const pendingId = findPendingOffer(state, offer);
    const notice = createElement(
      "p",
      { className: "notice danger", role: "alert" },
      this.#errors.get(offer.id) ?? "",
    );
    const voucher = createElement("input", {
      placeholder: translate("Voucher code"),
      ariaLabel: translate("Voucher code for {label}", { label }),
      autocomplete: "off",
      required: true,
    });
    const submit = createElement("button", { className: "button" }, translate("Redeem"));
    const actions = createElement("div", { className: "row" }, submit);
    let sendRequest = () => claimOffer(offer, voucher.value || undefined);
    if (pendingId !== undefined && offer.price !== null) {
      submit.textContent = translate("I did not pay");
      sendRequest = () => cancelCheckout(pendingId);
      const text = translate(
        "Waiting for your payment to be confirmed. This page updates by itself.",
      );
      actions.prepend(createElement("p", { className: "notice", role: "status" }, text));
    } else if (offer.price === null) {
      submit.textContent = translate("Unlock");
      submit.classList.add("primary");
    } else {
      actions.prepend(this.#createPaymentLink(offer), voucher);
    }
    const form = createElement(
      "form",
      { className: "offer stack", ariaLabel: label },
      createElement(
        "div",
        { className: "row spread" },
        createElement("strong", { dir: "auto" }, label),
        createElement("span", { className: "muted" }, offer.price ?? translate("Free")),
      ),
      createElement(
        "p",
        { className: "muted small" },
        `${describeOffer(state.listing, offer)}. ${describeTerms(state.listing)}`,
      ),
      actions,
      notice,
    );
    const setError = (message: string) => {
      this.#errors.set(offer.id, (notice.textContent = message));
      notice.scrollIntoView({ block: "nearest" });
    };
    form.onsubmit = (event) => {
      event.preventDefault();
      submit.disabled = true;
      setError("");
      void sendRequest()
        .catch((error: unknown) => setError(formatError(error)))
        .then(this.#refresh)
        .finally(() => (submit.disabled = false));
    };
    return form;
  }

  #createPaymentLink({ checkout_url: checkoutUrl, terms }: Offer): HTMLElement | "" {
    if (checkoutUrl === null) {
      return "";
    }
    const onclick = () => setTimeout(() => void this.#refresh(), CHECKOUT_DELAY_MS);
    const properties = {
      className: "button primary",
      target: "_blank",
      rel: "noopener",
      referrerPolicy: "same-origin",
      onclick,
    };
    return createElement(
      "a",
      { ...properties, href: `${checkoutUrl}?terms=${terms}` },
      translate("Pay"),
    );
  }
}
