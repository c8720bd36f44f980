// Parts that the catalog and a title's page share.

import { createElement, getElement, setText } from "../shared/dom";
import { formatError } from "../shared/format";

export interface TitleHeading {
  id: string;
  name: string;
  poster_url: string | null;
}

export interface TitleSummary extends TitleHeading {
  filmmaker: string;
  year: number | null;
  /** Display text, or null if the film or a chapter is free. */
  lowest_price: string | null;
  /** The viewer is outside its territories. Absent for a rented title. */
  is_blocked?: boolean;
  /** Unix seconds. */
  showing_starts_at: number | null;
  opens_at: number | null;
}

export function showError(error: unknown): void {
  const notice = getElement("error", HTMLElement);
  // A repeated request that keeps failing must not keep scrolling the page.
  if (notice.textContent !== formatError(error)) {
    notice.textContent = formatError(error);
    notice.scrollIntoView({ block: "nearest" });
  }
}

/** Shows the error of `refresh`, or else removes that of an earlier one. */
export function reportRefresh(refresh: Promise<unknown>): Promise<void> {
  return refresh.then(() => setText("error", ""), showError);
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

export function formatByline({ filmmaker, year }: TitleSummary): string {
  return [filmmaker, year].filter(Boolean).join(" · ");
}

export function createCard(title: TitleSummary, ...captions: string[]): HTMLElement {
  const link = createElement(
    "a",
    { href: `?title=${title.id}` },
    createPoster(title, "card"),
    createElement("h3", { dir: "auto" }, title.name),
    ...captions.map((caption) =>
      createElement("p", { className: "muted small", dir: "auto" }, caption),
    ),
  );
  return createElement("li", {}, link);
}
