// The HTTP requests to one range endpoint. The browser owns the connection that carries them.

import type { Socket } from "./sockets";

export interface RangeListener {
  /** `bytes` is undefined at the end of the response. */
  handleResponse(request: number, bytes: Uint8Array | undefined): void;
  handleClosed(reason: string): void;
}

export class RangeLink implements Socket {
  readonly #url: string;
  readonly #listener: RangeListener;
  readonly #requests = new Map<number, AbortController>();

  constructor(url: string, listener: RangeListener) {
    this.#url = url;
    this.#listener = listener;
  }

  /** A body without a content type and no further header make a request without a CORS preflight. */
  async postRequest(request: number, body: Uint8Array<ArrayBuffer>): Promise<void> {
    const controller = new AbortController();
    const { signal } = controller;
    this.#requests.set(request, controller);
    try {
      const response = await fetch(this.#url, {
        method: "POST",
        body,
        signal,
        credentials: "omit",
        redirect: "error",
        referrerPolicy: "no-referrer",
        priority: "high",
      });
      if (!response.ok || response.body === null) {
        throw new Error(`status ${response.status}`);
      }
      const reader = response.body.getReader();
      for (let isDone = false; !isDone;) {
        const { done, value } = await reader.read();
        this.#listener.handleResponse(request, value);
        isDone = done;
      }
    } catch (error) {
      if (!signal.aborted) {
        this.#listener.handleClosed(`cannot read from ${this.#url}: ${String(error)}`);
      }
    } finally {
      this.#requests.delete(request);
    }
  }

  abortRequest(request: number): void {
    this.#requests.get(request)?.abort();
  }

  /** It carries no frames. */
  send(): boolean {
    return false;
  }

  close(): void {
    this.#requests.forEach((controller) => controller.abort());
  }
}
