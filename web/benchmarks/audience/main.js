// Runs a scenario's routers, or one machine's share of its tabs or premiere viewers as Chromium
// pages. docs/contributor/testing.md has the procedure.
//
// It prints one line of JSON per browser. Routers and volunteers run until SIGTERM.

import { createHash } from "node:crypto";
import { once } from "node:events";
import { resolve } from "node:path";
import { parseArgs } from "node:util";

import {
  getText,
  giveConsent,
  hidePage,
  openDefaultPage,
} from "../../tests/support/default-browser.js";
import { Fixture, runProgram } from "../../tests/support/fixture.js";
import { VOLUNTEER_URL } from "../../tests/support/network.js";
import { enableForwarding, launchHome } from "./homes.js";
import { runRouters } from "./routers.js";
import { prepareViewer, runViewer } from "./viewer.js";

const USAGE = `Usage: npm run benchmark:audience -- routers|volunteers|viewers OPTION...
  --scenario FILE
  --ip IP               this machine's address; routers need no further option
  --routers URL,...
  --subnet CIDR         the addresses of all machines; browsers reach no other
  --machine-index N --machine-count N    among the machines of this role
  --link URL            viewers: the title
  --start-at SECONDS    viewers: Unix time from which the scenario's times count`;

const COMMON_OPTIONS = ["scenario", "routers", "ip", "subnet", "machine-index", "machine-count"];
const ROLE_OPTIONS = {
  routers: ["scenario", "ip"],
  volunteers: COMMON_OPTIONS,
  viewers: [...COMMON_OPTIONS, "link", "start-at"],
};

/** Node.js has no TOML parser. */
async function readScenario(path) {
  const script =
    "import json, sys, tomllib; print(json.dumps(tomllib.load(open(sys.argv[1], 'rb'))))";
  return JSON.parse((await runProgram("python3", ["-c", script, path])).stdout);
}

/** Returns a number from 0 to 1 that depends only on `keys`, so every machine draws the same. */
function drawRatio(...keys) {
  return createHash("sha256").update(keys.join()).digest().readUInt32BE() / 2 ** 32;
}

function selectByShare(shares, ratio) {
  let total = 0;
  return (shares.find(([, share]) => (total += share) > ratio) ?? shares.at(-1))[0];
}

/** Returns the plan of each browser of `role` on all machines. */
function planBrowsers(role, { seed, tabs, links, network, loads, catalog }) {
  const listViewers = (load, loadIndex) =>
    load.kind === "premiere" ? Array(load.viewer_count).fill({ load, loadIndex }) : [];
  const members = role === "viewers" ? loads.flatMap(listViewers) : Array(tabs.count).fill({});
  const linkShares = links.map(({ share }, index) => [index, share]);
  return members.map(({ load, loadIndex }, index) => {
    const draw = (name) => drawRatio(seed, role, index, name);
    const linkIndex = selectByShare(linkShares, draw("link"));
    const nat = selectByShare(Object.entries(network.nat), draw("nat"));
    const seekS = load && load.start_s + draw("time") * load.window_s;
    const isSharing = load && draw("sharing") < load.sharing_ratio;
    const link = { loss_ratio: 0, ...links[linkIndex] };
    return { link, linkIndex, nat, load, loadIndex, catalog, seekS, isSharing };
  });
}

function printResult({ linkIndex, nat, loadIndex, seekS, isSharing }, result) {
  const plan = { link: linkIndex, nat, load: loadIndex, at_s: seekS, is_sharing: isSharing };
  console.log(JSON.stringify({ ...plan, ...result }));
}

async function runVolunteers(homes, termination) {
  for (const home of homes) {
    home.page = await openDefaultPage(home.browser, VOLUNTEER_URL);
    await giveConsent(home.page);
    await hidePage(home.page);
  }
  console.error("The volunteers are ready");
  await termination;
  for (const { plan, page } of homes) {
    const ids = ["state", "network", "pack-count", "sent-bytes"];
    const texts = await Promise.all(ids.map(async (id) => [id, await getText(page, id)]));
    printResult(plan, { ...Object.fromEntries(texts), page_errors: page.errors });
  }
}

async function runViewers(homes, fragment, startMs) {
  for (const home of homes) {
    home.page = await prepareViewer(home.browser, fragment, home.plan);
  }
  if (Date.now() > startMs) {
    throw new Error(`the viewers were ready ${Date.now() - startMs} ms after --start-at`);
  }
  console.error(`The viewers are ready ${startMs - Date.now()} ms before --start-at`);
  const runHome = async ({ plan, page }) => {
    const run = runViewer(page, fragment, startMs + 1000 * plan.seekS, plan);
    printResult(plan, await run.catch((error) => ({ error: error.message })));
  };
  await Promise.all(homes.map(runHome));
}

async function runBrowsers(role, scenario, options) {
  const plans = planBrowsers(role, scenario).filter(
    (_, index) => index % Number(options["machine-count"]) === Number(options["machine-index"]),
  );
  const fixture = Object.assign(new Fixture(), { routerUrls: options.routers.split(",") });
  process.setMaxListeners(0);
  try {
    await enableForwarding(fixture, options.subnet);
    const homes = await Promise.all(
      plans.map(async (plan, index) => ({
        plan,
        browser: await launchHome(fixture, index, { ip: options.ip, ...plan }),
      })),
    );
    if (role === "viewers") {
      await runViewers(homes, options.link.split("#")[1], 1000 * Number(options["start-at"]));
    } else {
      // Puppeteer's own handlers would close the browsers before their figures are read.
      await runVolunteers(homes, once(process.removeAllListeners("SIGTERM"), "SIGTERM"));
    }
  } finally {
    await fixture.stop();
  }
}

const {
  values: options,
  positionals: [role],
} = parseArgs({
  options: Object.fromEntries(ROLE_OPTIONS.viewers.map((name) => [name, { type: "string" }])),
  allowPositionals: true,
});
if (!ROLE_OPTIONS[role]?.every((name) => name in options)) {
  console.error(USAGE);
  process.exit(2);
}
const scenario = await readScenario(resolve(process.env.INIT_CWD ?? ".", options.scenario));
await (role === "routers"
  ? runRouters(options.ip, scenario, once(process, "SIGTERM"))
  : runBrowsers(role, scenario, options));
