// The page of one film, with its tabs.

import type { OwnedTitle } from "../../generated/studio";
import { createElement } from "../../shared/dom";
import { formatBytes } from "../../shared/format";
import { type Content, createBlock, createText, describeError, formatDate } from "../controls";
import { createAudiences } from "./audience";
import { createCoProducers } from "./co-producers";
import type { ViewContext } from "./context";
import { createFilmSales } from "./earnings";
import { createEditor } from "./editor";
import { createStatusBadges, createThumbnail } from "./film-status";
import { createOverview } from "./overview";
import { createPasses } from "./passes";
import { createPublisher } from "./publisher";
import { createScreeners } from "./screeners";

export type Tab<Film> = [
  path: string,
  label: string,
  createTab: (context: ViewContext, film: Film) => Content[] | Promise<Content[]>,
];

const TABS: Tab<OwnedTitle>[] = [
  ["", "Overview", createOverview],
  ["edit", "Edit", createEditor],
  ["screeners", "Screeners", createScreeners],
  ["storefront", "Storefront", createPublisher],
  ["passes", "Passes", createPasses],
  ["rentals", "Rentals", createFilmSales],
  ["audience", "Audience", createAudiences],
  ["co-producers", "Co-producers", createCoProducers],
];

/** Returns the links to `tabs` and the content of the one at `tabPath`, if there is one. */
export async function createTabs<Film extends { id: string }>(
  context: ViewContext,
  section: string,
  film: Film,
  tabs: Tab<Film>[],
  tabPath: string,
): Promise<Content[] | undefined> {
  const createTab = tabs.find(([path]) => path === tabPath)?.[2];
  if (!createTab) {
    return undefined;
  }
  const links = tabs.map(([path, label]) =>
    createElement(
      "a",
      { href: `#${section}/${film.id}/${path}`, ariaCurrent: path === tabPath ? "page" : null },
      label,
    ),
  );
  const content = await Promise.resolve(createTab(context, film)).catch((error: unknown) => [
    createText(describeError(error), "notice danger"),
  ]);
  return [createElement("nav", { className: "tabs", ariaLabel: "Film" }, ...links), ...content];
}

export async function createFilmPage(
  context: ViewContext,
  titleId: string,
  tabPath = "",
): Promise<Content[]> {
  const film = context.titles.find(({ id }) => id === titleId);
  const tabs = film && (await createTabs(context, "films", film, TABS, tabPath));
  if (!film || !tabs) {
    return [createText("This film is not among yours. It may have been deleted.", "empty-state")];
  }
  const details = createBlock(
    "stack",
    createElement("h1", { dir: "auto" }, film.name),
    createText(`${formatBytes(film.stored_bytes)} · changed ${formatDate(film.updated_at)}`),
    createStatusBadges(context.session, film),
  );
  return [createBlock("film-header row", createThumbnail(context.session, film), details), ...tabs];
}
