// The form in which a viewer gives an email address. It appears only if the storefront sends mail.

import { createElement } from "./dom";
import { formatError } from "./format";
import { postJson } from "./http";
import { uploadPositions } from "./progress";
import { getLanguage, translate } from "./translate";

interface ReceiptFormOptions {
  /** Beside an offer, a viewer who types an address and then pays expects a receipt. */
  submitsOnChange?: boolean;
  /** Called once the storefront has an address. */
  handleSaved?: () => void;
}

export function createReceiptForm(options: ReceiptFormOptions = {}): HTMLFormElement {
  const { submitsOnChange, handleSaved } = options;
  const input = createElement("input", { type: "email", autocomplete: "email", required: true });
  const status = createElement("p", { className: "notice small", role: "status" });
  const label = createElement(
    "label",
    { className: "field" },
    translate("Email address for receipts (optional)"),
    input,
  );
  const button = createElement("button", { className: "button" }, translate("Send me receipts"));
  const form = createElement("form", { className: "receipt-form" }, label, button, status);
  form.onchange = () => submitsOnChange && form.checkValidity() && form.requestSubmit();
  form.onsubmit = (event) => {
    event.preventDefault();
    const address = input.value;
    const saveAddress = async () => {
      await postJson("/api/receipts", { address, language: getLanguage() });
      handleSaved?.();
      await uploadPositions();
    };
    saveAddress().then(
      () => {
        status.textContent = translate(
          "Receipts for your payments and vouchers go to {address} for 14 days. Their link opens your rentals on any device, where you stopped.",
          { address },
        );
      },
      (error: unknown) => (status.textContent = formatError(error)),
    );
  };
  return form;
}
