// Creates a worker's data channels, and keeps spare offers.
//
// A node replaces each prepared offer at the moment that it uses it. Constructing a peer connection
// occupies the threads that apply answers and complete handshakes, so the replacements come from
// this pool, which is refilled later. See journal/browser-connections.md.

import { proxy, type Remote } from "comlink";

import { Channel } from "./channel";
import type { Connections } from "./connections";

/** Time after the latest request for an offer, by which the seek that caused it has ended. */
const REFILL_DELAY_MS = 1000;

/** Time between two spare offers, so that a new seek waits for one construction at most. */
const REFILL_INTERVAL_MS = 25;

/** Successive pools of a worker share its `Connections`, and a channel may outlive its pool. */
let nextChannelId = 0;

export class ChannelPool {
  readonly #connections: Remote<Connections>;
  readonly #spareOfferCount: number;
  readonly #channels = new Map<number, Channel>();
  /** In the order of their creation. */
  readonly #spareOffers = new Set<Channel>();
  #refillTimer?: number;

  /** No peer connection is created before the first call of `takeOffer` or `createAnswer`. */
  constructor(connections: Remote<Connections>, spareOfferCount: number) {
    this.#connections = connections;
    this.#spareOfferCount = spareOfferCount;
    void connections.setListener(
      proxy({
        handleCandidates: (id, sdp, isSufficient) =>
          this.#channels.get(id)?.handleCandidates(sdp, isSufficient),
        handleStunAnswered: (id, address) => this.#channels.get(id)?.handleStunAnswered(address),
        handleFailed: (id, reason) => this.#channels.get(id)?.fail(reason),
      }),
    );
  }

  takeOffer(): Channel {
    const channel = this.#spareOffers.values().next().value ?? this.#createChannel(undefined);
    this.#spareOffers.delete(channel);
    this.#scheduleRefill(REFILL_DELAY_MS, this.#spareOfferCount - this.#spareOffers.size);
    return channel;
  }

  /** Replaces the spare offers, whose addresses may be those of an earlier network. */
  renewSpareOffers(): void {
    if (this.#spareOffers.size > 0) {
      this.#spareOffers.forEach((channel) => channel.close());
      this.#spareOffers.clear();
      this.#scheduleRefill(REFILL_DELAY_MS, this.#spareOfferCount);
    }
  }

  createAnswer(offerSdp: string): Channel {
    return this.#createChannel(offerSdp);
  }

  createProbe(stunAddresses: string[]): Channel {
    return this.#createChannel(undefined, stunAddresses);
  }

  #createChannel(offerSdp: string | undefined, stunAddresses?: string[]): Channel {
    const id = nextChannelId++;
    const channel = new Channel(this.#connections, id, offerSdp, stunAddresses, () => {
      this.#channels.delete(id);
      this.#spareOffers.delete(channel);
    });
    this.#channels.set(id, channel);
    return channel;
  }

  /** A spare offer that fails is not replaced until the next refill. */
  #scheduleRefill(delayMs: number, missingCount: number): void {
    clearTimeout(this.#refillTimer);
    if (missingCount > 0) {
      this.#refillTimer = setTimeout(() => {
        this.#spareOffers.add(this.#createChannel(undefined));
        this.#scheduleRefill(REFILL_INTERVAL_MS, missingCount - 1);
      }, delayMs);
    }
  }
}
