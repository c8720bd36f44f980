// Parts that the catalog and a title's page share.

import { createElement, getElement } from "../shared/dom";
import { formatError } from "../shared/format";

export interface TitleHeading {
  id: string;
  name: string;
  poster_url: string | null;
}

export function showError(error: unknown): void {
  const notice = getElement("error", HTMLElement);
  notice.textContent = formatError(error);
  notice.scrollIntoView({ block: "nearest" });
}

/** Returns the poster, or the title's initial if it has none. Both are decorative. */
export function createPoster(title: TitleHeading, size: "card" | "page"): HTMLElement {
  if (title.poster_url !== null) {
    return createElement("img", {
      className: "poster",
      src: `${title.poster_url}&size=${size}`,
      alt: "",
      loading: "lazy",
    });
  }
  const [initial = ""] = title.name.trim();
  return createElement("div", { className: "poster", ariaHidden: "true" }, initial.toUpperCase());
}
