// A `blindcast cluster` process, and the commands of its demo owner.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, openSync, readFileSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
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

export class Cluster {
  #cleanups = [];

  static async start({ routerCount = 3, tabCount = 0, extraArguments = [] } = {}) {
    const cluster = new Cluster();
    cluster.directory = await mkdtemp(join(tmpdir(), "blindcast-web-"));
    cluster.addCleanup(() => rm(cluster.directory, { recursive: true, maxRetries: 10 }));
    try {
      await cluster.#startNodes(["--routers", routerCount, "--tabs", tabCount, ...extraArguments]);
    } catch (error) {
      await cluster.stop();
      throw error;
    }
    return cluster;
  }

  async #startNodes(options) {
    const child = this.spawnCommand("cluster", "--data-dir", this.directory, ...options);
    const path = join(this.directory, "cluster.json");
    await waitUntil("the cluster is ready", () => {
      if (child.exitCode !== null) {
        throw new Error(readFileSync(join(this.directory, "commands.log"), "utf8"));
      }
      return existsSync(path);
    });
    Object.assign(this, JSON.parse(readFileSync(path, "utf8")));
    const response = await fetch(new URL("config.json", this.urls.volunteer));
    this.routerUrls = (await response.json()).router_urls;
  }

  /** Cleanups run in reverse order when the cluster stops. */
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
    this.addCleanup(() => stopProcess(child));
    return child;
  }

  /** Runs a client command and returns its JSON result. */
  async runCommand(...commandArguments) {
    const options = ["--json", "--config", join(this.directory, "client.toml")];
    const { stdout } = await runProgram(BINARY, [...options, ...commandArguments.map(String)], {
      maxBuffer: Infinity,
    });
    return JSON.parse(stdout);
  }

  startNativeTab(name) {
    const routers = this.routerUrls.flatMap((url) => ["--router", url]);
    return this.spawnCommand("tab", "--data-dir", join(this.directory, name), ...routers);
  }

  waitForTabCount(expectedCount) {
    return waitUntil(
      `${expectedCount} tabs are online`,
      async () => (await this.runCommand("status")).tab_count === expectedCount,
    );
  }

  /** Returns the title's packs once each has three holders, none of which is in `departedIds`. */
  waitForReplication(titleId, departedIds = []) {
    const isReplicated = ({ holders }) =>
      holders.length >= 3 && !holders.some((id) => departedIds.includes(id));
    return waitUntil("every pack has three live holders", async () => {
      const { packs } = await this.runCommand("status", titleId);
      return packs.every(isReplicated) && packs;
    });
  }

  /** Returns the title's packs once the tab `tabId` is a counted holder of each. */
  waitForHolder(titleId, tabId) {
    return waitUntil(`tab ${tabId} holds every pack`, async () => {
      const { packs } = await this.runCommand("status", titleId);
      return packs.every(({ holders }) => holders.includes(tabId)) && packs;
    });
  }

  getPlayerUrl(link) {
    return new URL(`player/#${link.split("#")[1]}`, this.urls.storefront).href;
  }
}
