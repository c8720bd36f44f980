// A worker's end of one peer connection, which `Connections` operates on the main thread.

import type { Remote } from "comlink";

import type { Connections } from "./connections";
import { type Socket, type SocketListener, wrapChannel, wrapPort } from "./sockets";

/** Longest wait for a STUN response. With a silent server, gathering takes 40 s. */
const GATHERING_TIMEOUT_MS = 1000;

/** Time for an answerer to deliver its last frames. An offerer only reads, and closes to stop the data. */
const CLOSE_DELAY_MS = 250;

export interface ChannelListener extends SocketListener {
  /** An answer is reported at once, and a probe once it has a socket. Every description is reported with each new public address. */
  handleDescribed(sdp: string): void;
  handleStunAnswered?(address: string | undefined): void;
}

export class Channel implements Socket {
  readonly #connections: Remote<Connections>;
  readonly #id: number;
  readonly #isAnswer: boolean;
  readonly #isProbe: boolean;
  readonly #handleReleased: () => void;
  #listener?: ChannelListener;
  #socket?: Socket;
  #sdp = "";
  #isGathered = false;
  #isReleased = false;

  /** Answers `offerSdp`, or else creates an offer. With `stunAddresses`, it is a probe of those. */
  constructor(
    connections: Remote<Connections>,
    id: number,
    offerSdp: string | undefined,
    stunAddresses: string[] | undefined,
    handleReleased: () => void,
  ) {
    this.#connections = connections;
    this.#id = id;
    this.#isAnswer = offerSdp !== undefined;
    this.#isProbe = stunAddresses !== undefined;
    this.#handleReleased = handleReleased;
    const listener: SocketListener = {
      handleOpened: () => this.#listener?.handleOpened(),
      handleFrame: (frame) => this.#listener?.handleFrame(frame),
      handleWritable: () => this.#listener?.handleWritable(),
      handleClosed: (reason) => this.fail(reason),
    };
    connections.createChannel(id, offerSdp, stunAddresses).then(
      (endpoint) => {
        this.#socket =
          endpoint instanceof MessagePort
            ? wrapPort(endpoint, listener)
            : wrapChannel(endpoint, listener);
      },
      (error: unknown) => this.fail(String(error)),
    );
  }

  /** A description that is already complete is reported after this call returns. */
  setListener(listener: ChannelListener): void {
    this.#listener = listener;
    if (this.#isGathered) {
      queueMicrotask(() => listener.handleDescribed(this.#sdp));
    }
  }

  acceptAnswer(sdp: string): void {
    void this.#connections.acceptAnswer(this.#id, sdp);
  }

  send(frame: Uint8Array<ArrayBuffer>): boolean {
    return this.#socket?.send(frame) ?? false;
  }

  close(): void {
    this.#socket?.close();
    setTimeout(() => this.#release(), this.#isAnswer ? CLOSE_DELAY_MS : 0);
  }

  fail(reason: string): void {
    this.#release();
    this.#listener?.handleClosed(reason);
  }

  handleStunAnswered(address: string | undefined): void {
    this.#listener?.handleStunAnswered?.(address);
  }

  handleCandidates(sdp: string, isSufficient: boolean): void {
    if (this.#isGathered) {
      // Another address family, or the second mapping of a symmetric NAT.
      if (sdp.split("typ srflx").length > this.#sdp.split("typ srflx").length) {
        this.#sdp = sdp;
        this.#listener?.handleDescribed(sdp);
      }
      return;
    }
    const isFirst = this.#sdp === "";
    this.#sdp = sdp;
    this.#isGathered = isSufficient;
    if (isFirst && !isSufficient) {
      setTimeout(() => this.handleCandidates(this.#sdp, true), GATHERING_TIMEOUT_MS);
    }
    // An answer also leaves at once, without candidates. Its connectivity checks reveal an address
    // to the offerer, which saves the round trip to the STUN server unless a NAT drops them.
    const isEarly = this.#isProbe ? sdp.includes("a=candidate:") : isFirst && this.#isAnswer;
    if (isSufficient || isEarly) {
      this.#listener?.handleDescribed(sdp);
    }
  }

  #release(): void {
    if (!this.#isReleased) {
      this.#isReleased = true;
      this.#handleReleased();
      void this.#connections.close(this.#id);
    }
  }
}
