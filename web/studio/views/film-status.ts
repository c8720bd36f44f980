// A film's thumbnail, and the badges that say whether it is safe and published.

import type { HealthView, OwnedTitle } from "../../generated/studio";
import { createElement } from "../../shared/dom";
import { formatTime } from "../../shared/format";
import { createBadge, createBlock, createImage } from "../controls";
import { POLL_INTERVAL_MS, pollWhileConnected } from "../polling";
import { getSaleState } from "../sale-state";
import type { Session } from "../session";
import { sendCommand, type Summary } from "../storefront";

/** Spreads the requests of a large library, which count toward the storefront's limit per address. */
const SUMMARY_SPACING_MS = 500;

/** Label, tone and explanation. */
const HEALTH_TEXTS = {
  safe: [
    "Safe",
    "ok",
    "Every part is on at least three volunteers' computers, or on fewer where archives or returning volunteers also have it.",
  ],
  degraded: [
    "Repairing",
    "warning",
    "It plays, but some parts have fewer than three copies. Further copies are made as soon as volunteers have room.",
  ],
  "archive-only": [
    "Archive only",
    "warning",
    "Some parts are only in the cooperative's archive, from which volunteers will copy them.",
  ],
  damaged: [
    "Damaged",
    "danger",
    "Some parts have only damaged copies, and may not play. If the film stays damaged, upload the same file again to repair it.",
  ],
  "archive-offline": [
    "Archive offline",
    "danger",
    "Some parts cannot play until the cooperative's archive is online again.",
  ],
  lost: [
    "Unavailable",
    "danger",
    "Some parts are on no computer that is online. If they do not return, upload the same file again to repair it.",
  ],
  deleted: ["Deleted", "danger", "It is no longer in the cooperative's catalog."],
  unknown: ["Unknown", "", "The cooperative's routers are not answering."],
} as const;

const SALE_BADGES = {
  upcoming: ["On sale later", ""],
  open: ["Published", "ok"],
  ended: ["Sale ended", "warning"],
} as const;

const EARLIER_VERSION_TEXT =
  "An earlier version has parts that no computer that is online has intact, so its links may not play.";

export type Health = Partial<Omit<HealthView, "state">> & { state?: keyof typeof HEALTH_TEXTS };

export function describeHealth(health?: Health): { badge: HTMLElement; explanation: string } {
  const [label, tone, explanation] = HEALTH_TEXTS[health?.state ?? "unknown"];
  if (health?.has_lost_earlier_version) {
    return {
      badge: createBadge(`${label}, except earlier links`, "warning"),
      explanation: `${explanation} ${EARLIER_VERSION_TEXT}`,
    };
  }
  return { badge: createBadge(label, tone), explanation };
}

/** Fills `element` with the title's health for as long as it is in the page. */
export function watchHealth(
  session: Session,
  titleId: string,
  element: HTMLElement = createElement("span"),
  render = (health?: Health): Node[] => [describeHealth(health).badge],
): HTMLElement {
  return pollWhileConnected(element, async () => {
    const health = await session.studio
      .getHealth(titleId)
      .catch((error: unknown): Health | undefined =>
        (error as Error).name === "TitleNotFoundError" ? { state: "deleted" } : undefined,
      );
    element.replaceChildren(...render(health));
  });
}

function createSaleBadge({ is_listed: isListed, denial, listing }: Summary): HTMLElement {
  if (!isListed || listing === null) {
    return createBadge("Draft");
  }
  const [label, tone] = SALE_BADGES[getSaleState(listing).phase];
  return denial ? createBadge("Not on sale", "warning") : createBadge(label, tone);
}

/** `filmCount` is the number of films whose badges the view shows. */
export function createStatusBadges(session: Session, film: OwnedTitle, filmCount = 1): HTMLElement {
  const health = watchHealth(session, film.id);
  if (film.is_taken_down) {
    return createBlock("row", health, createBadge("Taken down by the operator", "danger"));
  }
  const sale = createElement("span");
  const updateSale = async () => {
    const badge = await sendCommand(session, film.id, { kind: "GetSummary" }).then(
      createSaleBadge,
      () => createBadge("Storefront unreachable", "warning"),
    );
    sale.replaceChildren(badge);
  };
  const intervalMs = Math.max(POLL_INTERVAL_MS, filmCount * SUMMARY_SPACING_MS);
  return createBlock("row", health, pollWhileConnected(sale, updateSale, intervalMs));
}

export function createThumbnail(session: Session, film: OwnedTitle): HTMLElement {
  const thumbnail = createBlock(
    "thumbnail",
    createElement("span", {}, formatTime(film.duration_s)),
  );
  void session.records
    .get("thumbnail", film.id)
    .then((image) => image && thumbnail.prepend(createImage(image)));
  return thumbnail;
}
