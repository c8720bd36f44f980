// The worker's half of the driver. All timers run here, because a hidden page's are throttled.

import type { Remote } from "comlink";

import type { Host, ConnectionEvents } from "../generated/tab";
import { Channel, type ChannelListener } from "./channel";
import { ChannelPool } from "./channel-pool";
import { MonotonicClock } from "./clock";
import type { Connections } from "./connections";
import { RangeLink } from "./range-link";
import { openWebSocket, type Socket } from "./sockets";

/** A node numbers its links from 1, and reads the addresses in the description of any link. */
const ADDRESS_PROBE_ID = 0;

/** Covers four retransmissions of a STUN request. */
const ADDRESS_PROBE_DURATION_MS = 5000;

export class Links implements Host {
  readonly #links = new Map<number, Socket | undefined>();
  readonly #channels: ChannelPool;
  readonly #connections: Remote<Connections>;
  readonly #clock = new MonotonicClock();
  #events?: ConnectionEvents;
  readonly #hasSpareOffers: boolean;
  #timer?: number;
  #isAddressProbeDue = false;

  constructor(connections: Remote<Connections>, spareOfferCount = 0) {
    this.#connections = connections;
    this.#channels = new ChannelPool(connections, spareOfferCount);
    this.#hasSpareOffers = spareOfferCount > 0;
  }

  attach(events: ConnectionEvents): void {
    this.#events = events;
  }

  getTimeMs(): number {
    return this.#clock.getTimeMs();
  }

  setTimer(delayMs: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#events?.handleTimeout(), delayMs);
  }

  setStunServers(addresses: string[]): void {
    void this.#connections.setStunServers(addresses);
  }

  connect(id: number, url: string, protocols: string[]): void {
    this.#channels.renewSpareOffers();
    // A new session may be on another network.
    this.#isAddressProbeDue = !this.#hasSpareOffers;
    this.#links.set(id, undefined);
    try {
      this.#links.set(id, openWebSocket(url, protocols, this.#createListener(id)));
    } catch (error) {
      queueMicrotask(() => this.#fail(id, String(error)));
    }
  }

  connectRange(id: number, url: string): void {
    void this.#connections.preconnect(url);
    const link = new RangeLink(url, {
      handleResponse: (request, bytes) => this.#getEvents(id)?.handleResponse(id, request, bytes),
      handleClosed: (reason) => this.#fail(id, reason),
    });
    this.#links.set(id, link);
  }

  postRequest(id: number, request: number, body: Uint8Array<ArrayBuffer>): void {
    const link = this.#links.get(id);
    if (link instanceof RangeLink) {
      void link.postRequest(request, body);
    }
  }

  abortRequest(id: number, request: number): void {
    const link = this.#links.get(id);
    if (link instanceof RangeLink) {
      link.abortRequest(request);
    }
  }

  probeStunServers(id: number, addresses: string[]): void {
    const probe = this.#channels.createProbe(addresses);
    this.#links.set(id, probe);
    probe.setListener({
      ...this.#createListener(id),
      handleStunAnswered: (address) => this.#getEvents(id)?.handleProbed(id, address),
    });
  }

  createChannel(id: number, offerSdp: string | undefined): void {
    const channel =
      offerSdp === undefined ? this.#channels.takeOffer() : this.#channels.createAnswer(offerSdp);
    this.#links.set(id, channel);
    channel.setListener(this.#createListener(id));
    if (this.#isAddressProbeDue && !this.#links.has(ADDRESS_PROBE_ID)) {
      this.#probeAddresses();
    }
  }

  acceptAnswer(id: number, answerSdp: string): void {
    const link = this.#links.get(id);
    if (link instanceof Channel) {
      link.acceptAnswer(answerSdp);
    }
  }

  send(id: number, frame: Uint8Array<ArrayBuffer>): boolean {
    try {
      return this.#links.get(id)?.send(frame) ?? false;
    } catch (error) {
      queueMicrotask(() => this.#fail(id, String(error)));
      return false;
    }
  }

  close(id: number): void {
    this.#links.get(id)?.close();
    this.#links.delete(id);
  }

  /**
   * Chromium stops gathering candidates once a connection is open, which on a LAN can precede the
   * STUN responses. An offer that gets no answer, as a spare one, gathers all public addresses.
   */
  #probeAddresses(): void {
    this.#isAddressProbeDue = false;
    const probe = this.#channels.takeOffer();
    this.#links.set(ADDRESS_PROBE_ID, probe);
    probe.setListener({ ...this.#createListener(ADDRESS_PROBE_ID), handleClosed: () => undefined });
    setTimeout(() => this.close(ADDRESS_PROBE_ID), ADDRESS_PROBE_DURATION_MS);
  }

  /** Returns the receiver of the events of link `id`, unless the link is closed. */
  #getEvents(id: number): ConnectionEvents | undefined {
    return this.#links.has(id) ? this.#events : undefined;
  }

  #fail(id: number, reason: string): void {
    this.#getEvents(id)?.handleFailed(id, reason);
  }

  #createListener(id: number): ChannelListener {
    return {
      handleDescribed: (sdp) => this.#getEvents(id)?.handleDescribed(id, sdp),
      handleOpened: () => this.#getEvents(id)?.handleOpened(id),
      handleFrame: (frame) => this.#getEvents(id)?.handleFrame(id, new Uint8Array(frame)),
      handleWritable: () => this.#getEvents(id)?.handleWritable(id),
      handleClosed: (reason) => this.#fail(id, reason),
    };
  }
}
