// Connects the viewer's access, the session, playback and the page's controls.

import type { Remote } from "comlink";

import type { TitleView, Viewer } from "../generated/viewer";
import { applyBranding, setPageName } from "../shared/branding";
import { getElement, setText } from "../shared/dom";
import { formatBytes, formatTime } from "../shared/format";
import { translateTrackLabel } from "../shared/labels";
import { OfferDialog } from "../shared/offer-dialog";
import { createPosition } from "../shared/progress";
import {
  claimOffer,
  fetchTitleState,
  pollWhileVisible,
  type TitleState,
  watchTitleState,
} from "../shared/rentals";
import { translate } from "../shared/translate";
import { scheduleUpgrade } from "../shared/upgrade";
import { reportProgress } from "./audience";
import { attachControls } from "./controls";
import { holdDeviceLease, isDeviceRefusal } from "./device-lease";
import { EmbeddedOffers, findFreeFilm, IS_EMBEDDED } from "./embedding";
import { renderEndCard } from "./end-card";
import { restoreFocus } from "./focus";
import { takeInitialWorker } from "./launch";
import { attachMediaSession, setMediaMetadata } from "./media-session";
import { Menus } from "./menus";
import {
  describeError,
  describeLockedChapter,
  describeMissingAccess,
  formatSentence,
  isDenial,
} from "./messages";
import { type OverlayContent, renderOverlay } from "./overlay";
import { findChapter, Playback } from "./playback";
import { syncPosition } from "./position-sync";
import { type ConnectionMode, getConnectionMode, initializePreferences } from "./preferences";
import { Premiere } from "./premiere";
import { findPreferredTracks } from "./preferred-languages";
import { returnToPage } from "./presentation";
import { findResumeTime, loadProgress, saveProgress } from "./progress";
import { Scrubber } from "./scrubber";
import { Session } from "./session";
import { Subtitles } from "./subtitles";
import { HAS_FRAME_CALLBACKS } from "./support";
import { IS_TELEVISION, TelevisionOffers } from "./television";
import { Thumbnails } from "./thumbnails";
import { attachTimeLink, parseLinkedTime, removeLinkedTime } from "./time-link";

const RENDER_INTERVAL_MS = 200;

/** Playback stops where the shortest track ends. */
const END_MARGIN_S = 1;

/** The longest time from the first play or seek until peers are contacted. */
const PEER_DELAY_MS = 500;

/** The delay before a failed refresh is repeated doubles between these values. */
const MIN_RETRY_DELAY_MS = 2000;
const MAX_RETRY_DELAY_MS = 20_000;

/** With `title`, the storefront issues the link. Otherwise the URL fragment is the link. */
const parameters = new URLSearchParams(location.search);
const titleId = parameters.get("title");

/** What the page passes to itself when it reloads for a new wire version. */
interface ReloadState {
  ticket: string | null;
  revision: string | null;
  positionS: number | undefined;
  isPlaying: boolean;
  /** Pages before 0.3.0 omit it, so their viewers may have chosen relay-only mode. */
  mode?: ConnectionMode;
}

const reloadState = history.state as ReloadState | null;
history.replaceState(null, "");

function createOfferDialog(refresh: () => Promise<void>): OfferDialog {
  if (titleId !== null && IS_EMBEDDED) {
    return new EmbeddedOffers(titleId, refresh);
  }
  return titleId !== null && IS_TELEVISION
    ? new TelevisionOffers(titleId, refresh)
    : new OfferDialog(refresh);
}

export class Player {
  readonly #video = getElement("video", HTMLVideoElement);
  readonly #subtitles = new Subtitles(this.#video);
  readonly #thumbnails = new Thumbnails(this.#video);
  readonly #scrubber = new Scrubber({
    handleSeek: (timeS) => this.#seek(timeS),
    handlePreview: (timeS) =>
      timeS === undefined ? this.#thumbnails.hide() : this.#thumbnails.show(timeS),
    handleDwell: (timeS) => this.#playback?.prepareSeek(timeS),
    isPlaying: () => this.#playback?.isPlayRequested() ?? false,
    resumePlayback: () => this.#playback?.setPlaying(true),
  });
  readonly #menus = new Menus({
    handleTracksChanged: (tracks) => this.#playback?.selectTracks(tracks),
    handleLockedSubtitle: ({ name, label }) =>
      this.#dialog.showOffers(
        translate("Unlock subtitles: {label}", { label: translateTrackLabel(label) }),
        ({ scope }) => scope.kind === "subtitle" && scope.track === name,
      ),
    isSubtitleOffered: ({ name }) =>
      this.#state?.listing.offers.some(
        ({ scope, price }) => scope.kind === "subtitle" && scope.track === name && price !== null,
      ) ?? false,
    handleChapter: (startS) => this.#seek(startS),
  });
  readonly #dialog = createOfferDialog(() => this.#refresh());
  readonly #premiere = new Premiere({
    isSeated: () => this.#isActivated,
    takeSeat: () => {
      this.#isActivated = true;
      this.#handleModeChange();
    },
    getSession: () => this.#session,
    playLink: (link) => {
      this.#state &&= {
        ...this.#state,
        access: { ...this.#state.access, link, waiting_room: null },
      };
      this.#link = link;
      void this.#openLink();
    },
    playFrom: (timeS) => this.#playFrom(timeS),
    refresh: () => void this.#refresh(),
  });
  #state?: TitleState;
  /** Undefined until it is known whether the viewer has a link. */
  #link?: string | null;
  /** The ticket of the link that has played, with which its rentals get their grace period. */
  #playedTicket = reloadState?.ticket ?? null;
  /** The version to request, if the viewer has several. */
  #revision = reloadState?.revision ?? parameters.get("revision");
  #session?: Session;
  /** The session's viewer, once its title is open. */
  #viewer?: Remote<Viewer>;
  #title?: TitleView;
  #playback?: Playback;
  /** Until the first play or seek only servers are contacted, so relay-only mode can be chosen. */
  #isActivated = reloadState?.isPlaying ?? false;
  #error?: string;
  /** Why the storefront has paused the film, until it plays again. */
  #deviceError?: string;
  /** Why the storefront has not renewed the link. */
  #storefrontError?: unknown;
  #retryDelayMs = MIN_RETRY_DELAY_MS;
  #retryTimer?: number;
  /** Where the first play starts, if not at the beginning. */
  #resumeS?: number;
  #isStartLinked = false;
  #latestRefresh = Promise.resolve();
  #latestOpening = Promise.resolve();

  constructor() {
    const handleSeekBy = (offsetS: number) =>
      this.#seek((this.#playback?.getTime() ?? 0) + offsetS);
    attachControls(this.#video, { handleTogglePlay: () => this.#togglePlay(), handleSeekBy });
    attachMediaSession({ handleSeek: (timeS) => this.#seek(timeS), handleSeekBy });
    attachTimeLink(() => this.#playback?.getTime() ?? 0);
    const previousMode = reloadState === null ? undefined : (reloadState.mode ?? "relay");
    initializePreferences(() => this.#handleModeChange(), previousMode);
    if (titleId !== null) {
      const isLeaseNeeded = () =>
        isDeviceRefusal(this.#storefrontError) || (this.#state?.access.needs_device_lease ?? false);
      holdDeviceLease(titleId, this.#video, isLeaseNeeded, (error) => {
        this.#playback?.setPlaying(false);
        this.#deviceError = describeError(error);
      });
      this.#video.addEventListener("play", () => (this.#deviceError = undefined));
      syncPosition(titleId, this.#video, () =>
        this.#isActivated && this.#state?.access.keeps_position && this.#title && this.#playback
          ? createPosition(this.#title.duration_s, this.#playback.getTime(), Date.now() / 1000)
          : undefined,
      );
      watchTitleState(
        () => this.#state,
        () => this.#refresh(),
      );
      pollWhileVisible(() => (this.#isAccessPending() ? this.#refresh() : undefined));
    }
    for (const type of ["seeking", "seeked", "playing", "pause", "waiting", "ended", "emptied"]) {
      this.#video.addEventListener(type, () => this.#render());
    }
    this.#video.addEventListener("play", () => this.#activate());
    setInterval(() => this.#render(), RENDER_INTERVAL_MS);
    void this.#refresh();
    applyBranding();
  }

  /** Returns whether the viewer waits for a seat, the start of a sale or the end of an outage. */
  #isAccessPending(): boolean {
    if (this.#link !== null || this.#state === undefined || this.#premiere.isWaiting()) {
      return false;
    }
    const { listing, access } = this.#state;
    return (
      listing.showing !== null ||
      listing.upcoming_offers.length > 0 ||
      access.ended_rentals.some((rental) => rental.is_interrupted)
    );
  }

  #togglePlay(): void {
    this.#activate();
    this.#playback?.setPlaying(!this.#playback.isPlayRequested());
    this.#render();
  }

  #seek(timeS: number): void {
    this.#premiere.leave();
    this.#activate();
    this.#playback?.seek(timeS);
    this.#render();
  }

  #activate(): void {
    if (!this.#isActivated && this.#playback !== undefined) {
      this.#isActivated = true;
      removeLinkedTime();
      // Creating peer connections occupies the main thread, so the first frame goes first, unless
      // the routers are too busy to deliver it.
      this.#session?.prepareMode(getConnectionMode());
      const firstFrame = new Promise((resolve) => {
        if (HAS_FRAME_CALLBACKS) {
          this.#video.requestVideoFrameCallback(resolve);
        }
        setTimeout(resolve, PEER_DELAY_MS);
      });
      void firstFrame.then(() => {
        this.#applyConnectionMode();
        setTimeout(() => void this.#refresh(), this.#premiere.getRequestDelayMs());
      });
    }
    this.#render();
  }

  /** Waits for no pending request, so that a storefront outage cannot delay relay-only mode. */
  #handleModeChange(): void {
    this.#applyConnectionMode();
    void this.#openLink();
  }

  /** Fetches the current link and opens it. Calls run one at a time and never reject. */
  #refresh(): Promise<void> {
    this.#latestRefresh = this.#latestRefresh.then(async () => {
      clearTimeout(this.#retryTimer);
      try {
        this.#applyConnectionMode();
        this.#link =
          titleId === null ? location.hash.slice(1) || null : await this.#fetchLink(titleId);
        await this.#openLink();
      } catch (error) {
        this.#reportError(error);
      }
    });
    return this.#latestRefresh;
  }

  /** Opens the link that was fetched last. Calls run one at a time and never reject. */
  #openLink(): Promise<void> {
    this.#latestOpening = this.#latestOpening.then(() =>
      this.#applyAccess().then(
        () => this.#render(),
        (error: unknown) => this.#reportError(error),
      ),
    );
    return this.#latestOpening;
  }

  #reportError(error: unknown): void {
    const { name } = error as Error;
    // The caller that closes a session also opens the next one.
    if (name === "AbortError") {
      return;
    }
    this.#error = describeError(name === "ExpiredError" ? (this.#storefrontError ?? error) : error);
    this.#reloadIfOutdated(error);
    const isLinkDead = titleId === null && ["ExpiredError", "RevokedError"].includes(name);
    if (!isLinkDead && !["InvalidLinkError", "UpgradeRequiredError"].includes(name)) {
      this.#scheduleRetry();
    }
    this.#render();
  }

  #scheduleRetry(): void {
    clearTimeout(this.#retryTimer);
    const retry = () => {
      // A session that never opened its title may have failed to start.
      if (this.#viewer === undefined) {
        this.#closeSession();
      }
      void this.#refresh();
    };
    this.#retryTimer = setTimeout(retry, this.#retryDelayMs * (0.5 + Math.random() / 2));
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
  }

  async #applyAccess(): Promise<void> {
    if (this.#link === undefined) {
      return;
    }
    if (this.#link === null && !this.#premiere.isWaiting()) {
      takeInitialWorker()?.worker.terminate();
      this.#closeSession();
      this.#error = undefined;
      return;
    }
    this.#session ??= new Session((message) => {
      this.#error = message;
      this.#closeSession();
    });
    const session = this.#session;
    // A viewer that may use peers prepares its channels while it connects.
    if (this.#isActivated) {
      session.setMode(getConnectionMode());
    } else {
      session.anticipateMode(getConnectionMode());
    }
    if (this.#link === null) {
      this.#error = undefined;
      this.#premiere.preload(session);
      return;
    }
    this.#applyTitle(await session.open(this.#link));
    if (this.#viewer === undefined) {
      this.#viewer = await session.viewer;
      this.#playback?.setViewer(this.#viewer);
    }
    this.#error = undefined;
    this.#retryDelayMs = MIN_RETRY_DELAY_MS;
    this.#applyConnectionMode();
    if (this.#isActivated) {
      this.#playedTicket = this.#state?.access.ticket ?? null;
    }
  }

  #applyConnectionMode(): void {
    if (this.#isActivated && this.#session?.setMode(getConnectionMode()) === false) {
      this.#closeSession();
    }
  }

  /** Keeps the open version while it plays, unless the viewer has rented another in this page. */
  async #fetchState(titleId: string): Promise<TitleState> {
    const [previous, ticket] = [this.#state, this.#playedTicket];
    const isPlayable = ({ access }: TitleState) =>
      access.versions.some(({ revision }) => revision === access.revision);
    let state = await fetchTitleState(titleId, "access", { revision: this.#revision, ticket });
    const isRented =
      this.#dialog.hasPlayableRental(state) && !this.#dialog.hasPlayableRental(previous ?? state);
    const newest = state.access.versions[0]?.revision ?? state.access.revision;
    if (newest !== state.access.revision && (isRented || !isPlayable(state))) {
      state = await fetchTitleState(titleId, "access", { ticket });
    }
    this.#revision = isPlayable(state) ? String(state.access.revision) : null;
    return state;
  }

  /** During a storefront outage, returns the previous link. */
  async #fetchLink(titleId: string): Promise<string | null> {
    const previous = this.#state;
    this.#storefrontError = undefined;
    this.#state = await this.#fetchState(titleId).catch((error: unknown) => {
      if (previous === undefined) {
        throw error;
      }
      this.#storefrontError = error;
      return previous;
    });
    // Track indices and segments belong to one revision.
    if (this.#state.access.revision !== previous?.access.revision) {
      this.#closeSession();
    }
    await this.#premiere.setState(this.#state);
    this.#dialog.setState(this.#state);
    this.#renderHeading();
    return this.#state.access.versions.length > 0 ? this.#state.access.link : null;
  }

  #reloadIfOutdated(error: unknown): void {
    const getState = (): ReloadState => ({
      ticket: this.#playedTicket,
      revision: this.#revision,
      positionS: this.#playback?.getTime() ?? reloadState?.positionS,
      isPlaying: this.#playback?.isPlayRequested() ?? reloadState?.isPlaying ?? false,
      mode: getConnectionMode(),
    });
    if (error instanceof Error && error.name === "UpgradeRequiredError") {
      scheduleUpgrade({ configUrl: "../config.json", getState });
    }
  }

  #createPlayback(title: TitleView): Playback {
    const handleLoadError = (error: Error) => {
      this.#reloadIfOutdated(error);
      if (isDenial(error)) {
        void this.#refresh();
      }
    };
    const linkedS = parseLinkedTime() ?? Infinity;
    this.#isStartLinked = linkedS < title.duration_s;
    this.#resumeS = this.#isStartLinked
      ? linkedS
      : findResumeTime(title, this.#state?.access.position);
    this.#menus.preferTracks(loadProgress(title) ?? findPreferredTracks(title));
    const startS = reloadState?.positionS ?? this.#premiere.findJoiningTime() ?? this.#resumeS;
    const playback = new Playback(this.#video, title, handleLoadError, startS);
    playback.setPlaying(this.#isActivated || this.#premiere.isFollowing());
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
    if (this.#playback === undefined) {
      this.#startReports(title).catch(() => undefined);
    }
    this.#playback ??= this.#createPlayback(title);
    this.#menus.setTitle(title);
    this.#playback.setTitle(title);
    this.#scrubber.setTitle(title);
    this.#renderHeading();
    getElement("controls", HTMLFieldSetElement).disabled = false;
    getElement("chapter-section", HTMLElement).hidden = false;
  }

  /** Playback does not depend on the reports. */
  async #startReports(title: TitleView): Promise<void> {
    if (titleId !== null) {
      reportProgress(this.#video, title);
      return;
    }
    const ticket = await (await this.#session?.viewer)?.findScreenerTicket(this.#link ?? "");
    if (ticket !== undefined) {
      reportProgress(this.#video, title, ticket);
    }
  }

  #closeSession(): void {
    this.#playback?.setViewer(undefined);
    this.#session?.close();
    this.#session = this.#viewer = undefined;
    this.#subtitles.update(undefined, undefined, 0);
  }

  #renderHeading(): void {
    const name = this.#state?.listing.name ?? this.#title?.name;
    if (name !== undefined) {
      setPageName(name);
      setMediaMetadata(name, this.#state?.listing.filmmaker);
      setText("name", name);
      setText("description", this.#state?.listing.description ?? "");
    }
  }

  #render(): void {
    this.#premiere.update(this.#playback);
    const content = this.#describeOverlay();
    renderOverlay(content);
    renderEndCard(content === undefined && this.#hasEnded(), this.#findTrailedFilm());
    restoreFocus();
    this.#thumbnails.setSource(this.#title, this.#viewer);
    // An error that is being retried may end without the viewer.
    if (content?.kind === "message") {
      returnToPage(this.#video);
    }
    const warning = this.#error ?? this.#deviceError ?? this.#subtitles.getError();
    setText("warning", content?.kind === "error" || !warning ? "" : formatSentence(warning));
    if (this.#playback === undefined || this.#title === undefined) {
      return;
    }
    const timeS = this.#playback.getTime();
    const chapterIndex = findChapter(this.#title, timeS);
    const isPlaying = this.#playback.isPlayRequested();
    getElement("player", HTMLElement).classList.toggle("playing", isPlaying);
    getElement("play", HTMLElement).ariaLabel = isPlaying ? translate("Pause") : translate("Play");
    setText("time", `${formatTime(timeS)} / ${formatTime(this.#title.duration_s)}`);
    this.#scrubber.render(timeS);
    if (this.#isActivated) {
      saveProgress(this.#title, this.#menus.getTrackNames(), timeS);
    }
    this.#menus.markCurrentChapter(chapterIndex);
    this.#subtitles.update(this.#viewer, this.#menus.getSubtitleTrack(), chapterIndex);
    void this.#viewer?.getTransfers().then((transfers) => {
      setText("received-bytes", formatBytes(transfers.received_bytes));
      setText("shared-bytes", formatBytes(transfers.shared_bytes));
      setText("channel-count", String(transfers.channel_count));
    });
  }

  #hasEnded(): boolean {
    const remainingS = (this.#title?.duration_s ?? Infinity) - (this.#playback?.getTime() ?? 0);
    return remainingS < END_MARGIN_S && this.#playback?.isPlayRequested() === false;
  }

  /** Returns the film of which the title is the trailer. */
  #findTrailedFilm(): string | null {
    return this.#state?.listing.details.trailer_of ?? null;
  }

  #describeOverlay(): OverlayContent | undefined {
    const status = this.#playback?.getStatus() ?? { kind: "loading" };
    const retry = { label: translate("Try again"), run: () => this.#restartSession() };
    const isRunning = this.#isActivated && this.#viewer !== undefined && status.kind !== "failed";
    if (this.#error !== undefined && !isRunning) {
      const detail = formatSentence(this.#error);
      return {
        kind: "error",
        heading: translate("This film cannot be played"),
        detail,
        action: retry,
      };
    }
    if (this.#link === null) {
      return (
        this.#premiere.describeWaitingRoom() ??
        this.#describeFreeFilm() ??
        describeMissingAccess(this.#state, this.#dialog)
      );
    }
    switch (status.kind) {
      case "ready":
        return undefined;
      case "loading":
        return { kind: "loading", detail: translate("Loading") };
      case "idle":
        return this.#isActivated
          ? { kind: "loading", detail: translate("Loading") }
          : (this.#premiere.describeStart() ?? this.#describeStart());
      case "locked":
        return this.#describeLockedChapter(status.chapterIndex);
      case "failed": {
        const detail =
          describeError(status.error) + (status.isRetrying ? ` ${translate("Retrying.")}` : "");
        return { kind: "error", heading: translate("Playback stopped"), detail, action: retry };
      }
    }
  }

  #describeFreeFilm(): OverlayContent | undefined {
    const hasNoTitlePage = IS_EMBEDDED || IS_TELEVISION || this.#findTrailedFilm() !== null;
    const offer = hasNoTitlePage ? findFreeFilm(this.#state) : undefined;
    if (offer === undefined) {
      return undefined;
    }
    const run = () =>
      void claimOffer(offer, undefined).then(
        () => this.#refresh().then(() => this.#playback?.setPlaying(true)),
        (error: unknown) => this.#reportError(error),
      );
    return { kind: "start", action: { label: translate("Start watching"), run } };
  }

  #describeStart(): OverlayContent {
    const run = () => this.#togglePlay();
    const detail =
      titleId === null
        ? translate("The sender of this link sees how much of the film you watch.")
        : "";
    if (this.#resumeS === undefined) {
      return { kind: "start", detail, action: { label: translate("Start watching"), run } };
    }
    const time = formatTime(this.#resumeS);
    return {
      kind: "start",
      detail,
      action: {
        label: this.#isStartLinked
          ? translate("Start at {time}", { time })
          : translate("Resume at {time}", { time }),
        run,
      },
      alternative: {
        label: translate("Start watching from the beginning"),
        run: () => this.#playFromStart(),
      },
    };
  }

  #describeLockedChapter(chapterIndex: number): OverlayContent {
    const content = describeLockedChapter(this.#state, this.#dialog, chapterIndex + 1);
    const chapters = this.#title?.chapters ?? [];
    const next = chapters.slice(chapterIndex).find((chapter) => chapter.is_unlocked);
    if (next !== undefined) {
      const label = translate("Continue with chapter {number}", {
        number: chapters.indexOf(next) + 1,
      });
      return { ...content, alternative: { label, run: () => this.#playFrom(next.start_s) } };
    }
    const alternative = { label: translate("Watch again"), run: () => this.#playFromStart() };
    return chapters[chapterIndex - 1]?.is_unlocked ? { ...content, alternative } : content;
  }

  #playFromStart(): void {
    this.#playFrom(this.#title?.chapters.find((chapter) => chapter.is_unlocked)?.start_s ?? 0);
  }

  #playFrom(timeS: number): void {
    this.#seek(timeS);
    this.#playback?.setPlaying(true);
  }

  /** Opens the known link first, so that a storefront outage cannot delay the new session. */
  #restartSession(): void {
    this.#error = undefined;
    this.#closeSession();
    void this.#openLink();
    void this.#refresh();
  }
}
