// passes.md: "Leave out" in Studio proposes the pass again without one film. Two films of a pass have been unpublished,
// which keeps it from sale, and the proposer tries to leave out each. With --control, only one has been unpublished.
import { IS_CONTROL, runCheck, sleep, support, uploadFilm } from "./page_checks.mjs";

await runCheck(async (cluster) => {
  const ids = {};
  for (const name of ["Harbour", "Dunes", "Ferry"]) {
    ids[name] = await uploadFilm(cluster, name);
    await cluster.runCommand("publish", ids[name], "--offer=film=3", "--collections=Winter");
  }
  const formatDay = (offset) => new Date(Date.now() + offset * 86_400_000).toISOString().slice(0, 10);
  await cluster.runCommand("pass", "propose", ids.Harbour, "--collection=Winter", "--price=9", `--dates=${formatDay(0)}..${formatDay(7)}`);
  const names = IS_CONTROL ? ["Dunes"] : ["Dunes", "Ferry"];
  for (const name of names) {
    await cluster.runCommand("unpublish", ids[name]);
  }
  const studio = await support.openOwnerStudio(cluster, "owner");
  await studio.goto(`${studio.url().split("#")[0]}#films/${ids.Harbour}/passes`);
  for (const name of names) {
    await studio.getByRole("row", { name }).getByRole("button", { name: "Leave out" }).first().click();
    await studio.getByRole("dialog").getByRole("button", { name: "Propose" }).click();
    await sleep(2000);
    if ((await cluster.runCommand("pass", "list", ids.Harbour)).passes.length > 1) {
      return [true, "the pass is proposed again"];
    }
  }
  return [false, `neither can be left out: ${await studio.getByText("is not published in").allInnerTexts()}`];
});
