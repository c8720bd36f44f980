// The main thread's half of the driver. Workers have no RTCPeerConnection.

import { transfer } from "comlink";

import { createElement } from "../shared/dom";
import { requestGarbageCollection } from "./memory";
import { forwardChannel } from "./sockets";

/** Chromium limits a page to 500 connections, and counts closed ones until garbage collection. */
const CONNECTIONS_PER_COLLECTION = 100;

export interface ConnectionListener {
  /** Reports the local description each time it gains a candidate. */
  handleCandidates(id: number, sdp: string, isSufficient: boolean): void;
  /** Reports the first answer to a probe. Some browsers do not name the server's `address`. */
  handleStunAnswered(id: number, address: string | undefined): void;
  handleFailed(id: number, reason: string): void;
}

/** Owns the peer connections of one worker, which calls it through Comlink. */
export class Connections {
  readonly #active = new Map<number, RTCPeerConnection>();
  readonly #answered = new WeakSet<RTCPeerConnection>();
  /** Constructed in advance. Without a description, they have no socket and no address. */
  readonly #unused: RTCPeerConnection[] = [];
  #constructionTimer?: number;
  #stunAddresses: string[] = [];
  #isChannelTransferable?: boolean;
  #constructedCount = 0;
  #isClosed = false;
  #listener?: ConnectionListener;

  setListener(listener: ConnectionListener): void {
    this.#listener = listener;
  }

  setStunServers(addresses: string[]): void {
    this.#stunAddresses = addresses;
  }

  /**
   * Constructs `count` peer connections for the first channels, one per task. Each occupies the
   * main thread for several milliseconds (journal/new-viewer-in-chromium.md).
   */
  constructInAdvance(count: number): void {
    clearTimeout(this.#constructionTimer);
    if (this.#constructedCount < count) {
      this.#constructionTimer = setTimeout(() => {
        try {
          this.#isChannelTransferable ??= detectChannelTransfer();
          this.#unused.push(this.#constructConnection());
          this.constructInAdvance(count);
        } catch {
          // `createChannel` gets the same error, and its caller reports it.
        }
      });
    }
  }

  /** Opens the connection that the worker's requests without credentials to `url` then use. */
  preconnect(url: string): void {
    const properties = { rel: "preconnect", crossOrigin: "anonymous", href: url };
    // The insertion starts the handshake.
    document.head.appendChild(createElement("link", properties)).remove();
  }

  /** Returns the connection's data channel, or a port that forwards it if it is not transferable. */
  createChannel(
    id: number,
    offerSdp: string | undefined,
    probedAddresses?: string[],
  ): RTCDataChannel | MessagePort {
    clearTimeout(this.#constructionTimer);
    const connection = this.#unused.shift() ?? this.#constructConnection();
    this.#active.set(id, connection);
    const addresses = probedAddresses ?? this.#stunAddresses;
    connection.setConfiguration({
      iceServers: addresses.map((address) => ({ urls: `stun:${address}` })),
    });
    const channel = connection.createDataChannel("", { negotiated: true, id: 0 });
    connection.onconnectionstatechange = () => {
      if (connection.connectionState === "failed") {
        this.#listener?.handleFailed(id, "ICE or DTLS failed");
      }
    };
    this.#watchNegotiation(id, this.#describe(id, connection, offerSdp));
    if (probedAddresses !== undefined) {
      this.#watchProbe(id, connection);
    }
    this.#isChannelTransferable ??= detectChannelTransfer();
    const endpoint = this.#isChannelTransferable ? channel : forwardChannel(channel);
    return transfer(endpoint, [endpoint]);
  }

  /** A repeated answer adds its candidates. */
  acceptAnswer(id: number, sdp: string): void {
    const connection = this.#active.get(id);
    if (connection === undefined) {
      return;
    }
    if (!this.#answered.has(connection)) {
      this.#answered.add(connection);
      this.#watchNegotiation(id, connection.setRemoteDescription({ type: "answer", sdp }));
      return;
    }
    for (const candidate of sdp.match(/(?<=^a=)candidate:.*$/gm) ?? []) {
      this.#watchNegotiation(id, connection.addIceCandidate({ candidate, sdpMLineIndex: 0 }));
    }
  }

  close(id: number): void {
    this.#active.get(id)?.close();
    this.#active.delete(id);
  }

  /** Also refuses later connections, because requests of a terminated worker can still be queued. */
  closeAll(): void {
    this.#isClosed = true;
    clearTimeout(this.#constructionTimer);
    this.#unused.splice(0).forEach((connection) => connection.close());
    [...this.#active.keys()].forEach((id) => {
      this.close(id);
    });
  }

  #watchNegotiation(id: number, negotiation: Promise<void>): void {
    negotiation.catch((error: unknown) => this.#listener?.handleFailed(id, String(error)));
  }

  /** An answer that equals a host candidate yields no other, and only ends the gathering. */
  #watchProbe(id: number, connection: RTCPeerConnection): void {
    const handleCandidate = (event: RTCPeerConnectionIceEvent & { url?: string | null }) => {
      const candidate: (RTCIceCandidate & { url?: string | null }) | null = event.candidate;
      if (candidate === null || candidate.type === "srflx") {
        connection.removeEventListener("icecandidate", handleCandidate);
        this.#listener?.handleStunAnswered(id, (candidate?.url ?? event.url)?.replace("stun:", ""));
      }
    };
    connection.addEventListener("icecandidate", handleCandidate);
  }

  async #describe(id: number, connection: RTCPeerConnection, offerSdp: string | undefined) {
    const types = new Set<RTCIceCandidateType | null>();
    const report = (isComplete: boolean) => {
      // Further candidates come from slower STUN servers or other interfaces.
      const isSufficient = isComplete || (types.has("host") && types.has("srflx"));
      this.#listener?.handleCandidates(id, connection.localDescription?.sdp ?? "", isSufficient);
    };
    connection.onicecandidate = ({ candidate }) => {
      types.add(candidate?.type ?? null);
      report(candidate === null);
    };
    if (offerSdp !== undefined) {
      await connection.setRemoteDescription({ type: "offer", sdp: offerSdp });
    }
    await connection.setLocalDescription();
    report(false);
  }

  #constructConnection(): RTCPeerConnection {
    if (this.#isClosed) {
      throw new Error("the peer connections are closed");
    }
    if (++this.#constructedCount % CONNECTIONS_PER_COLLECTION === 0) {
      requestGarbageCollection();
    }
    try {
      return new RTCPeerConnection();
    } catch (error) {
      // The link fails, so its transfer uses a router's relay until the collection has run.
      requestGarbageCollection();
      throw error;
    }
  }
}

function detectChannelTransfer(): boolean {
  const connection = new RTCPeerConnection();
  const channel = connection.createDataChannel("");
  try {
    structuredClone(channel, { transfer: [channel] });
    return true;
  } catch {
    return false;
  } finally {
    connection.close();
  }
}
