// A film's page must show the film in a Firefox that blocks cookies. With --control, Firefox accepts them.
import { IS_CONTROL, runCheck, sleep, support, uploadFilm } from "./page_checks.mjs";

await runCheck(async (cluster) => {
  const titleId = await uploadFilm(cluster, "Harbour");
  await cluster.runCommand("publish", titleId, "--offer=film=4");
  const preferences = IS_CONTROL ? {} : { "network.cookie.cookieBehavior": 2 };
  const browser = await support.launchDefaultBrowser(cluster, "viewer", "firefox", undefined, preferences);
  const page = await support.openDefaultPage(browser, `${cluster.urls.storefront}?title=${titleId}`);
  await sleep(5000);
  const text = await page.evaluate(() => document.body.innerText.replace(/\s+/g, " "));
  return [text.includes("Harbour"), `the page shows "${text.slice(0, 200)}"; uncaught errors: ${page.errors.length} ${page.errors[0] ?? ""}`];
});
