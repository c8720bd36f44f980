// selling.md: `audience` counts the plays of each screener. The members of a jury watch their screeners, close the page
// at the same time and then quit the browser. With --control, the browser stays open.
import { IS_CONTROL, runCheck, sleep, support, uploadFilm } from "./page_checks.mjs";

const JUROR_COUNT = 4;

await runCheck(async (cluster) => {
  const titleId = await uploadFilm(cluster, "Harbour");
  await cluster.runCommand("publish", titleId, "--offer=film=3");
  const context = await support.launchProfile(cluster, "jury");
  const pages = [];
  for (let index = 0; index < JUROR_COUNT; index++) {
    const { link } = await cluster.runCommand("grant", titleId, `--label=Juror ${index}`);
    pages.push(await support.startWatching(context, cluster.getPlayerUrl(link)));
    await support.waitForPlayback(pages.at(-1), 1);
  }
  await Promise.all(pages.map((page) => page.goto("about:blank")));
  await sleep(700);
  await (IS_CONTROL ? undefined : context.close());
  await sleep(8000);
  const { audiences } = await cluster.runCommand("audience", titleId);
  const playCount = audiences.reduce((sum, audience) => sum + audience.play_count, 0);
  return [playCount === JUROR_COUNT, `${playCount} of ${JUROR_COUNT} plays are counted`];
});
