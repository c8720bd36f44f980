// One title's page: its description, its offers and the viewer's rentals of it.

import { setPageName } from "../shared/branding";
import { createElement, getElement, setText } from "../shared/dom";
import { formatError, formatTime } from "../shared/format";
import { translateOfferLabel, translateTrackLabel } from "../shared/labels";
import { OfferDialog } from "../shared/offer-dialog";
import {
  describeOffer,
  describeRentalState,
  describeRentalTimes,
  describeTerms,
  formatDate,
} from "../shared/rental-text";
import {
  claimOffer,
  fetchTitleState,
  findEntitlement,
  findPendingOffer,
  isFreeSubtitle,
  type Listing,
  type Offer,
  type Rental,
  type TitleState,
  watchTitleState,
} from "../shared/rentals";
import { StorefrontClock } from "../shared/showing";
import { translate } from "../shared/translate";
import { createPoster, showError } from "./common";
import { createDetailLinks } from "./filters";
import { showRecoveryLink } from "./recovery";
import { isRefreshDue } from "./refresh-schedule";
import { ShowingPanel } from "./showing";

const SCHEDULE_INTERVAL_MS = 500;

const GROUP_HEADINGS = {
  film: translate("Film"),
  chapter: translate("Chapters"),
  subtitle: translate("Subtitles"),
};

export class TitlePage {
  readonly #titleId: string;
  readonly #dialog = new OfferDialog(() => this.refresh());
  readonly #clock = new StorefrontClock(() => Boolean(this.#state?.listing.showing));
  readonly #showing = new ShowingPanel(this.#clock);
  #state?: TitleState;
  #renderedKey = "";
  /** The offer whose row has the focus, or has opened the dialog. */
  #focusedOfferId?: string;
  #latestRefresh = Promise.resolve();
  /** The clock's time at the start of the latest refresh. */
  #requestMs = this.#clock.getTimeMs();

  constructor(titleId: string) {
    this.#titleId = titleId;
    watchTitleState(
      () => this.#state,
      () => this.refresh(),
    );
    document.addEventListener("focusin", ({ target }) => {
      if (target instanceof Element && target.closest("dialog") === null) {
        this.#focusedOfferId = target.closest("li")?.dataset.offer;
      }
    });
    void this.#runSchedule();
  }

  /** Fetches and shows the state. Calls run one at a time and never reject. */
  refresh(refusal: string | null = null): Promise<void> {
    this.#latestRefresh = this.#latestRefresh
      .then(() => this.#fetchState(refusal))
      .catch(showError);
    return this.#latestRefresh;
  }

  async #runSchedule(): Promise<void> {
    for (;;) {
      await new Promise((resolve) => setTimeout(resolve, SCHEDULE_INTERVAL_MS));
      if (!document.hidden && isRefreshDue(this.#state, this.#requestMs, this.#clock.getTimeMs())) {
        await this.refresh();
      }
    }
  }

  async #fetchState(refusal: string | null): Promise<void> {
    this.#requestMs = this.#clock.getTimeMs();
    const state = await fetchTitleState(this.#titleId, "rentals", { refusal });
    const { showing } = state.listing;
    this.#render(state);
    if (showing !== null && !this.#clock.isSynchronized()) {
      this.#showing.setShowing(showing, -Infinity);
      await this.#clock.fetchTime();
      this.#requestMs = this.#clock.getTimeMs();
    }
    this.#showing.setShowing(showing, this.#requestMs);
  }

  #render(state: TitleState): void {
    this.#state = state;
    this.#dialog.setState(state);
    setText("error", "");
    // Rebuilding unchanged rows would take the keyboard focus away.
    const key = JSON.stringify([state.listing, { ...state.access, refusal: null }]);
    if (key === this.#renderedKey) {
      return;
    }
    const watchLink = getElement("watch", HTMLAnchorElement);
    const wasLocked = this.#renderedKey !== "" && watchLink.hidden;
    this.#renderedKey = key;
    renderSummary(state.listing);
    renderTerms(state);
    renderRentals(state);
    this.#renderOffers(state);
    getElement("title", HTMLElement).hidden = false;
    if (state.access.revision !== null) {
      showRecoveryLink().catch(showError);
    }
    if (wasLocked) {
      watchLink.focus();
    } else {
      this.#restoreFocus();
    }
  }

  /** Focuses the row that has replaced the focused one. It has no effect behind the open dialog. */
  #restoreFocus(): void {
    const rows = getElement("offer-groups", HTMLElement).querySelectorAll("li");
    const row = [...rows].find(({ dataset }) => dataset.offer === this.#focusedOfferId);
    (row?.querySelector("button") ?? row)?.focus({ preventScroll: true });
  }

  #renderOffers(state: TitleState): void {
    const groups = Object.entries(GROUP_HEADINGS).flatMap(([kind, heading]) => {
      const rows = [...state.listing.offers, ...state.listing.upcoming_offers]
        .filter((offer) => offer.scope.kind === kind)
        .map((offer) => this.#createOfferRow(state, offer));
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
  }

  #createOfferRow(state: TitleState, offer: Offer): HTMLElement {
    const label = createElement(
      "span",
      { className: "offer-label" },
      createElement("bdi", {}, translateOfferLabel(offer.label)),
      createElement("small", { className: "muted" }, describeOffer(state.listing, offer)),
    );
    const row = createElement("li", { tabIndex: -1 }, label);
    row.dataset.offer = offer.id;
    const times = findEntitlement(state, offer);
    if (times !== undefined) {
      row.append(createElement("span", { className: "badge ok" }, describeRentalTimes(times)));
      return row;
    }
    if (isFreeSubtitle(offer) || state.access.included_offers.includes(offer.id)) {
      row.append(createElement("span", { className: "badge ok" }, translate("Included")));
      return row;
    }
    const isPending = offer.price !== null && findPendingOffer(state, offer) !== undefined;
    const showing = offer.scope.kind === "film" ? state.listing.showing : null;
    const opensAt = state.listing.upcoming_offers.includes(offer) ? offer.opens_at : null;
    if (opensAt !== null || (showing?.is_sold_out && !isPending)) {
      const text =
        opensAt === null
          ? translate("Sold out")
          : translate("On sale from {date}", { date: formatDate(opensAt) });
      row.append(createElement("span", { className: "badge" }, text));
      return row;
    }
    if (offer.closes_at !== null) {
      const text = translate("On sale until {date}", { date: formatDate(offer.closes_at) });
      label.append(createElement("small", { className: "muted" }, text));
    }
    const verb =
      offer.scope.kind === "subtitle"
        ? translate("Unlock")
        : showing
          ? translate("Get a ticket")
          : translate("Rent");
    const text = isPending ? translate("Payment pending") : verb;
    const className = offer.scope.kind === "film" && !isPending ? "button primary" : "button";
    const button = createElement(
      "button",
      { className, ariaLabel: `${text} ${translateOfferLabel(offer.label)}` },
      text,
    );
    const notice = createElement("p", { className: "notice danger", role: "alert" });
    button.onclick = () => {
      if (offer.price === null) {
        claimOffer(offer, undefined)
          .then(
            () => this.refresh(),
            (error: unknown) => {
              notice.textContent = formatError(error);
              return this.refresh();
            },
          )
          .catch(showError);
      } else {
        this.#dialog.showOffers(`${verb}: ${state.listing.name}`, ({ id }) => id === offer.id);
      }
    };
    row.append(
      createElement("span", { className: "muted" }, offer.price ?? translate("Free")),
      button,
      notice,
    );
    return row;
  }
}

function renderSummary(listing: Listing): void {
  const listLabels = (heading: string, labels: string[]) =>
    labels.length > 0 ? [`${heading}: ${labels.map(translateTrackLabel).join(", ")}`] : [];
  setPageName(listing.name);
  getElement("title-poster", HTMLElement).replaceChildren(createPoster(listing, "page"));
  setText("title-name", listing.name);
  setText("title-filmmaker", listing.filmmaker);
  setText("title-description", listing.description);
  setText("title-credits", listing.credits);
  const chapters =
    listing.chapter_count > 1
      ? ` · ${translate("{count, plural, one {# chapter} other {# chapters}}", { count: listing.chapter_count })}`
      : "";
  const year = listing.details.year === null ? "" : `${listing.details.year} · `;
  setText("title-facts", year + formatTime(listing.duration_s) + chapters);
  getElement("title-details", HTMLElement).replaceChildren(...createDetailLinks(listing.details));
  const trailerLink = getElement("trailer", HTMLAnchorElement);
  trailerLink.hidden = listing.trailer_id === null;
  trailerLink.href = `player/?title=${listing.trailer_id ?? ""}`;
  const audioLabels = listing.audio_labels.filter((label) => label !== "Audio");
  const languages = [
    ...listLabels(translate("Audio"), audioLabels),
    ...listLabels(translate("Subtitles"), listing.subtitle_labels),
  ];
  setText("title-languages", languages.join(" · "));
}

/** The terms describe a purchase, and a viewer who has the film may have it on others, as by a pass. */
function renderTerms(state: TitleState): void {
  const { listing } = state;
  const offers = [...listing.offers, ...listing.upcoming_offers];
  const parts = offers.filter(({ scope }) => scope.kind !== "subtitle");
  const hasFilm = parts.length > 0 && parts.every((offer) => findEntitlement(state, offer));
  getElement("terms", HTMLElement).hidden = listing.is_blocked || hasFilm;
  const withdrawal =
    state.access.versions.length > 0
      ? translate(
          "The filmmaker no longer offers this film. Rentals that have started run to their end.",
        )
      : `${translate("The filmmaker no longer offers this film")}.`;
  setText("terms", offers.length > 0 ? describeTerms(listing) : withdrawal);
}

function createRentalLine(rental: Rental): HTMLElement {
  return createElement(
    "p",
    {},
    createElement("bdi", {}, translateOfferLabel(rental.label)),
    `: ${describeRentalState(rental)}.`,
  );
}

function renderRentals({ listing, access }: TitleState): void {
  const notices: HTMLElement[] = [];
  const addNotice = (className: string, ...children: (Node | string)[]) =>
    notices.push(createElement("div", { className: `notice ${className}` }, ...children));
  const playerUrl = `player/?title=${listing.id}`;
  const watchLink = getElement("watch", HTMLAnchorElement);
  const current = access.versions.find((version) => version.is_on_sale);
  watchLink.hidden = current === undefined;
  const isEarly = current?.rentals.some((rental) => rental.starts_at !== null);
  watchLink.textContent = isEarly ? translate("Enter the waiting room") : translate("Watch now");
  for (const [index, version] of access.versions.entries()) {
    const href = index === 0 ? playerUrl : `${playerUrl}&revision=${version.revision}`;
    if (version === current) {
      watchLink.href = href;
    } else {
      const text = translate(
        "The film has changed since you rented it. You keep the version that you rented.",
      );
      const link = createElement("a", { href }, translate("Watch your version"));
      addNotice("ok", text, ...version.rentals.map(createRentalLine), link);
    }
  }
  if (listing.is_blocked) {
    addNotice("warning", translate("This is not offered in your country."));
  } else if (access.refusal !== null) {
    addNotice("danger", translate(access.refusal));
  }
  if (access.upcoming_pass_starts_at !== null) {
    const start = formatDate(access.upcoming_pass_starts_at);
    addNotice("ok", translate("Your pass includes this film from {start}.", { start }));
  }
  if (access.pending_offers.length > 0) {
    addNotice(
      "",
      translate("Your payment is not confirmed yet. This page updates as soon as it is."),
    );
  }
  if (access.is_refund_due) {
    addNotice(
      "warning",
      translate("One of your payments for this film gave you no rental. It will be refunded."),
    );
  }
  if (access.ended_rentals.length > 0) {
    addNotice("warning", ...access.ended_rentals.map(createRentalLine));
  }
  getElement("notices", HTMLElement).replaceChildren(...notices);
}
