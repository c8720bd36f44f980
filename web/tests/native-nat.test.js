// Native tabs behind one NAT and the `download` command behind another.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { BINARY, runProgram, stopProcess } from "./support/fixture.js";
import { configureNetwork, createNat, PUBLIC_IP } from "./support/network.js";

let cluster, viewerNat, link;

const enterHost = (nat) => ["--net", "--target", String(nat.host), BINARY];

/** Downloads the film behind the viewer's NAT, and returns the file and the bytes that it got by UDP. */
async function downloadFilm() {
  const output = join(cluster.directory, "download.mp4");
  await configureNetwork("nft reset counters", viewerNat.gateway);
  const command = ["--config", join(cluster.directory, "client.toml"), "download", link];
  await runProgram("nsenter", [...enterHost(viewerNat), ...command, "--output", output]);
  const { stdout } = await configureNetwork("nft list counter ip home direct", viewerNat.gateway);
  return { film: await readFile(output), directBytes: Number(stdout.match(/bytes (\d+)/)[1]) };
}

before(async () => {
  cluster = await Cluster.start({ extraArguments: ["--listen-ip", PUBLIC_IP] });
  const tabNat = await createNat(cluster, 1);
  viewerNat = await createNat(cluster, 2);
  await configureNetwork(
    `nft 'add counter ip home direct
      add rule ip home transit ip saddr ${tabNat.publicIp} meta l4proto udp counter name direct'`,
    viewerNat.gateway,
  );
  const routers = cluster.routerUrls.flatMap((url) => ["--router", url]);
  for (const name of ["a", "b", "c"]) {
    const command = ["tab", "--data-dir", join(cluster.directory, name), ...routers];
    const child = spawn("nsenter", [...enterHost(tabNat), ...command], { stdio: "ignore" });
    cluster.addCleanup(() => stopProcess(child));
  }
  await cluster.waitForTabCount(3);
  ({ link } = await cluster.runCommand("upload", await generateFilm(cluster.directory)));
});

after(() => cluster?.stop());

test("native peers behind separate NATs connect directly, and relay if UDP is blocked", async () => {
  const direct = await downloadFilm();
  assert.ok(direct.directBytes > direct.film.length / 2, `${direct.directBytes} direct bytes`);

  const blockUdp = "nft insert rule ip home transit meta l4proto udp drop";
  await configureNetwork(blockUdp, viewerNat.gateway);
  const relayed = await downloadFilm();
  assert.equal(relayed.directBytes, 0);
  assert.ok(relayed.film.equals(direct.film));
});
