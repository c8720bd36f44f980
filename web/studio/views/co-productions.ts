// The films of other members that this one co-produces.

import { createElement } from "../../shared/dom";
import { type Content, createBlock, createText } from "../controls";
import { type CoProduction, listCoProductions } from "../storefront";
import { createAudiences } from "./audience";
import { createDelegatedScreeners } from "./co-producers";
import type { ViewContext } from "./context";
import { createFilmSales } from "./earnings";
import { createTabs, type Tab } from "./film";
import { createPublisher } from "./publisher";

const TABS: Tab<CoProduction>[] = [
  ["", "Rentals", createFilmSales],
  ["storefront", "Storefront", createPublisher],
  ["screeners", "Screeners", createDelegatedScreeners],
  ["audience", "Audience", createAudiences],
];

/** Anyone can add a co-producer and choose a film's name, so the owner's key is shown. */
function describeTerms({ share, owner }: CoProduction): HTMLElement {
  return createElement(
    "p",
    { className: "muted" },
    `Your share: ${share} · Owner: `,
    createElement("code", {}, owner),
  );
}

/** Shows the list, or with `titleId` one film. */
export async function createCoProductionPage(
  context: ViewContext,
  titleId?: string,
  tabPath = "",
): Promise<Content[]> {
  const films = await listCoProductions(context.session);
  if (titleId) {
    const film = films.find(({ id }) => id === titleId);
    const tabs = film && (await createTabs(context, "co-productions", film, TABS, tabPath));
    return film && tabs
      ? [createElement("h1", { dir: "auto" }, film.name), describeTerms(film), ...tabs]
      : [createText("You are not a co-producer of this film, or no longer.", "empty-state")];
  }
  const cards = films.map((film) =>
    createBlock(
      "card stack",
      createElement(
        "h2",
        {},
        createElement("a", { href: `#co-productions/${film.id}`, dir: "auto" }, film.name),
      ),
      describeTerms(film),
    ),
  );
  const emptyText =
    "None yet. A film's owner can add you with the public key that is under Your key.";
  return [
    createElement("h1", {}, "Co-productions"),
    ...(cards.length > 0 ? cards : [createText(emptyText, "empty-state")]),
  ];
}
