// A mock router with a later wire version.

import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";

/** Makes `config.json` of `context` name only the mock until a page connects to it. It ends with the test `t`. */
export async function routeToNewerRouter(t, context) {
  const router = createServer().listen(0, "127.0.0.1");
  t.after(() => router.close());
  let hasConnection = false;
  router.on("upgrade", (request, socket) => {
    hasConnection = true;
    const key = `${request.headers["sec-websocket-key"]}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`;
    const accept = createHash("sha1").update(key).digest("base64");
    socket.on("error", () => {}).resume();
    socket.write("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n");
    socket.write(`Connection: Upgrade\r\nSec-WebSocket-Accept: ${accept}\r\n\r\n`);
    // A binary WebSocket message with one control frame, whose message has wire version 255.
    socket.end(Buffer.from([0x82, 6, 0x10, 1, 0, 0, 0, 255]));
  });
  await once(router, "listening");
  const json = { router_urls: [`ws://127.0.0.1:${router.address().port}`] };
  await context.route("**/config.json", (route) =>
    hasConnection ? route.fallback() : route.fulfill({ json }),
  );
}
