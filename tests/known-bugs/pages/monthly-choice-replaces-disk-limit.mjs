// A running volunteer who changes the monthly traffic must keep the disk limit that they typed.
// With --control, they clear the field "Traffic a day" instead of choosing "Unmetered".
import { IS_CONTROL, runCheck, sleep, support } from "./page_checks.mjs";

await runCheck(async (cluster) => {
  const results = [];
  for (const diskGb of [1, 20]) {
    const context = await support.launchProfile(cluster, `volunteer-${diskGb}`);
    const page = await support.startVolunteer(context, cluster.urls.volunteer, { "Disk (GB)": diskGb, "Traffic a day": 1.8 });
    const before = await page.locator("#quota-bytes").textContent();
    if (IS_CONTROL) {
      await page.getByLabel("Traffic a day").fill("");
      await page.getByLabel("Traffic a day").blur();
    } else {
      await page.getByLabel("Unmetered").check();
    }
    await sleep(2000);
    await page.reload();
    await support.waitForState(page, "Volunteering");
    results.push([before, await page.locator("#quota-bytes").textContent()]);
    await context.close();
  }
  const summary = results.map(([before, after]) => `a disk limit of ${before} is now ${after}`).join("; ");
  return [results.every(([before, after]) => before === after), summary];
}, 0);
