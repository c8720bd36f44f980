// Bundles the pages into dist/. Usage: node build.js [PAGE]...
// Most pages import generated/, which `cargo xtask build-web` writes first.

import { createHash } from "node:crypto";
import { mkdir, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join, parse } from "node:path";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";

import { compressFiles } from "./compress.js";
import { createMessagePlugin, listLocales } from "./messages.js";

/** Debian 12 has Node.js 18, which lacks `import.meta.dirname`. */
const WEB_DIRECTORY = fileURLToPath(new URL(".", import.meta.url));

/** Output directory by page. The player is served from the storefront's origin. */
const OUTPUT_DIRECTORIES = {
  volunteer: "dist/volunteer",
  storefront: "dist/storefront",
  player: "dist/storefront/player",
  tv: "dist/storefront/tv",
  dashboard: "dist/dashboard",
  studio: "dist/studio",
};
const ENTRY_NAMES = ["main.ts", "worker.ts", "writer.ts", "embed.ts", "inline.ts", "style.css"];
const TRANSLATED_PAGES = ["volunteer", "storefront", "player", "tv"];
const INLINE_MARKER = "<!-- inline scripts -->";

/** Puts worker.js into `html` as data and inline.js as a script, which the page's policy allows. */
async function insertScripts(html, directory) {
  const [worker, script] = await Promise.all(
    ["worker.js", "inline.js"].map((name) => readFile(join(directory, name), "utf8")),
  );
  if (/<!--|<\/script/i.test(worker + script)) {
    throw new Error(`a script in ${directory} contains markup that would end its element`);
  }
  await rm(join(directory, "inline.js"));
  const hash = createHash("sha256").update(script).digest("base64");
  const elements = `<script id="worker-script" type="text/plain">${worker}</script><script type="module" async>${script}</script>`;
  return html
    .replace("script-src", `script-src 'sha256-${hash}'`)
    .replace(INLINE_MARKER, () => elements);
}

async function buildPage(page) {
  const outputDirectory = OUTPUT_DIRECTORIES[page];
  if (outputDirectory === undefined) {
    throw new Error(`unknown page ${page}: expected one of ${Object.keys(OUTPUT_DIRECTORIES)}`);
  }
  const fileNames = await readdir(page);
  await mkdir(outputDirectory, { recursive: true });
  const locales = TRANSLATED_PAGES.includes(page) ? await listLocales() : [];
  await build({
    entryPoints: [
      ...fileNames
        .filter((name) => ENTRY_NAMES.includes(name))
        .map((name) => ({ in: join(page, name), out: parse(name).name })),
      ...[...locales].map(([language, path]) => ({ in: path, out: `messages-${language}` })),
    ],
    plugins: [createMessagePlugin(page)],
    charset: "utf8",
    absWorkingDir: WEB_DIRECTORY,
    outdir: outputDirectory,
    assetNames: "[name]",
    loader: { ".svg": "file", ".wasm": "file" },
    bundle: true,
    minify: true,
    format: "esm",
    target: "es2022",
    logLevel: "warning",
  });
  for (const name of fileNames.filter((name) => name.endsWith(".html"))) {
    const html = await readFile(join(page, name), "utf8");
    await writeFile(
      join(outputDirectory, name),
      html.includes(INLINE_MARKER) ? await insertScripts(html, outputDirectory) : html,
    );
  }
  await compressFiles(outputDirectory);
}

process.chdir(WEB_DIRECTORY);
let pages = process.argv.slice(2);
if (pages.length === 0) {
  await rm("dist", { recursive: true, force: true });
  pages = (await readdir(".")).filter((name) => name in OUTPUT_DIRECTORIES);
}
await Promise.all(pages.map(buildPage));
