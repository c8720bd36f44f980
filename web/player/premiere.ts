// A title's showing in the player: its waiting room, and then the position that all viewers share.

import { createElement, getElement } from "../shared/dom";
import type { TitleState } from "../shared/rentals";
import { describeCountdown, formatStart, type Showing, StorefrontClock } from "../shared/showing";
import { translate } from "../shared/translate";
import { describeError } from "./messages";
import type { OverlayContent } from "./overlay";
import type { Playback } from "./playback";
import { requestPlayerFullscreen } from "./presentation";
import type { Session } from "./session";
import { playSilence } from "./silence";
import { IS_TELEVISION } from "./television";
import { sleep } from "./timer";
import { WaitingRoom } from "./waiting-room";

/** Seconds from the common position at which a player seeks to it. */
const MAX_DRIFT_S = 1.5;

/** A seek's target leads the common position by the previous seek's duration, within these seconds. */
const SEEK_LEAD_S = { min: 0.2, max: 5 };

/** Requests that the start causes and that can wait are spread over this time. */
const BURST_DURATION_MS = 30_000;

/** Playback has left the preloaded opening by then. */
const PRELOAD_LIFETIME_MS = 120_000;

/** A player that cannot unseal its link asks the storefront within this time. */
const FALLBACK_DELAY_MS = 1000;

export interface PremiereHandlers {
  isSeated: () => boolean;
  takeSeat: () => void;
  getSession: () => Session | undefined;
  playLink: (link: string) => void;
  /** Seeks and plays. */
  playFrom: (timeS: number) => void;
  refresh: () => void;
}

/** The controls are disabled until the film is open. */
function createFullscreenAction(): OverlayContent["action"] {
  const run = () => requestPlayerFullscreen(getElement("video", HTMLVideoElement));
  return document.fullscreenEnabled && !document.fullscreenElement && !IS_TELEVISION
    ? { label: translate("Full screen"), run }
    : undefined;
}

export class Premiere {
  readonly #handlers: PremiereHandlers;
  readonly #clock = new StorefrontClock(() => this.#showing !== undefined);
  readonly #button = createElement(
    "button",
    { className: "button primary join-premiere", hidden: true, onclick: () => this.#join() },
    translate("Join the premiere"),
  );
  #showing?: Showing;
  #room?: WaitingRoom;
  #isFollowing = false;
  #releaseMs = -Infinity;
  #seekLeadS = SEEK_LEAD_S.min;
  /** When the pending seek to the common position began. */
  #seekStartMs?: number;

  constructor(handlers: PremiereHandlers) {
    this.#handlers = handlers;
    getElement("player", HTMLElement).append(this.#button);
  }

  async setState({ listing, access }: TitleState): Promise<void> {
    const { showing } = listing;
    if (showing !== null && !this.#clock.hasEstimate()) {
      await this.#clock.fetchTime();
    }
    const isSameRelease = showing?.release_url === this.#showing?.release_url;
    this.#showing = showing ?? undefined;
    const room = access.waiting_room;
    if (showing !== null && access.link !== null) {
      this.#clock.checkLowerBound(1000 * showing.starts_at);
    }
    if (isSameRelease && room?.sealed_link === this.#room?.access.sealed_link) {
      return;
    }
    this.#room?.close();
    // The start may come between two requests for the state.
    this.#isFollowing ||= this.#room !== undefined && access.link !== null;
    this.#room = undefined;
    if (room !== null && showing !== null) {
      this.#room = new WaitingRoom({
        showing,
        access: room,
        clock: this.#clock,
        isSeated: this.#handlers.isSeated,
        handleRelease: (key) => void this.#openLink(room.sealed_link, key),
        handleChange: this.#handlers.refresh,
      });
    }
  }

  isWaiting(): boolean {
    return this.#room !== undefined;
  }

  isFollowing(): boolean {
    return this.#isFollowing;
  }

  preload(session: Session): void {
    this.#room?.preload(session.viewer);
  }

  /** Returns how long a request to the storefront that can wait should wait. */
  getRequestDelayMs(): number {
    const isInBurst = performance.now() - this.#releaseMs < BURST_DURATION_MS;
    return isInBurst ? Math.random() * BURST_DURATION_MS : 0;
  }

  /** Returns where playback joins a running showing. Its first moments are not skipped. */
  findJoiningTime(): number | undefined {
    const positionS = this.#findPosition();
    return positionS && (positionS < MAX_DRIFT_S - 0.5 ? 0 : positionS + this.#seekLeadS);
  }

  /** The viewer has chosen another position. */
  leave(): void {
    this.#isFollowing = false;
  }

  /** Keeps `playback` at the common position, until the viewer pauses or seeks. */
  update(playback: Playback | undefined): void {
    const positionS = this.#findPosition();
    const status = playback?.getStatus().kind;
    this.#isFollowing &&= playback?.isPlayRequested() ?? true;
    const isCorrectingDrift = this.#isFollowing && this.#clock.isSynchronized();
    this.#button.hidden =
      isCorrectingDrift || positionS === undefined || status === undefined || status === "idle";
    if (!isCorrectingDrift || positionS === undefined || !playback || status !== "ready") {
      return;
    }
    if (this.#seekStartMs !== undefined) {
      const durationS = (performance.now() - this.#seekStartMs) / 1000;
      this.#seekLeadS = Math.min(Math.max(durationS, SEEK_LEAD_S.min), SEEK_LEAD_S.max);
      this.#seekStartMs = undefined;
    }
    const driftS = playback.getTime() - positionS;
    if (Math.abs(driftS) > MAX_DRIFT_S) {
      this.#seekStartMs = performance.now();
      // The media shortly behind the playhead may still be buffered.
      playback.seek(positionS + (driftS < 0 ? this.#seekLeadS : 0));
    }
  }

  describeWaitingRoom(): OverlayContent | undefined {
    const showing = this.#showing;
    if (this.#room === undefined || showing === undefined) {
      return undefined;
    }
    const [heading, time] = [describeCountdown(showing, this.#clock), formatStart(showing)];
    const run = () => location.assign(showing.calendar_url);
    const content = {
      kind: "countdown",
      heading,
      alternative: { label: translate("Add to calendar"), run },
    } as const;
    const error = this.#room.getError();
    if (error !== undefined) {
      return { ...content, detail: `${describeError(error)} ${translate("Retrying.")}` };
    }
    if (this.#handlers.isSeated()) {
      return {
        ...content,
        detail: translate("{time}. Keep this page open, and the film starts by itself.", { time }),
        action: createFullscreenAction(),
      };
    }
    const takeSeat = () => {
      playSilence();
      this.#handlers.takeSeat();
    };
    const action = { label: translate("Take your seat"), run: takeSeat };
    return {
      ...content,
      detail: translate("{time}. Take your seat, so that the film starts with sound.", { time }),
      action,
    };
  }

  /** Returns the start screen of a latecomer. */
  describeStart(): OverlayContent | undefined {
    if (this.#findPosition() === undefined) {
      return undefined;
    }
    const run = () => this.#handlers.playFrom(0);
    return {
      kind: "start",
      action: { label: translate("Join the premiere"), run: () => this.#join() },
      alternative: { label: translate("Start watching from the beginning"), run },
    };
  }

  /** Returns the common position while the showing runs. */
  #findPosition(): number | undefined {
    const [showing, nowS] = [this.#showing, this.#clock.getTimeMs() / 1000];
    // Its end is rounded up, and a seek to the film's last moment would end at once.
    const isRunning = showing && !this.#room && nowS < showing.ends_at - 1 - MAX_DRIFT_S;
    return isRunning ? Math.max(nowS - showing.starts_at, 0) : undefined;
  }

  #join(): void {
    this.#seekStartMs = performance.now();
    this.#handlers.playFrom(this.findJoiningTime() ?? 0);
    this.#isFollowing = true;
    getElement("player", HTMLElement).focus();
  }

  async #openLink(sealedLink: string, key: string): Promise<void> {
    const viewer = await this.#handlers.getSession()?.viewer.catch(() => undefined);
    const link = await viewer?.unsealLink(sealedLink, key).catch(() => undefined);
    this.#releaseMs = performance.now();
    [this.#room, this.#isFollowing] = [undefined, true];
    if (link === undefined) {
      await sleep(FALLBACK_DELAY_MS * Math.random());
      this.#handlers.refresh();
      return;
    }
    this.#handlers.playLink(link);
    setTimeout(() => void viewer?.discardPreloadedChunks(), PRELOAD_LIFETIME_MS);
  }
}
