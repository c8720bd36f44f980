// A temporary directory and the processes that use it.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, existsSync, mkdtempSync, openSync, readFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

import { waitUntil } from "./wait.js";

const REPOSITORY = join(import.meta.dirname, "../../..");

export const BINARY = process.env.BLINDCAST_BINARY ?? join(REPOSITORY, "target/release/blindcast");
export const runProgram = promisify(execFile);

export async function stopProcess(child, signal = "SIGTERM") {
  if (child.exitCode === null && child.signalCode === null) {
    child.kill(signal);
    await once(child, "exit");
  }
}

export class Fixture {
  #cleanups = [];

  /** A given `directory` is kept after `stop`. */
  constructor(directory) {
    this.directory = directory ?? mkdtempSync(join(tmpdir(), "blindcast-web-"));
    if (directory === undefined) {
      this.addCleanup(() => rm(this.directory, { recursive: true, maxRetries: 10 }));
    }
  }

  /** Cleanups run in reverse order in `stop`. */
  addCleanup(cleanup) {
    this.#cleanups.unshift(cleanup);
  }

  async stop() {
    for (const cleanup of this.#cleanups.splice(0)) {
      await cleanup();
    }
  }

  spawnCommand(...commandArguments) {
    const log = openSync(join(this.directory, "commands.log"), "a");
    const options = { cwd: REPOSITORY, stdio: ["ignore", log, log] };
    const child = spawn(BINARY, commandArguments.map(String), options);
    closeSync(log);
    this.addCleanup(() => stopProcess(child));
    return child;
  }

  /** Returns the JSON file that `child` writes. Throws the commands' log if `child` exits first. */
  waitForFile(name, child, timeoutMs) {
    const readJson = () => {
      if (child.exitCode !== null) {
        throw new Error(readFileSync(join(this.directory, "commands.log"), "utf8"));
      }
      const path = join(this.directory, name);
      return existsSync(path) && JSON.parse(readFileSync(path, "utf8"));
    };
    return waitUntil(`${name} exists`, readJson, timeoutMs);
  }
}
