// Storefront instances behind the packaged nginx site, with a Stripe mock, and the faults that they can have.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdirSync, openSync, readdirSync, rmSync } from "node:fs";
import { connect, createServer } from "node:net";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { DATABASE_URL, startProxy } from "../../../web/benchmarks/instances.js";
import { Cluster } from "../../../web/tests/support/cluster.js";
import { BINARY, runProgram, stopProcess } from "../../../web/tests/support/fixture.js";
import { StripeMock } from "../../../web/tests/support/stripe.js";
import { waitUntil } from "../../../web/tests/support/wait.js";

/** The last instance's clock is this far ahead, which is within the tolerance of signed events. */
const CLOCK_OFFSET = "+200s";
const SOCKET_NAME = ".s.PGSQL.5432";

const controlArguments = process.env.BLINDCAST_TEST_PG_CTL?.split(" ") ?? [];
const runAsPostgres = (...command) => {
  const index = controlArguments.findIndex((text) => text.endsWith("/pg_ctl"));
  const [program, ...rest] = [...controlArguments.slice(0, index), ...command];
  return runProgram(program, rest);
};
const controlPostgres = (...command) =>
  runProgram(controlArguments[0], [...controlArguments.slice(1), ...command]);

/** Forwards an instance's connections to PostgreSQL, except while it is cut. */
class DatabaseLink {
  #sockets = new Set();
  #isCut = false;

  constructor(cluster, directory) {
    mkdirSync(directory);
    const target = join(new URL(DATABASE_URL).searchParams.get("host"), SOCKET_NAME);
    const server = createServer((client) => {
      const upstream = connect(target);
      for (const [source, sink] of [[client, upstream], [upstream, client]]) {
        this.#sockets.add(source);
        source.on("data", (data) => sink.write(data)).on("error", () => undefined);
        source.on("close", () => this.#sockets.delete(source) && sink.destroySoon());
        if (this.#isCut) source.pause();
      }
    }).listen(join(directory, SOCKET_NAME));
    cluster.addCleanup(() => server.close());
    this.url = `postgres:///postgres?host=${directory}&user=blindcast`;
  }

  setCut(isCut) {
    this.#isCut = isCut;
    this.#sockets.forEach((socket) => (isCut ? socket.pause() : socket.resume()));
  }
}

export class Deployment {
  instances = [];

  constructor(cluster) {
    this.cluster = cluster;
    this.backupPath = join(cluster.directory, "backup");
  }

  static startCluster() {
    return Cluster.start({ routerCount: 3, tabCount: 4 });
  }

  async start() {
    const { cluster } = this;
    this.stripe = await StripeMock.start(cluster);
    process.kill(cluster.storefront.pid, "SIGKILL");
    for (let index = 0; index < (DATABASE_URL ? 3 : 1); index++) {
      const server = createServer().listen(0, "127.0.0.1");
      await once(server, "listening");
      const instance = { index, port: server.address().port, directory: join(cluster.directory, `instance-${index}`) };
      server.close();
      instance.link = DATABASE_URL && new DatabaseLink(cluster, `${instance.directory}-socket`);
      this.instances.push(instance);
      await this.startInstance(instance);
    }
    const proxy = await startProxy(cluster, this.instances, { host: "127.0.0.1", hasTls: false, workerCount: 1 });
    this.url = this.stripe.storefrontUrl = process.env.BLINDCAST_STOREFRONT = `http://127.0.0.1:${proxy.port}`;
  }

  #spawnNode([program, ...commandArguments], logPath, environment = {}) {
    const log = openSync(logPath, "a");
    const options = { stdio: ["ignore", log, log], env: { ...process.env, ...environment } };
    const child = spawn(program, commandArguments, options);
    this.cluster.addCleanup(() => stopProcess(child, "SIGKILL"));
    return child;
  }

  async startInstance(instance) {
    const { index, port, directory, link } = instance;
    const wrongClock = index === 2 && {
      LD_PRELOAD: execFileSync("faketime", ["-m", "-f", "+0", "printenv", "LD_PRELOAD"], { encoding: "utf8" }).trim(),
      FAKETIME: CLOCK_OFFSET,
      FAKETIME_DONT_FAKE_MONOTONIC: "1",
    };
    const command = [
      ...[BINARY, "storefront", "--listen", `127.0.0.1:${port}`, "--data-dir", directory],
      ...["--router", this.cluster.routerUrls.join(), "--web-dir", "web/dist/storefront"],
      ...this.stripe.listStorefrontOptions(),
    ];
    const environment = { ...wrongClock, ...(link && { BLINDCAST_DATABASE_URL: link.url }) };
    instance.child = this.#spawnNode(command, `${directory}.log`, environment);
    await waitUntil("the instance has started", () => fetch(`http://127.0.0.1:${port}/healthz`).catch(() => false));
  }

  /** Returns the faults by name. Each takes a random function and its duration, and undoes itself. */
  listFaults() {
    const { instances, cluster } = this;
    const select = (items, random) => items[Math.floor(random() * items.length)];
    const pause = async (pids, durationMs) => {
      pids.forEach((pid) => process.kill(pid, "SIGSTOP"));
      await sleep(durationMs);
      pids.forEach((pid) => process.kill(pid, "SIGCONT"));
    };
    const cut = async (selected, durationMs) => {
      selected.forEach(({ link }) => link.setCut(true));
      await sleep(durationMs);
      selected.forEach(({ link }) => link.setCut(false));
    };
    return {
      "kill an instance": async (random, durationMs) => {
        const instance = select(instances, random);
        await stopProcess(instance.child, "SIGKILL");
        await sleep(durationMs);
        await this.startInstance(instance);
      },
      "pause an instance": (random, durationMs) => pause([select(instances, random).child.pid], durationMs),
      "kill a router": async (random, durationMs) => {
        const router = select(cluster.routers, random);
        process.kill(router.pid, "SIGKILL");
        await sleep(durationMs);
        router.pid = this.#spawnNode(router.command, router.log).pid;
      },
      "pause all routers": (_, durationMs) => pause(cluster.routers.map(({ pid }) => pid), durationMs),
      ...(DATABASE_URL && {
        "cut an instance from PostgreSQL": (random, durationMs) => cut([select(instances, random)], durationMs),
        "cut all instances from PostgreSQL": (_, durationMs) => cut(instances, durationMs),
        "crash PostgreSQL": () => controlPostgres("restart", "--mode=immediate"),
      }),
    };
  }

  #getPostgresDirectory() {
    return controlArguments.find((text) => text.startsWith("--pgdata=")).split("=")[1];
  }

  async saveBackup(kind) {
    if (kind === "failover") {
      const program = controlArguments.find((text) => text.endsWith("/pg_ctl")).replace(/pg_ctl$/, "pg_basebackup");
      const directory = this.#getPostgresDirectory();
      const options = ["--checkpoint=fast", "--no-sync", "--username=blindcast", `--host=${dirname(directory)}`];
      await runAsPostgres(program, ...options, `--pgdata=${directory}.standby`);
    } else {
      const options = ["--data-dir", this.instances[0].directory, "--output", this.backupPath];
      await this.cluster.runCommand("storefront-backup", ...options);
    }
  }

  /** `failover` replaces PostgreSQL's files while the instances run. `new-machine` loses the heartbeat files. */
  async restoreBackup(kind) {
    if (kind === "failover") {
      const directory = this.#getPostgresDirectory();
      await controlPostgres("stop", "--mode=immediate");
      await runAsPostgres("rm", "-r", directory);
      await runAsPostgres("mv", `${directory}.standby`, directory);
      return controlPostgres("start");
    }
    await Promise.all(this.instances.map(({ child }) => stopProcess(child, "SIGKILL")));
    for (const { directory } of this.instances) {
      const names = readdirSync(directory).filter((name) => kind === "new-machine" || name.startsWith("storefront.sqlite"));
      names.forEach((name) => rmSync(join(directory, name), { recursive: true }));
    }
    const { directory } = this.instances[0];
    if (DATABASE_URL) {
      await this.cluster.runCommand("storefront-restore", this.backupPath, "--data-dir", directory);
    } else {
      copyFileSync(this.backupPath, join(directory, "storefront.sqlite"));
    }
    await Promise.all(this.instances.map((instance) => this.startInstance(instance)));
  }
}
