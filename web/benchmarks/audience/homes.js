// Browsers behind emulated access links and NATs, which share their machine's address.
//
// Each browser owns a range of the machine's ports, so that peers on other machines can reach it.

import { launchDefaultBrowser } from "../../tests/support/default-browser.js";
import { configureNetwork, servePages } from "../../tests/support/network.js";
import { createShapedNamespace } from "../shaped-link.js";

const FIRST_PORT = 8000;
const PORTS_PER_HOME = 400;
const HOME_SUBNET = "10.220.0.0/16";

/** Forwards the browsers' packets to the addresses in `subnet`, and drops all others. */
export async function enableForwarding(fixture, subnet) {
  await configureNetwork(`echo 1 > /proc/sys/net/ipv4/ip_forward
    nft 'add table ip audience
      add chain ip audience inbound { type nat hook prerouting priority dstnat; }
      add chain ip audience outbound { type nat hook postrouting priority srcnat; }
      add chain ip audience transit { type filter hook forward priority filter; }
      add rule ip audience transit ip saddr ${HOME_SUBNET} ip daddr != { ${subnet}, ${HOME_SUBNET} } drop'`);
  fixture.addCleanup(() => configureNetwork("nft delete table ip audience"));
}

/** `ip` is the machine's address, and `nat` is a key of a scenario's `network.nat`. */
export async function launchHome(fixture, index, { ip, link, nat }) {
  const namespace = await createShapedNamespace(fixture, index, link, ["--unshaped-peers"], ip);
  const [homeIp, firstPort] = [`10.220.${index}.2`, FIRST_PORT + index * PORTS_PER_HOME];
  const lastPort = firstPort + PORTS_PER_HOME - 1;
  const ports = `${firstPort}-${lastPort}`;
  await configureNetwork(
    `nft 'add rule ip audience inbound ip daddr ${ip} udp dport ${ports} dnat to ${homeIp}
      add rule ip audience outbound ip saddr ${homeIp} meta l4proto { tcp, udp } snat to ${ip}:${ports} ${nat === "symmetric" ? "fully-random" : ""}'`,
  );
  // Most computers use CUBIC, whatever the default of this one is.
  await configureNetwork(
    `echo ${firstPort} ${lastPort} > /proc/sys/net/ipv4/ip_local_port_range
    ip route change default dev inner${index} congctl cubic
    nft 'add table ip home
      add chain ip home inbound { type filter hook input priority filter; }
      add rule ip home inbound iifname inner${index} ct state new ${nat === "open" ? "accept" : "drop"}'`,
    namespace,
  );
  await servePages(fixture, namespace);
  return launchDefaultBrowser(fixture, index, "chromium", namespace);
}
