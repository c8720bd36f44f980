// Connects the viewer's access, the session, playback and the page's controls.

import type { Remote } from "comlink";

import type { TitleView, Viewer } from "../generated/viewer";
import { getElement, setText } from "../shared/dom";
import { formatBytes, formatError, formatTime } from "../shared/format";
import {
  type Access,
  fetchAccess,
  fetchListing,
  hasNewRental,
  type Listing,
  type OfferScope,
} from "./access";
import { attachControls } from "./controls";
import { Menus } from "./menus";
import { type OverlayContent, renderOverlay } from "./overlay";
import { findChapter, Playback } from "./playback";
import { getConnectionMode, initializePreferences } from "./preferences";
import { Scrubber } from "./scrubber";
import { Session } from "./session";
import { Subtitles } from "./subtitles";
import { closeOffers, showOffers } from "./unlock";

const RENDER_INTERVAL_MS = 200;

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
    handleChapter: (startS) => this.#seek(startS),
  });
  #listing?: Listing;
  #access?: Access;
  #session?: Session;
  /** The session's viewer, from the first play or seek. */
  #viewer?: Remote<Viewer>;
  #title?: TitleView;
  #playback?: Playback;
  /** Until the first play or seek only routers are contacted, so relay-only mode can be chosen. */
  #isActivated = false;
  #hasPlayed = false;
  #error?: string;
  #latestRefresh = Promise.resolve();

  constructor() {
    attachControls(this.#video, {
      handleTogglePlay: () => this.#togglePlay(),
      handleSeekBy: (offsetS) => this.#seek((this.#playback?.getTime() ?? 0) + offsetS),
    });
    initializePreferences(() => void this.#refresh());
    // A payment in another tab may have unlocked something.
    addEventListener("focus", () => this.#listing && void this.#refresh());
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

  /**
   * Fetches the current link and opens it. Calls run one at a time and never reject.
   *
   * The link of playback in progress outlives its rental by a grace period. It is replaced after
   * that rental has expired only if `isLinkObsolete`, or if the viewer has rented something else.
   */
  #refresh({ isLinkObsolete = false } = {}): Promise<void> {
    this.#latestRefresh = this.#latestRefresh.then(async () => {
      try {
        await this.#applyAccess(isLinkObsolete);
        this.#error = undefined;
      } catch (error) {
        this.#error = formatError(error);
      }
      this.#render();
    });
    return this.#latestRefresh;
  }

  async #applyAccess(isLinkObsolete: boolean): Promise<void> {
    const mode = this.#isActivated ? getConnectionMode() : "relay";
    // The old mode ends first, so that a storefront outage cannot delay relay-only mode.
    if (this.#session?.mode !== mode) {
      this.#closeSession();
    }
    this.#listing ??= await fetchListing();
    this.#renderHeading();
    const fetched = await fetchAccess();
    const hasRented = this.#access !== undefined && hasNewRental(this.#access, fetched);
    if (hasRented) {
      closeOffers();
    }
    const isInGracePeriod = fetched.expired && this.#hasPlayed && !isLinkObsolete && !hasRented;
    const access = isInGracePeriod && this.#access?.link ? this.#access : fetched;
    if (access.link === null) {
      this.#access = access;
      this.#closeSession();
      return;
    }
    this.#session ??= new Session(mode, (message) => {
      this.#error = message;
      this.#closeSession();
    });
    const session = this.#session;
    this.#applyTitle(await session.open(access.link));
    this.#access = access;
    if (this.#isActivated && this.#viewer === undefined && mode === getConnectionMode()) {
      this.#viewer = await session.viewer;
      this.#hasPlayed = true;
      this.#playback?.setViewer(this.#viewer);
    }
  }

  #applyTitle(title: TitleView): void {
    if (title.chapters.length === 0) {
      throw new Error("this title is a raw file; save it with `blindcast download`");
    }
    if (JSON.stringify(title) === JSON.stringify(this.#title)) {
      return;
    }
    this.#title = title;
    this.#playback ??= new Playback(
      this.#video,
      title,
      () => void this.#refresh({ isLinkObsolete: true }),
    );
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
    const offers = this.#listing?.offers.filter(({ scope }) => isRelevant(scope)) ?? [];
    showOffers(heading, offers, () => this.#refresh({ isLinkObsolete: true }));
  }

  #renderHeading(): void {
    const name = this.#listing?.name ?? this.#title?.name;
    if (name !== undefined) {
      document.title = `${name} · Blindcast`;
      setText("name", name);
      setText("description", this.#listing?.description ?? "");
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
    if (this.#access?.link === null) {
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
    void this.#refresh({ isLinkObsolete: true });
  }

  #describeMissingAccess(): OverlayContent {
    if (this.#listing === undefined) {
      const detail =
        "Open a film's link, including the part after '#', or choose one of our films.";
      return { kind: "message", heading: "No film is selected", detail };
    }
    const run = () => this.#showOffers("Rent this film", ({ kind }) => kind !== "subtitle");
    const heading = this.#access?.expired
      ? "Your rental has expired"
      : "Rent this film to watch it";
    return { kind: "message", heading, action: { label: "See offers", run } };
  }

  #describeLockedChapter(chapterIndex: number): OverlayContent {
    const number = chapterIndex + 1;
    const heading = `Chapter ${number} is locked`;
    if (this.#listing === undefined) {
      return { kind: "message", heading, detail: "Your link does not include this chapter." };
    }
    const run = () =>
      this.#showOffers(
        `Unlock chapter ${number}`,
        (scope) => scope.kind === "film" || (scope.kind === "chapter" && scope.chapter === number),
      );
    const detail = this.#access?.expired ? "One of your rentals of this film has expired." : "";
    return { kind: "message", heading, detail, action: { label: "See offers", run } };
  }
}

function formatSentence(message: string): string {
  return message.charAt(0).toUpperCase() + message.slice(1) + (message.endsWith(".") ? "" : ".");
}
