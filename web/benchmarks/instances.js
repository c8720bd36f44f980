// Storefront instances on the PostgreSQL of `scripts/with-postgres`, behind the packaged nginx site.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";

import { runProgram, stopProcess } from "../tests/support/fixture.js";
import { waitUntil } from "../tests/support/wait.js";

export const WEBHOOK_KEY = Buffer.alloc(32, 9).toString("base64");
export const DATABASE_URL = process.env.BLINDCAST_TEST_DATABASE_URL;

// Every storefront that this process starts, the cluster's included, uses that database.
if (DATABASE_URL !== undefined) {
  process.env.BLINDCAST_DATABASE_URL = DATABASE_URL;
}

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  server.close();
  return port;
}

/** Replaces the cluster's storefront by `count` instances, of which the first takes its port. */
export async function startInstances(cluster, count) {
  process.kill(cluster.storefront.pid, "SIGKILL");
  const instances = [];
  for (let index = 0; index < count; index++) {
    const port = index === 0 ? new URL(cluster.urls.storefront).port : await findFreePort();
    const isRunning = () => fetch(`http://127.0.0.1:${port}/healthz`).catch(() => false);
    await waitUntil("the port is free", async () => !(await isRunning()));
    const child = cluster.spawnCommand(
      ...["storefront", "--listen", `127.0.0.1:${port}`, "--router", cluster.routerUrls.join()],
      ...[
        "--data-dir",
        index === 0 ? cluster.storefront.data_dir : join(cluster.directory, `instance-${index}`),
      ],
      ...[
        "--web-dir",
        join(process.env.BLINDCAST_WEB_DIR ?? "web/dist", "storefront"),
        "--checkout-url",
        "https://payment.invalid/",
      ],
      ...["--webhook-secret", `whsec_${WEBHOOK_KEY}`],
    );
    await waitUntil("the instance has started", isRunning);
    instances.push({ port, child });
  }
  return instances;
}

/** Returns the proxy's process, its port and its certificate's path. */
export async function startProxy(cluster, instances, { host, hasTls, workerCount }) {
  const [certificatePath, keyPath, configPath] = ["fullchain.pem", "privkey.pem", "nginx.conf"].map(
    (name) => join(cluster.directory, name),
  );
  await runProgram("openssl", [
    ...["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"],
    ...["-subj", "/CN=films", "-addext", `subjectAltName=IP:${host}`],
    ...["-addext", "basicConstraints=CA:FALSE", "-keyout", keyPath, "-out", certificatePath],
  ]);
  const port = await findFreePort();
  const packaged = await readFile(join(import.meta.dirname, "../../packaging/nginx.conf"), "utf8");
  const site = packaged
    .split("# Whoever can change Studio")[0]
    .replaceAll(/\/etc\/letsencrypt\/live\/[^/]+/g, cluster.directory)
    .replace("/var/cache/", `${cluster.directory}/`)
    .replace(/listen \[::\].*/, "")
    .replace(/listen 443( ssl http2)/, `listen ${host}:${port}${hasTls ? "$1" : ""}`)
    .replace(/server 127.0.0.1:8090.*/g, (line) =>
      instances.map(({ port }) => line.replace("8090", port)).join("\n"),
    );
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path temporary;`,
  );
  await writeFile(
    configPath,
    `daemon off; user root; pid nginx.pid; worker_processes ${workerCount}; worker_rlimit_nofile 131072;
    events { worker_connections 65536; } http { access_log access.log; ${paths.join(" ")}\n${site}}`,
  );
  const child = spawn("nginx", ["-p", cluster.directory, "-c", configPath, "-e", "error.log"], {
    stdio: "inherit",
  });
  cluster.addCleanup(() => stopProcess(child));
  await waitUntil("nginx has started", () =>
    readFile(join(cluster.directory, "nginx.pid")).catch(() => false),
  );
  return { child, port, certificatePath };
}

/** Publishes `titleId` with a showing at the Unix time `startS`. */
export function scheduleShowing(cluster, titleId, startS, ...options) {
  const time = new Date(1000 * startS).toISOString();
  return cluster.runCommand(
    "publish",
    titleId,
    "--showing",
    time,
    "--time-zone",
    "UTC",
    ...options,
  );
}
