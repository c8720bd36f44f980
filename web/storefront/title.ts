// One title's page: its description, its offers and the viewer's rentals of it.

import { type Access, claimOffer, type Listing, type Offer } from "../player/access";
import { closeOffers, showOffers } from "../player/unlock";
import { createElement, getElement, setText } from "../shared/dom";
import { formatTime } from "../shared/format";
import { fetchJson } from "../shared/http";
import { createPoster, formatExpiry, showError, type TitleHeading } from "./common";

interface TitleDetails extends Listing, TitleHeading {
  duration_s: number;
  chapter_count: number;
  audio_labels: string[];
  subtitle_labels: string[];
  rental_period_s: number;
}

const GROUP_HEADINGS = { film: "Film", chapter: "Chapters", subtitle: "Subtitles" };

export async function showTitle(titleId: string): Promise<void> {
  const url = `api/titles/${encodeURIComponent(titleId)}`;
  const title = await fetchJson<TitleDetails>(url);
  let shownState = "";
  const refreshOffers = async () => {
    const access = await fetchJson<Access>(`${url}/access`);
    // Rebuilding unchanged rows would take the keyboard focus away.
    const state = JSON.stringify([access.entitlements, access.expired]);
    if (state !== shownState) {
      shownState = state;
      closeOffers();
      renderOffers(title, access, refreshOffers);
    }
  };
  renderSummary(title);
  await refreshOffers();
  getElement("title", HTMLElement).hidden = false;
  // A payment completes in another tab.
  addEventListener("focus", () => void refreshOffers().catch(showError));
}

function renderSummary(title: TitleDetails): void {
  const listLabels = (heading: string, labels: string[]) =>
    labels.length > 0 ? [`${heading}: ${labels.join(", ")}`] : [];
  document.title = `${title.name} · Blindcast`;
  getElement("title-poster", HTMLElement).append(createPoster(title));
  setText("title-name", title.name);
  setText("title-description", title.description);
  const chapters = title.chapter_count > 1 ? ` · ${title.chapter_count} chapters` : "";
  setText("title-facts", formatTime(title.duration_s) + chapters);
  const audioLabels = title.audio_labels.filter((label) => label !== "Audio");
  const languages = [
    ...listLabels("Audio", audioLabels),
    ...listLabels("Subtitles", title.subtitle_labels),
  ];
  setText("title-languages", languages.join(" · "));
  setText(
    "terms",
    title.offers.length > 0
      ? `A rental lasts ${formatPeriod(title.rental_period_s)} and stays with this browser.`
      : "This film is no longer on offer.",
  );
  getElement("watch", HTMLAnchorElement).href = `player/?title=${title.id}`;
}

function formatPeriod(seconds: number): string {
  const units = [
    ["day", 86_400],
    ["hour", 3600],
    ["minute", 60],
  ] as const;
  const [unit, length] = units.find(([, length]) => seconds % length === 0) ?? ["second", 1];
  return new Intl.NumberFormat("en", { style: "unit", unit, unitDisplay: "long" }).format(
    seconds / length,
  );
}

function renderOffers(
  title: TitleDetails,
  access: Access,
  refreshOffers: () => Promise<void>,
): void {
  const expiries = new Map(access.entitlements.map((entry) => [entry.offer, entry.expires_at]));
  const filmExpiry = expiries.get(`${title.id}:film`);
  const canWatch = [...expiries.keys()].some((offer) => !offer.includes(":subtitle:"));
  const watchLink = getElement("watch", HTMLAnchorElement);
  const handleClaimed = async () => {
    await refreshOffers();
    watchLink.focus();
  };
  const groups = Object.entries(GROUP_HEADINGS).flatMap(([kind, heading]) => {
    const rows = title.offers
      .filter((offer) => offer.scope.kind === kind)
      .map((offer) => {
        const expiry = expiries.get(offer.id) ?? (kind === "chapter" ? filmExpiry : undefined);
        return createOfferRow(offer, expiry, handleClaimed);
      });
    const list = createElement("ul", { className: "offer-list" }, ...rows);
    const section = createElement(
      "section",
      { className: "card" },
      createElement("h2", {}, heading),
      list,
    );
    return rows.length > 0 ? [section] : [];
  });
  getElement("offer-groups", HTMLElement).replaceChildren(...groups);
  getElement("expired", HTMLElement).hidden = !access.expired;
  watchLink.hidden = !canWatch;
}

function createOfferRow(
  offer: Offer,
  expiry: number | undefined,
  handleClaimed: () => Promise<void>,
): HTMLElement {
  const row = createElement(
    "li",
    {},
    createElement("span", { className: "offer-label" }, offer.label),
  );
  if (expiry !== undefined) {
    row.append(createElement("span", { className: "badge ok" }, formatExpiry(expiry)));
    return row;
  }
  const verb = offer.scope.kind === "subtitle" ? "Unlock" : "Rent";
  const className = offer.scope.kind === "film" ? "button primary" : "button";
  const button = createElement("button", { className, ariaLabel: `${verb} ${offer.label}` }, verb);
  button.onclick = () => {
    getElement("error", HTMLElement).textContent = "";
    if (offer.price === null) {
      claimOffer(offer, undefined).then(handleClaimed).catch(showError);
    } else {
      showOffers(`${verb} for ${offer.price}`, [offer], handleClaimed);
    }
  };
  row.append(createElement("span", { className: "muted" }, offer.price ?? "Free"), button);
  return row;
}
