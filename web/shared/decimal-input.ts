// Text fields for decimal numbers. Browsers' number fields silently drop a decimal comma in most
// locales, which turns "0,5" into 5.

import { getLanguage, translate } from "./translate";

/**
 * Returns `NaN` for other text, and for a separator that may be one of thousands: as in "1,000",
 * and on a translated page as in "1.000".
 */
export function parseDecimal(text: string): number {
  const number = text.trim();
  const ambiguous = getLanguage() === "en" ? /^[1-9]\d{0,2},\d{3}$/ : /^[1-9]\d{0,2}[.,]\d{3}$/;
  const isValid = /^(\d+[.,]?\d*|[.,]\d+)$/.test(number) && !ambiguous.test(number);
  return isValid ? Number(number.replace(",", ".")) : NaN;
}

export const DECIMAL_ERROR_TEXT = "Enter a number such as 2.5, without a separator of thousands.";

/** Returns whether the point of a price such as "2.000" may separate thousands. */
export function isAmbiguousPrice(text: string, currency: string): boolean {
  const format = new Intl.NumberFormat("en", { style: "currency", currency });
  return (
    /^[1-9]\d{0,2}\.\d{3}$/.test(text.trim()) &&
    format.resolvedOptions().maximumFractionDigits !== 3
  );
}

/** Returns "" if `input` is empty, or has a number within its `min` and `max` attributes. */
export function describeDecimalError({ value: text, min, max }: HTMLInputElement): string {
  const value = parseDecimal(text);
  if (Number.isNaN(value)) {
    return text === "" ? "" : translate(DECIMAL_ERROR_TEXT);
  }
  if (value < Number(min)) {
    return translate("Enter at least {min}.", { min });
  }
  return value > Number(max || Infinity) ? translate("Enter at most {max}.", { max }) : "";
}

/** Sets and returns the validity of `input`. */
export function validateDecimalInput(input: HTMLInputElement): boolean {
  input.setCustomValidity(describeDecimalError(input));
  return input.validity.valid;
}
