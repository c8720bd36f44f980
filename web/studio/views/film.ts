// The page of one film, with its tabs.

import type { OwnedTitle } from "../../generated/studio";
import { createElement } from "../../shared/dom";
import { formatBytes } from "../../shared/format";
import { type Content, createBlock, createText, describeError, formatDate } from "../controls";
import { createAudiences } from "./audience";
import type { ViewContext } from "./context";
import { createFilmSales } from "./earnings";
import { createEditor } from "./editor";
import { createStatusBadges, createThumbnail } from "./film-status";
import { createOverview } from "./overview";
import { createPasses } from "./passes";
import { createPublisher } from "./publisher";
import { createScreeners } from "./screeners";

type CreateTab = (context: ViewContext, film: OwnedTitle) => Content[] | Promise<Content[]>;

const TABS: [path: string, label: string, CreateTab][] = [
  ["", "Overview", createOverview],
  ["edit", "Edit", createEditor],
  ["screeners", "Screeners", createScreeners],
  ["storefront", "Storefront", createPublisher],
  ["passes", "Passes", createPasses],
  ["rentals", "Rentals", createFilmSales],
  ["audience", "Audience", createAudiences],
];

export async function createFilmPage(
  context: ViewContext,
  titleId: string,
  tabPath = "",
): Promise<Content[]> {
  const film = context.titles.find(({ id }) => id === titleId);
  const createTab = TABS.find(([path]) => path === tabPath)?.[2];
  if (!film || !createTab) {
    return [createText("This film is not among yours. It may have been deleted.", "empty-state")];
  }
  const links = TABS.map(([path, label]) =>
    createElement(
      "a",
      { href: `#films/${film.id}/${path}`, ariaCurrent: path === tabPath ? "page" : null },
      label,
    ),
  );
  const content = await Promise.resolve(createTab(context, film)).catch((error: unknown) => [
    createText(describeError(error), "notice danger"),
  ]);
  const details = createBlock(
    "stack",
    createElement("h1", { dir: "auto" }, film.name),
    createText(`${formatBytes(film.stored_bytes)} · changed ${formatDate(film.updated_at)}`),
    createStatusBadges(context.session, film),
  );
  return [
    createBlock("film-header row", createThumbnail(context.session, film), details),
    createElement("nav", { className: "tabs", ariaLabel: "Film" }, ...links),
    ...content,
  ];
}
