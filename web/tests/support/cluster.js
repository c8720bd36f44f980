// A `blindcast cluster` process, and the commands of its demo owner.

import { rm } from "node:fs/promises";
import { join } from "node:path";

import { BINARY, Fixture, runProgram } from "./fixture.js";
import { waitUntil } from "./wait.js";

export class Cluster extends Fixture {
  /** With `directory`, the cluster in it resumes. */
  static async start({ routerCount = 3, tabCount = 0, extraArguments = [], directory } = {}) {
    const cluster = new Cluster(directory);
    try {
      await cluster.#startNodes(["--routers", routerCount, "--tabs", tabCount, ...extraArguments]);
    } catch (error) {
      await cluster.stop();
      throw error;
    }
    return cluster;
  }

  async #startNodes(options) {
    await rm(join(this.directory, "cluster.json"), { force: true });
    const child = this.spawnCommand("cluster", "--data-dir", this.directory, ...options);
    Object.assign(this, await this.waitForFile("cluster.json", child));
    const response = await fetch(new URL("config.json", this.urls.volunteer));
    this.routerUrls = (await response.json()).router_urls;
  }

  /** Runs a client command and returns its JSON result. */
  async runCommand(...commandArguments) {
    const options = ["--json", "--config", join(this.directory, "client.toml")];
    const { stdout } = await runProgram(BINARY, [...options, ...commandArguments.map(String)], {
      maxBuffer: Infinity,
    });
    return JSON.parse(stdout);
  }

  startNativeTab(name, ...options) {
    const routers = this.routerUrls.flatMap((url) => ["--router", url]);
    return this.spawnCommand(
      "tab",
      "--data-dir",
      join(this.directory, name),
      ...routers,
      ...options,
    );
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
