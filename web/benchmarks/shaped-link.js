// A network namespace behind the `tun_link` example, which emulates an access link.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { dirname, join } from "node:path";

import { BINARY, stopProcess } from "../tests/support/fixture.js";
import { configureNetwork, createNamespace, PUBLIC_IP } from "../tests/support/network.js";

const SHAPER_BINARY = join(dirname(BINARY), "examples/tun_link");

export async function createShapedNamespace(
  fixture,
  index,
  link,
  flags = [],
  sourceIp = PUBLIC_IP,
) {
  const namespace = await createNamespace(fixture);
  const shape = [link.uplink_mbit_s, link.downlink_mbit_s, link.rtt_ms, link.loss_ratio];
  const shaper = spawn(
    SHAPER_BINARY,
    [`inner${index}`, `outer${index}`, ...shape.map(String), ...flags],
    {
      stdio: ["pipe", "pipe", "inherit"],
    },
  );
  fixture.addCleanup(() => stopProcess(shaper));
  await once(shaper.stdout, "data");
  // Nodes must reply from the address that they announce, or Chromium repeats its first check.
  await configureNetwork(`
    ip link set inner${index} netns ${namespace}
    ip link set outer${index} up
    ip route add 10.220.${index}.0/24 dev outer${index} src ${sourceIp}`);
  await configureNetwork(
    `ip link set inner${index} up
    ip address add 10.220.${index}.2/24 dev inner${index}
    ip route add default dev inner${index}`,
    namespace,
  );
  shaper.stdin.write("\n");
  return namespace;
}
