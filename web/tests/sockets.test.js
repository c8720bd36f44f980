// The driver's data channel socket, on a fake channel.

import assert from "node:assert/strict";
import { test } from "node:test";

import { importTypeScript } from "./support/modules.js";

test("a message that precedes the open event is answered once the channel is open", async () => {
  const { wrapChannel } = await importTypeScript("driver/sockets.ts");
  const sent = [];
  const channel = {
    readyState: "connecting",
    bufferedAmount: 0,
    send: (frame) => sent.push(frame),
  };
  const socket = wrapChannel(channel, {
    handleOpened: () => socket.send("hello"),
    handleFrame: (frame) => socket.send(frame.byteLength),
  });
  channel.onmessage({ data: new ArrayBuffer(1) });
  channel.readyState = "open";
  channel.onopen();
  channel.onmessage({ data: new ArrayBuffer(2) });
  assert.deepEqual(sent, ["hello", 1, 2]);
});
