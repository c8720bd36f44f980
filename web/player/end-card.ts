// What the end of a film leads to: volunteering, or after a trailer its film.

import { getElement } from "../shared/dom";
import { IS_EMBEDDED } from "./embedding";
import { IS_TELEVISION } from "./television";

/** `filmId` is null unless a trailer is playing. A TV can neither volunteer nor open a film's page. */
export function renderEndCard(hasEnded: boolean, filmId: string | null): void {
  const isShown = hasEnded && !IS_TELEVISION;
  getElement("end-invitation", HTMLElement).hidden = !isShown || filmId !== null;
  getElement("end-of-trailer", HTMLElement).hidden = !isShown || filmId === null;
  getElement("header-film-link", HTMLElement).hidden = filmId === null;
  for (const id of filmId === null ? [] : ["film-link", "header-film-link"]) {
    const target = IS_EMBEDDED ? "_blank" : "";
    Object.assign(getElement(id, HTMLAnchorElement), { href: `../?title=${filmId}`, target });
  }
}
