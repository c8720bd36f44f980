// Runs one check of a page against a one-router cluster. Run it from the checkout's root.
import { spawnSync } from "node:child_process";
import { resolve } from "node:path";

if (!process.env.BLINDCAST_IS_ISOLATED) {
  process.exit(spawnSync("web/tests/isolate", process.argv, { stdio: "inherit" }).status ?? 2);
}

const MODULE_NAMES = ["browser", "cluster", "default-browser", "film", "mail", "player", "storefront", "studio", "volunteer"];
const modules = await Promise.all(MODULE_NAMES.map((name) => import(resolve(`web/tests/support/${name}.js`))));

export const support = Object.assign({}, ...modules);
export const IS_CONTROL = process.argv.includes("--control");
export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

export async function uploadFilm(cluster, name) {
  const path = await support.generateFilm(cluster.directory, { name, chapterDurationS: 10, videoKbitS: 100 });
  return (await cluster.runCommand("upload", path)).title_id;
}

/** `checkPromise` returns whether the promise holds, and a summary. */
export async function runCheck(checkPromise, tabCount = 3) {
  let cluster;
  let [exitCode, message] = [2, ""];
  try {
    cluster = await support.Cluster.start({ routerCount: 1, tabCount });
    const [isHeld, summary] = await checkPromise(cluster);
    [exitCode, message] = isHeld ? [0, `HOLDS: ${summary}`] : [1, `BROKEN: ${summary}`];
  } catch (error) {
    message = `HARNESS FAILED: ${error.stack}`;
  }
  await cluster?.stop();
  console.log(message);
  process.exit(exitCode);
}
