// One interface with backpressure for WebSockets, data channels and forwarded data channels.

/**
 * Bytes. Buffered frames cannot be overtaken by a seek or canceled, so the buffer is short. Chromium
 * releases four packets per `send` on an idle channel, so half of this would cost a round trip.
 */
const MAX_BUFFERED_LENGTH = 128 * 1024;

/** A WebSocket has no event for a drained buffer. */
const WEBSOCKET_POLL_INTERVAL_MS = 2;

export interface Socket {
  /** Returns false if the socket is full until `handleWritable`. */
  send(frame: Uint8Array<ArrayBuffer>): boolean;
  close(): void;
}

export interface SocketListener {
  handleOpened(): void;
  handleFrame(frame: ArrayBuffer): void;
  handleWritable(): void;
  handleClosed(reason: string): void;
}

function deliverMessage(listener: SocketListener, { data }: MessageEvent<unknown>): void {
  if (data instanceof ArrayBuffer) {
    listener.handleFrame(data);
  } else {
    listener.handleClosed("received a text message: expected binary frames");
  }
}

/** By URL, the sockets that no node has adopted yet, and the messages that they have received. */
const preconnectedSockets = new Map<string, { socket: WebSocket; messages: MessageEvent[] }>();

/** Of the preconnected sockets, in the order of their opening. */
const openedUrls: string[] = [];

function createWebSocket(url: string, protocols: string[] = []) {
  const socket = new WebSocket(url, protocols);
  const messages: MessageEvent[] = [];
  socket.binaryType = "arraybuffer";
  socket.onmessage = (event) => messages.push(event);
  return { socket, messages };
}

/** Starts the handshake of a socket that the next `openWebSocket(url)` adopts. */
export function preconnectWebSocket(url: string): void {
  try {
    const preconnected = createWebSocket(url);
    preconnected.socket.onopen = () => openedUrls.push(url);
    preconnectedSockets.set(url, preconnected);
  } catch {
    // `openWebSocket` gets the same error, and its caller reports it.
  }
}

/** Moves the URLs of open preconnected sockets to the front, the nearest first. */
export function sortByOpening(urls: string[]): string[] {
  return [...new Set([...openedUrls, ...urls])];
}

/** A preconnected socket has sent its upgrade without `protocols`. */
export function openWebSocket(url: string, protocols: string[], listener: SocketListener): Socket {
  const preconnected = preconnectedSockets.get(url);
  preconnectedSockets.delete(url);
  const isUsable = preconnected !== undefined && preconnected.socket.readyState <= WebSocket.OPEN;
  const { socket, messages } = isUsable ? preconnected : createWebSocket(url, protocols);
  if (socket.readyState === WebSocket.OPEN) {
    queueMicrotask(() => {
      listener.handleOpened();
      messages.forEach((event) => deliverMessage(listener, event));
    });
  }
  socket.onopen = () => listener.handleOpened();
  socket.onmessage = (event) => deliverMessage(listener, event);
  socket.onclose = ({ code }) => listener.handleClosed(`WebSocket ${url} closed with code ${code}`);
  const pollBuffer = () => {
    if (socket.bufferedAmount < MAX_BUFFERED_LENGTH) {
      listener.handleWritable();
    } else if (socket.readyState === WebSocket.OPEN) {
      setTimeout(pollBuffer, WEBSOCKET_POLL_INTERVAL_MS);
    }
  };
  return {
    send(frame) {
      socket.send(frame);
      const isFull = socket.bufferedAmount >= MAX_BUFFERED_LENGTH;
      if (isFull) {
        setTimeout(pollBuffer, WEBSOCKET_POLL_INTERVAL_MS);
      }
      return !isFull;
    },
    close: () => socket.close(),
  };
}

export function wrapChannel(channel: RTCDataChannel, listener: SocketListener): Socket {
  let isOpened = false;
  const earlyMessages: MessageEvent[] = [];
  const reportOpened = () => {
    if (!isOpened) {
      isOpened = true;
      listener.handleOpened();
      earlyMessages.splice(0).forEach((event) => deliverMessage(listener, event));
    }
  };
  channel.binaryType = "arraybuffer";
  channel.bufferedAmountLowThreshold = MAX_BUFFERED_LENGTH - 1;
  channel.onopen = reportOpened;
  channel.onmessage = (event) => {
    // In a worker, Chromium can deliver a message before the `open` event, when no reply can be sent.
    if (channel.readyState === "connecting") {
      earlyMessages.push(event);
      return;
    }
    reportOpened();
    deliverMessage(listener, event);
  };
  channel.onbufferedamountlow = () => listener.handleWritable();
  channel.onclose = () => listener.handleClosed("data channel closed");
  return {
    send(frame) {
      // `readyState` changes before the `close` event, and `send` throws in between.
      if (channel.readyState !== "open") {
        return false;
      }
      channel.send(frame);
      return channel.bufferedAmount < MAX_BUFFERED_LENGTH;
    },
    // Closing the peer connection ends the channel. Native peers have no SCTP stream reset.
    close: () => (channel.onopen = channel.onmessage = channel.onbufferedamountlow = null),
  };
}

/** The worker sends "full" after each window of frames and waits for "writable". */
type ForwardedMessage = ArrayBuffer | "opened" | "full" | "writable" | "closed";

/** Keeps `channel` on the main thread and returns the port for `wrapPort`. */
export function forwardChannel(channel: RTCDataChannel): MessagePort {
  const { port1: port, port2: workerPort } = new MessageChannel();
  let isWritable = true;
  let isWorkerWaiting = false;
  const resumeWorker = () => {
    if (isWritable && isWorkerWaiting) {
      isWorkerWaiting = false;
      port.postMessage("writable");
    }
  };
  const socket = wrapChannel(channel, {
    handleOpened: () => port.postMessage("opened"),
    handleFrame: (frame) => port.postMessage(frame, [frame]),
    handleWritable() {
      isWritable = true;
      resumeWorker();
    },
    handleClosed() {
      port.postMessage("closed");
      port.close();
    },
  });
  port.onmessage = ({ data }: MessageEvent<ForwardedMessage>) => {
    if (data instanceof ArrayBuffer) {
      isWritable = socket.send(new Uint8Array(data));
    } else {
      isWorkerWaiting = true;
      resumeWorker();
    }
  };
  return workerPort;
}

export function wrapPort(port: MessagePort, listener: SocketListener): Socket {
  let windowLength = 0;
  port.onmessage = ({ data }: MessageEvent<ForwardedMessage>) => {
    if (data instanceof ArrayBuffer) {
      listener.handleFrame(data);
    } else if (data === "opened") {
      listener.handleOpened();
    } else if (data === "writable") {
      windowLength = 0;
      listener.handleWritable();
    } else {
      port.close();
      listener.handleClosed("data channel closed");
    }
  };
  return {
    send(frame) {
      const { buffer } = frame.slice();
      port.postMessage(buffer, [buffer]);
      windowLength += frame.length;
      const isFull = windowLength >= MAX_BUFFERED_LENGTH;
      if (isFull) {
        port.postMessage("full");
      }
      return !isFull;
    },
    close: () => port.close(),
  };
}
