// The worker's half of the driver. All timers run here, because a hidden page's are throttled.

import { proxy, type Remote } from "comlink";

import type { Host, LinkEvents } from "../generated/tab";
import type { Connections } from "./connections";
import { openWebSocket, type Socket, type SocketListener, wrapChannel, wrapPort } from "./sockets";

/** Longest wait for a STUN response. With a silent server, gathering takes 40 s. */
const GATHERING_TIMEOUT_MS = 1000;

/** Time for a closing data channel to deliver its last frames. */
const CLOSE_DELAY_MS = 250;

/** `performance.now()` may stop during system sleep. A larger lag behind the date is corrected. */
const MAX_CLOCK_LAG_MS = 1000;

interface Link {
  socket?: Socket;
  /** The local description, until the driver gets its final version. */
  gathering?: { sdp: string; isAnswer: boolean };
  /** Releases the peer connection of a data channel. */
  release?: () => void;
}

export class Links implements Host {
  readonly #links = new Map<number, Link>();
  readonly #connections: Remote<Connections>;
  #events?: LinkEvents;
  #timer?: number;
  #clockOffsetMs = performance.timeOrigin;

  constructor(connections: Remote<Connections>) {
    this.#connections = connections;
    void connections.setListener(
      proxy({
        handleCandidates: (id, sdp, isSufficient) => this.#handleCandidates(id, sdp, isSufficient),
        handleFailed: (id, reason) => this.#fail(id, reason),
      }),
    );
  }

  attach(events: LinkEvents): void {
    this.#events = events;
  }

  getTimeMs(): number {
    const elapsedMs = performance.now();
    const dateOffsetMs = Date.now() - elapsedMs;
    if (dateOffsetMs - this.#clockOffsetMs > MAX_CLOCK_LAG_MS) {
      this.#clockOffsetMs = dateOffsetMs;
    }
    return this.#clockOffsetMs + elapsedMs;
  }

  setTimer(delayMs: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#events?.handleTimeout(), delayMs);
  }

  setStunServers(addresses: string[]): void {
    void this.#connections.setStunServers(addresses);
  }

  connect(id: number, url: string): void {
    const link: Link = {};
    this.#links.set(id, link);
    try {
      link.socket = openWebSocket(url, this.#createListener(id, link));
    } catch (error) {
      queueMicrotask(() => this.#fail(id, String(error)));
    }
  }

  createChannel(id: number, offerSdp: string | undefined): void {
    const link: Link = {
      gathering: { sdp: "", isAnswer: offerSdp !== undefined },
      release: () => {
        link.release = undefined;
        void this.#connections.close(id);
      },
    };
    this.#links.set(id, link);
    this.#connections.createChannel(id, offerSdp).then(
      (endpoint) => {
        const listener = this.#createListener(id, link);
        link.socket =
          endpoint instanceof MessagePort
            ? wrapPort(endpoint, listener)
            : wrapChannel(endpoint, listener);
      },
      (error: unknown) => this.#fail(id, String(error)),
    );
  }

  acceptAnswer(id: number, answerSdp: string): void {
    void this.#connections.acceptAnswer(id, answerSdp);
  }

  send(id: number, frame: Uint8Array<ArrayBuffer>): boolean {
    try {
      return this.#links.get(id)?.socket?.send(frame) ?? false;
    } catch (error) {
      queueMicrotask(() => this.#fail(id, String(error)));
      return false;
    }
  }

  close(id: number): void {
    const link = this.#links.get(id);
    this.#links.delete(id);
    link?.socket?.close();
    if (link?.release !== undefined) {
      setTimeout(() => link.release?.(), CLOSE_DELAY_MS);
    }
  }

  /** Returns the receiver of the events of link `id`, unless the link is closed. */
  #getEvents(id: number): LinkEvents | undefined {
    return this.#links.has(id) ? this.#events : undefined;
  }

  #fail(id: number, reason: string): void {
    this.#getEvents(id)?.handleFailed(id, reason);
  }

  #handleCandidates(id: number, sdp: string, isSufficient: boolean): void {
    const link = this.#links.get(id);
    const gathering = link?.gathering;
    if (link === undefined || gathering === undefined) {
      return;
    }
    const isFirst = gathering.sdp === "";
    gathering.sdp = sdp;
    if (isSufficient) {
      link.gathering = undefined;
      this.#events?.handleDescribed(id, sdp);
    } else if (isFirst) {
      setTimeout(() => this.#handleCandidates(id, gathering.sdp, true), GATHERING_TIMEOUT_MS);
      // An answer also leaves at once, without candidates. Its connectivity checks reveal an address
      // to the offerer, which saves the round trip to the STUN server unless a NAT drops them.
      if (gathering.isAnswer) {
        this.#events?.handleDescribed(id, sdp);
      }
    }
  }

  #createListener(id: number, link: Link): SocketListener {
    return {
      handleOpened: () => this.#getEvents(id)?.handleOpened(id),
      handleFrame: (frame) => this.#getEvents(id)?.handleFrame(id, new Uint8Array(frame)),
      handleWritable: () => this.#getEvents(id)?.handleWritable(id),
      handleClosed: (reason) => {
        link.release?.();
        this.#fail(id, reason);
      },
    };
  }
}
