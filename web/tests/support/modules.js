// Loads the pages' modules outside a browser.

import { readFile } from "node:fs/promises";

import { transform } from "esbuild";

/** `path` is relative to web/, and names a module that imports only types. */
export async function importTypeScript(path) {
  const source = await readFile(new URL(`../../${path}`, import.meta.url));
  const { code } = await transform(source, { loader: "ts" });
  return import(`data:text/javascript,${encodeURIComponent(code)}`);
}
