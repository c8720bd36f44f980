// Routers that run from configuration files, for settings that `blindcast cluster` does not have.

import { randomBytes } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import { Cluster } from "./cluster.js";

const FIRST_PORT = 4430;

export class Deployment extends Cluster {
  /** `host` is the routers' public name or address, and `settings` has further TOML lines. */
  async startRouters({ routerCount, host, settings = "" }) {
    const ports = Array.from({ length: routerCount }, (_, index) => FIRST_PORT + index);
    this.routerUrls = ports.map((port) => `ws://${host}:${port}`);
    const urlSetting = `router_urls = ${JSON.stringify(this.routerUrls)}\n`;
    await writeFile(join(this.directory, "client.toml"), urlSetting);
    process.env.BLINDCAST_OPERATOR_FILE = join(this.directory, "operator.toml");
    const secret = randomBytes(32).toString("hex");
    for (const [id, port] of ports.entries()) {
      const path = join(this.directory, `router${id}.toml`);
      await writeFile(
        path,
        `id = ${id}
        data_directory = "router${id}"
        listen_address = "[::]:${port}"
        public_url = "${this.routerUrls[id]}"
        cluster_secret = "${secret}"
        ${urlSetting}${settings}`,
      );
      if (id === 0) {
        await this.runCommand("catalog", "bootstrap", "--config-file", path);
      }
      this.spawnCommand("router", "--config-file", path);
    }
    await this.runCommand("routers", "wait", "--count", routerCount, "--timeout=90s");
    const { public_key: publicKey } = await this.runCommand("keygen");
    await this.runCommand("member", "add", publicKey);
  }
}
