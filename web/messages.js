// Finds the pages' messages, and compiles catalogs of ICU MessageFormat to JavaScript.

import { readdir, readFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { fileURLToPath } from "node:url";

import MessageFormat from "@messageformat/core";
import compileModule from "@messageformat/core/compile-module.js";

const WEB_DIRECTORY = fileURLToPath(new URL(".", import.meta.url));
const LOCALE_DIRECTORY = join(WEB_DIRECTORY, "locales");

/** Returns the path of each translation by its language. */
export async function listLocales() {
  const names = await readdir(LOCALE_DIRECTORY);
  return new Map(names.map((name) => [basename(name, ".json"), join(LOCALE_DIRECTORY, name)]));
}

/** Returns the string literals that the code in `directories` passes to `translate`. */
export async function extractMessages(directories) {
  const messages = new Set();
  for (const directory of directories.map((name) => join(WEB_DIRECTORY, name))) {
    for (const name of (await readdir(directory)).filter((name) => name.endsWith(".ts"))) {
      const source = await readFile(join(directory, name), "utf8");
      for (const [, literal] of source.matchAll(/\btranslate\(\s*("(?:[^"\\]|\\.)*")/g)) {
        messages.add(JSON.parse(literal));
      }
    }
  }
  return [...messages];
}

function compileCatalog(language, catalog) {
  const contents = compileModule(new MessageFormat(language), catalog);
  return { contents, resolveDir: WEB_DIRECTORY };
}

/** An esbuild plugin for the files in `locales`, and for the English messages of `page`. */
export function createMessagePlugin(page) {
  const compileEnglish = async () => {
    const messages = (await extractMessages(["shared", page])).filter((text) => text.includes("{"));
    return compileCatalog("en", Object.fromEntries(messages.map((text) => [text, text])));
  };
  return {
    name: "messages",
    setup(build) {
      build.onResolve({ filter: /^english-messages$/ }, ({ path }) => ({
        path,
        namespace: "english",
      }));
      build.onLoad({ filter: /./, namespace: "english" }, compileEnglish);
      build.onLoad({ filter: /[\\/]locales[\\/]\w+\.json$/ }, async ({ path }) =>
        compileCatalog(basename(path, ".json"), JSON.parse(await readFile(path, "utf8"))),
      );
    },
  };
}
