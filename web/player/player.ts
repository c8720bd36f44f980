// Connects the viewer's access, the session, playback and the page's controls.

import type { Remote } from "comlink";

import type { TitleView, Viewer } from "../generated/viewer";
import { getElement, setText } from "../shared/dom";
import { formatBytes, formatError, formatTime } from "../shared/format";
import { OfferDialog } from "../shared/offer-dialog";
import { describeRentalState } from "../shared/rental-text";
import {
  fetchTitleState,
  type OfferScope,
  type TitleState,
  watchTitleState,
} from "../shared/rentals";
import { scheduleUpgrade } from "../shared/upgrade";
import { attachControls } from "./controls";
import { Menus } from "./menus";
import { type OverlayContent, renderOverlay } from "./overlay";
import { findChapter, Playback } from "./playback";
import { getConnectionMode, initializePreferences } from "./preferences";
import { Scrubber } from "./scrubber";
import { Session } from "./session";
import { Subtitles } from "./subtitles";

const RENDER_INTERVAL_MS = 200;

/** With `title`, the storefront issues the link. Otherwise the URL fragment is the link. */
const parameters = new URLSearchParams(location.search);
const titleId = parameters.get("title");

/** What the page passes to itself when it reloads for a new wire version. */
interface ReloadState {
  ticket: string | null;
  positionS: number | undefined;
  isPlaying: boolean;
}

const reloadState = history.state as ReloadState | null;
history.replaceState(null, "");

export class Player {
  readonly #video = getElement("video", HTMLVideoElement);
  readonly #subtitles = new Subtitles(this.#video);
  readonly #scrubber = new Scrubber({
    handleSeek: (timeS) => this.#seek(timeS),
    handleHover: (timeS) => this.#playback?.prepareSeek(timeS),
  });
  readonly #menus = new Menus({
    handleTracksChanged: (tracks) => this.#playback?.selectTracks(tracks),
    handleLockedSubtitle: ({ name, label }) =>
      this.#showOffers(
        `Unlock subtitles: ${label}`,
        (scope) => scope.kind === "subtitle" && scope.track === name,
      ),
    isSubtitleOffered: ({ name }) =>
      this.#state?.listing.offers.some(
        ({ scope }) => scope.kind === "subtitle" && scope.track === name,
      ) ?? false,
    handleChapter: (startS) => this.#seek(startS),
  });
  readonly #dialog = new OfferDialog(() => this.#refresh());
  #state?: TitleState;
  /** Undefined until it is known whether the viewer has a link. */
  #link?: string | null;
  /** The ticket of the link that has played, with which its rentals get their grace period. */
  #playedTicket = reloadState?.ticket ?? null;
  #session?: Session;
  /** The session's viewer, from the first play or seek. */
  #viewer?: Remote<Viewer>;
  #title?: TitleView;
  #playback?: Playback;
  /** Until the first play or seek only routers are contacted, so relay-only mode can be chosen. */
  #isActivated = reloadState?.isPlaying ?? false;
  #error?: string;
  #latestRefresh = Promise.resolve();

  constructor() {
    attachControls(this.#video, {
      handleTogglePlay: () => this.#togglePlay(),
      handleSeekBy: (offsetS) => this.#seek((this.#playback?.getTime() ?? 0) + offsetS),
    });
    initializePreferences(() => void this.#refresh());
    if (titleId !== null) {
      watchTitleState(
        () => this.#state,
        () => this.#refresh(),
      );
    }
    for (const type of ["seeking", "seeked", "playing", "pause", "waiting", "ended", "error"]) {
      this.#video.addEventListener(type, () => this.#render());
    }
    setInterval(() => this.#render(), RENDER_INTERVAL_MS);
    void this.#refresh();
  }

  #togglePlay(): void {
    this.#playback?.setPlaying(!this.#playback.isPlayRequested());
    this.#activate();
  }

  #seek(timeS: number): void {
    this.#playback?.seek(timeS);
    this.#activate();
  }

  #activate(): void {
    if (!this.#isActivated && this.#playback !== undefined) {
      this.#isActivated = true;
      void this.#refresh();
    }
    this.#render();
  }

  /** Fetches the current link and opens it. Calls run one at a time and never reject. */
  #refresh(): Promise<void> {
    this.#latestRefresh = this.#latestRefresh.then(async () => {
      try {
        await this.#applyAccess();
        this.#error = undefined;
      } catch (error) {
        this.#error = formatError(error);
        this.#reloadIfOutdated(error);
      }
      this.#render();
    });
    return this.#latestRefresh;
  }

  async #applyAccess(): Promise<void> {
    const mode = this.#isActivated ? getConnectionMode() : "relay";
    // The old mode ends first, so that a storefront outage cannot delay relay-only mode.
    if (this.#session?.mode !== mode) {
      this.#closeSession();
    }
    this.#link = titleId === null ? location.hash.slice(1) || null : await this.#fetchLink(titleId);
    if (this.#link === null) {
      this.#closeSession();
      return;
    }
    this.#session ??= new Session(mode, (message) => {
      this.#error = message;
      this.#closeSession();
    });
    const session = this.#session;
    this.#applyTitle(await session.open(this.#link));
    if (this.#isActivated && this.#viewer === undefined && mode === getConnectionMode()) {
      this.#viewer = await session.viewer;
      this.#playback?.setViewer(this.#viewer);
    }
    if (this.#viewer !== undefined) {
      this.#playedTicket = this.#state?.access.ticket ?? null;
    }
  }

  /** During a storefront outage, returns the previous link. */
  async #fetchLink(titleId: string): Promise<string | null> {
    const previous = this.#state;
    const query = { revision: parameters.get("revision"), ticket: this.#playedTicket };
    const fetched = fetchTitleState(titleId, query);
    this.#state = await (previous === undefined ? fetched : fetched.catch(() => previous));
    // Track indices and segments belong to one revision.
    if (this.#state.access.revision !== previous?.access.revision) {
      this.#closeSession();
    }
    this.#dialog.setState(this.#state);
    this.#renderHeading();
    return this.#state.access.versions.length > 0 ? this.#state.access.link : null;
  }

  #reloadIfOutdated(error: unknown): void {
    const getState = (): ReloadState => ({
      ticket: this.#playedTicket,
      positionS: this.#playback?.getTime() ?? reloadState?.positionS,
      isPlaying: this.#playback?.isPlayRequested() ?? reloadState?.isPlaying ?? false,
    });
    if (error instanceof Error && error.name === "UpgradeRequiredError") {
      scheduleUpgrade({ configUrl: "../config.json", getState });
    }
  }

  #createPlayback(title: TitleView): Playback {
    const playback = new Playback(this.#video, title, (error) => {
      this.#reloadIfOutdated(error);
      if (error.name === "DeniedError") {
        void this.#refresh();
      }
    });
    playback.seek(reloadState?.positionS ?? playback.getTime());
    playback.setPlaying(this.#isActivated);
    return playback;
  }

  #applyTitle(title: TitleView): void {
    if (title.chapters.length === 0) {
      throw new Error("this title is a raw file; save it with `blindcast download`");
    }
    if (JSON.stringify(title) === JSON.stringify(this.#title)) {
      return;
    }
    this.#title = title;
    this.#playback ??= this.#createPlayback(title);
    this.#menus.setTitle(title);
    this.#playback.setTitle(title);
    this.#scrubber.setTitle(title);
    this.#renderHeading();
    getElement("controls", HTMLFieldSetElement).disabled = false;
    getElement("chapter-section", HTMLElement).hidden = false;
  }

  #closeSession(): void {
    this.#playback?.setViewer(undefined);
    this.#session?.close();
    this.#session = this.#viewer = undefined;
    this.#subtitles.update(undefined, undefined, 0);
  }

  #showOffers(heading: string, isRelevant: (scope: OfferScope) => boolean): void {
    this.#dialog.showOffers(heading, ({ scope }) => isRelevant(scope));
  }

  #renderHeading(): void {
    const name = this.#state?.listing.name ?? this.#title?.name;
    if (name !== undefined) {
      document.title = `${name} · Blindcast`;
      setText("name", name);
      setText("description", this.#state?.listing.description ?? "");
    }
  }

  #render(): void {
    const content = this.#describeOverlay();
    renderOverlay(content);
    const subtitleError = this.#subtitles.getError();
    const warning = this.#error ?? (subtitleError && `subtitles failed to load: ${subtitleError}`);
    setText("warning", content?.kind === "error" || !warning ? "" : formatSentence(warning));
    if (this.#playback === undefined || this.#title === undefined) {
      return;
    }
    const timeS = this.#playback.getTime();
    const chapterIndex = findChapter(this.#title, timeS);
    getElement("play", HTMLElement).ariaLabel = this.#playback.isPlayRequested() ? "Pause" : "Play";
    setText("time", `${formatTime(timeS)} / ${formatTime(this.#title.duration_s)}`);
    this.#scrubber.render(timeS);
    this.#menus.markCurrentChapter(chapterIndex);
    this.#subtitles.update(this.#viewer, this.#menus.getSubtitleTrack(), chapterIndex);
    void this.#viewer?.getTransfers().then((transfers) => {
      setText("received-bytes", formatBytes(transfers.received_bytes));
      setText("shared-bytes", formatBytes(transfers.shared_bytes));
      setText("channel-count", String(transfers.channel_count));
    });
  }

  #describeOverlay(): OverlayContent | undefined {
    const status = this.#playback?.getStatus() ?? { kind: "loading" };
    const retry = { label: "Try again", run: () => this.#restartSession() };
    if (this.#error !== undefined && (this.#viewer === undefined || status.kind === "failed")) {
      const detail = formatSentence(this.#error);
      return { kind: "error", heading: "This film cannot be played", detail, action: retry };
    }
    if (this.#link === null) {
      return this.#describeMissingAccess();
    }
    switch (status.kind) {
      case "ready":
        return undefined;
      case "loading":
        return { kind: "loading", detail: "Loading" };
      case "idle":
        return this.#isActivated
          ? { kind: "loading", detail: "Loading" }
          : { kind: "start", action: { label: "Start watching", run: () => this.#togglePlay() } };
      case "locked":
        return this.#describeLockedChapter(status.chapterIndex);
      case "failed": {
        const detail = formatSentence(status.message) + (status.isRetrying ? " Retrying." : "");
        return { kind: "error", heading: "Playback stopped", detail, action: retry };
      }
    }
  }

  #restartSession(): void {
    this.#error = undefined;
    this.#latestRefresh = this.#latestRefresh.then(() => this.#closeSession());
    void this.#refresh();
  }

  #describeMissingAccess(): OverlayContent {
    if (this.#state === undefined) {
      const detail =
        "Open a film's link, including the part after '#', or choose one of our films.";
      return { kind: "message", heading: "No film is selected", detail };
    }
    const run = () => this.#showOffers("Rent this film", ({ kind }) => kind !== "subtitle");
    const action = { label: "See offers", run };
    const {
      ended_rentals: [ended],
      pending_offers: pendingOffers,
    } = this.#state.access;
    if (pendingOffers.length > 0) {
      return { kind: "message", heading: "Your payment is not confirmed yet", action };
    }
    if (ended === undefined) {
      return { kind: "message", heading: "Rent this film to watch it", action };
    }
    const heading = `Your rental has ${ended.state === "expired" ? "expired" : "ended"}`;
    return { kind: "message", heading, detail: `${describeRentalState(ended)}.`, action };
  }

  #describeLockedChapter(chapterIndex: number): OverlayContent {
    const number = chapterIndex + 1;
    const heading = `Chapter ${number} is locked`;
    if (this.#state === undefined) {
      return { kind: "message", heading, detail: "Your link does not include this chapter." };
    }
    const { access, listing } = this.#state;
    if (!access.versions.find(({ revision }) => revision === access.revision)?.is_on_sale) {
      const detail = "This version of the film is no longer on offer.";
      const run = () => location.assign(`../?title=${listing.id}`);
      return {
        kind: "message",
        heading,
        detail,
        action: { label: "See the current version", run },
      };
    }
    const run = () =>
      this.#showOffers(
        `Unlock chapter ${number}`,
        (scope) => scope.kind === "film" || (scope.kind === "chapter" && scope.chapter === number),
      );
    const detail =
      access.ended_rentals.length > 0 ? "One of your rentals of this film has ended." : "";
    return { kind: "message", heading, detail, action: { label: "See offers", run } };
  }
}

function formatSentence(message: string): string {
  return message.charAt(0).toUpperCase() + message.slice(1) + (message.endsWith(".") ? "" : ".");
}
