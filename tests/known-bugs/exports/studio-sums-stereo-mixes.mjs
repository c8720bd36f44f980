// CHANGELOG, ST3: of a PCM stream with several labeled mixes, the first is saved.
// Studio gets a QuickTime master with three stereo mixes, labeled L R L R L R. With --control, the command line does.
import { execFileSync } from "node:child_process";
import { join } from "node:path";

import { IS_CONTROL, runCheck, support } from "./page_checks.mjs";

function evaluatePython(expression, path) {
  const imports = "import json, pathlib, sys; from channel_layouts import *; path = pathlib.Path(sys.argv[1])";
  const options = { encoding: "utf8", env: { ...process.env, PYTHONPATH: import.meta.dirname } };
  return JSON.parse(execFileSync("python3", ["-B", "-c", `${imports}; print(json.dumps(${expression}, default=str))`, path], options));
}

await runCheck(async (cluster) => {
  const [master, output] = ["master.mov", "saved.mp4"].map((name) => join(cluster.directory, name));
  evaluatePython("create_master(path, 6, [1, 2] * 3)", master);
  const note = IS_CONTROL
    ? (await cluster.runCommand("upload", master)).title_id
    : await support.uploadFilm(await support.openOwnerStudio(cluster, "owner"), master);
  const [title] = (await cluster.runCommand("list")).titles;
  if (title === undefined) {
    return [true, `the master is refused: ${note}`];
  }
  await cluster.runCommand("download", (await cluster.runCommand("grant", title.title_id)).link, "--output", output);
  const routing = evaluatePython("measure_routing(path)", output);
  return [routing.flatMap(Object.keys).join() === "1,2", `the source channels of each saved speaker are ${JSON.stringify(routing)}`];
});
