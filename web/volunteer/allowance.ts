// The choice of monthly traffic, which fills in the daily limit and the disk limit.

import { getElement } from "../shared/dom";
import type { Limits } from "./settings";

type Allowance = Pick<Limits, "diskGb" | "dailyGb">;

/**
 * By the gigabytes of a month, which touches up to 32 daily periods. Filling the disk takes about a
 * quarter of a day's traffic, so that the tab has most of it left to deliver what it keeps.
 */
const ALLOWANCES: Partial<Record<string, Allowance>> = {
  60: { diskGb: 0.5, dailyGb: 1.8 },
  300: { diskGb: 2, dailyGb: 9 },
  unlimited: { diskGb: 5, dailyGb: undefined },
};

function listChoices(): HTMLInputElement[] {
  return [...getElement("allowance", HTMLElement).querySelectorAll("input")];
}

/** Selects the choice that has the daily limit `dailyGb`, if there is one. */
export function renderAllowance(dailyGb: number | undefined): void {
  for (const input of listChoices()) {
    input.checked = ALLOWANCES[input.value]?.dailyGb === dailyGb;
  }
}

/** Returns whether the disk limit is the one that the choice with this daily limit fills in. */
export function isAllowance({ diskGb, dailyGb }: Partial<Limits>): boolean {
  return Object.values(ALLOWANCES).some(
    (allowance) => allowance && allowance.diskGb === diskGb && allowance.dailyGb === dailyGb,
  );
}

/** Shows the choice first in the consent form, and afterwards above the controls. */
export function placeAllowance(hasConsent: boolean): void {
  const fieldset = getElement("allowance", HTMLElement);
  const successor = getElement(hasConsent ? "controls" : "consent-heading", HTMLElement);
  if (fieldset.nextElementSibling !== successor) {
    successor.before(fieldset);
  }
}

export function watchAllowance(handleChoice: (allowance: Partial<Allowance>) => void): void {
  for (const input of listChoices()) {
    input.onchange = () => handleChoice(ALLOWANCES[input.value] ?? {});
  }
}
