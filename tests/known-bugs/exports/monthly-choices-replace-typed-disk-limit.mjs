// VO2: after the start, a monthly choice keeps a disk limit that the volunteer has typed (volunteer.md).
// The volunteer types a disk limit, starts, chooses a monthly allowance, and then returns to "Unmetered".
// With --control, the typed limits are 0.6 and 3 GB, which no choice fills in.
import { IS_CONTROL, runCheck, sleep, support } from "./page_checks.mjs";

await runCheck(async (cluster) => {
  const results = [];
  for (const [diskGb, choice] of [[IS_CONTROL ? 0.6 : 0.5, "Up to 60 GB"], [IS_CONTROL ? 3 : 2, "Up to 300 GB"]]) {
    const context = await support.launchProfile(cluster, `volunteer-${diskGb}`);
    const page = await support.startVolunteer(context, cluster.urls.volunteer, { "Disk (GB)": diskGb });
    const before = await page.locator("#quota-bytes").textContent();
    for (const label of [choice, "Unmetered"]) {
      await page.getByLabel(label).check();
      await sleep(1000);
    }
    await page.reload();
    await support.waitForState(page, "Volunteering");
    results.push([before, await page.locator("#quota-bytes").textContent()]);
    await context.close();
  }
  const summary = results.map(([before, after]) => `a typed disk limit of ${before} is now ${after}`).join("; ");
  return [results.every(([before, after]) => before === after), summary];
}, 0);
