// A draft must not replace a later publication unasked. The draft has only a window's end, in Paris time. A premiere is
// then published for Tokyo from the command line. With --control, the draft leaves the time zone as it is.
import { IS_CONTROL, runCheck, support, uploadFilm } from "./page_checks.mjs";

const YEAR = new Date().getFullYear() + 1;

await runCheck(async (cluster) => {
  const titleId = await uploadFilm(cluster, "Harbour");
  await cluster.runCommand("publish", titleId, "--offer=film=4");
  const page = await support.openOwnerStudio(cluster, "owner");
  await page.getByRole("link", { name: /Harbour/ }).click();
  await support.openTab(page, "Storefront");
  if (!IS_CONTROL) {
    await page.locator("[name=time_zone]").selectOption("Europe/Paris");
  }
  await support.fillFields(page, { "On sale until": `${YEAR}-08-01T20:00` });
  await support.openTab(page, "Overview");
  await cluster.runCommand("publish", titleId, `--showing=${YEAR}-07-01 20:00`, "--time-zone=Asia/Tokyo");
  await support.openTab(page, "Storefront");
  const conflictCount = await page.getByRole("button", { name: "Use my value" }).count();
  await support.clickButton(page, "Publish changes");
  await page.getByRole("status").getByText("Published.").waitFor();
  const { showing } = await (await fetch(new URL(`api/titles/${titleId}`, cluster.urls.storefront))).json();
  return [showing.time_zone === "Asia/Tokyo", `after ${conflictCount} conflict notices, the premiere is announced in ${showing.time_zone}`];
});
