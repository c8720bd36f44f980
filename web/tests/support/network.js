// Networks inside the namespace that tests/isolate creates.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";

import { CHROMIUM, launchProfile } from "./browser.js";
import { runProgram, stopProcess } from "./fixture.js";

/** The address that tests/isolate assigns, which namespaces created here can reach. */
export const PUBLIC_IP = "10.200.0.2";

/** Where `servePages` serves web/dist. */
export const VOLUNTEER_URL = "http://localhost/volunteer/";
export const PLAYER_URL = "http://localhost/storefront/player/";

/** Runs shell commands in `namespace`, or in this one. Refuses to touch the host's network. */
export function configureNetwork(script, namespace) {
  if (process.env.BLINDCAST_IS_ISOLATED !== "1") {
    throw new Error("this needs its own network namespace: run it through tests/isolate");
  }
  const target = String(namespace ?? process.pid);
  return runProgram("nsenter", ["--net", "--target", target, "sh", "-ec", script]);
}

/** Returns the ID of a process that keeps a new network namespace until `fixture` stops. */
export async function createNamespace(fixture) {
  const script = "ip link set lo up && echo && exec cat";
  const child = spawn("unshare", ["--net", "sh", "-c", script], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  fixture.addCleanup(() => stopProcess(child));
  await once(child.stdout, "data");
  return child.pid;
}

/**
 * Returns the namespaces of an "Open", "Restricted" or "Symmetric" NAT and of the host behind it.
 * Its public side is in the namespace `upstream`, or in this one.
 */
export async function createNat(fixture, index, kind = "Restricted", upstream) {
  const [gateway, host] = [await createNamespace(fixture), await createNamespace(fixture)];
  const [wan, lan] = [`10.210.${index}`, `192.168.${index}`];
  const inboundRule =
    kind === "Open"
      ? `mapping iifname wan meta l4proto udp dnat to ${lan}.2`
      : "transit iifname wan ct state new drop";
  await configureNetwork(
    `
    echo 1 > /proc/sys/net/ipv4/ip_forward
    ip link add nat${index} up type veth peer name wan netns ${gateway}
    ip address add ${wan}.1/24 dev nat${index}`,
    upstream,
  );
  await configureNetwork(
    `echo 1 > /proc/sys/net/ipv4/ip_forward
    ip link add lan up type veth peer name uplink netns ${host}
    ip link set wan up
    ip address add ${wan}.2/24 dev wan
    ip address add ${lan}.1/24 dev lan
    ip route add default via ${wan}.1
    nft 'add table ip home
      add chain ip home outbound { type nat hook postrouting priority srcnat; }
      add rule ip home outbound oifname wan masquerade ${kind === "Symmetric" ? "fully-random" : ""}
      add chain ip home mapping { type nat hook prerouting priority dstnat; }
      add chain ip home inbound { type filter hook input priority filter; policy drop; }
      add chain ip home transit { type filter hook forward priority filter; }
      add rule ip home ${inboundRule}'`,
    gateway,
  );
  await configureNetwork(
    `ip link set uplink up
    ip address add ${lan}.2/24 dev uplink
    ip route add default via ${lan}.1`,
    host,
  );
  return { gateway, host, publicIp: `${wan}.2` };
}

/** Serves the pages on the loopback interface of `namespace`, where they are a secure context. */
export async function servePages(fixture, namespace) {
  const script = join(import.meta.dirname, "serve-pages.js");
  const command = ["--net", "--target", namespace, process.execPath, script, ...fixture.routerUrls];
  const child = spawn("nsenter", command, { stdio: ["ignore", "pipe", "inherit"] });
  fixture.addCleanup(() => stopProcess(child));
  await once(child.stdout, "data");
}

/** Returns a loopback port whose connections are forwarded to the same port in `namespace`. */
export async function forwardPort(fixture, namespace) {
  const server = createServer((socket) => {
    const script = `process.stdin.pipe(net.connect(${socket.localPort}, "127.0.0.1")).pipe(process.stdout)`;
    const child = spawn("nsenter", [
      "--net",
      "--target",
      namespace,
      process.execPath,
      "-e",
      script,
    ]);
    pipeline(child.stdout, socket, child.stdin, () => child.kill());
  }).listen(0, "127.0.0.1");
  fixture.addCleanup(() => server.close());
  await once(server, "listening");
  return server.address().port;
}

export function getNamespaceLaunchOptions(program, namespace) {
  return {
    executablePath: join(import.meta.dirname, "run-in-namespace"),
    env: { ...process.env, NAMESPACE_PID: String(namespace), PROGRAM: program },
  };
}

export function launchInNamespace(fixture, name, namespace) {
  return launchProfile(fixture, name, getNamespaceLaunchOptions(CHROMIUM, namespace));
}
