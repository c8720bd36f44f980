// Serves web/dist on port 80 of loopback. Usage: node serve-pages.js ROUTER_URL...

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";

const CONTENT_TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};

createServer(async (request, response) => {
  const { pathname } = new URL(request.url, "http://localhost");
  const path = join(import.meta.dirname, "../../dist", pathname.replace(/\/$/, "/index.html"));
  if (path.endsWith("config.json")) {
    response.end(
      JSON.stringify({ router_urls: process.argv.slice(2), storefront_url: "http://localhost/" }),
    );
    return;
  }
  const body = await readFile(path).catch(() => undefined);
  const headers = { "Content-Type": CONTENT_TYPES[extname(path)] ?? "text/plain" };
  response.writeHead(body === undefined ? 404 : 200, headers).end(body);
}).listen(80, "127.0.0.1", () => console.log("listening"));
