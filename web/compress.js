// Writes the Brotli and gzip copies of built files, which the servers send in their stead.

import { readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { brotliCompress, gzip } from "node:zlib";

const COMPRESSORS = { br: promisify(brotliCompress), gz: promisify(gzip) };

export async function compressFiles(directory) {
  const names = (await readdir(directory)).filter((name) => /\.(css|html|js|wasm)$/.test(name));
  const compressFile = (path) =>
    Object.entries(COMPRESSORS).map(async ([extension, compress]) =>
      writeFile(`${path}.${extension}`, await compress(await readFile(path))),
    );
  await Promise.all(names.flatMap((name) => compressFile(join(directory, name))));
}
