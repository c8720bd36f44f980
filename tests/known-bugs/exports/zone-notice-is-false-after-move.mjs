// ST7: while Studio says that the premiere stays announced in another page's time zone, a publication keeps that zone.
// With --control, the seats change instead of the premiere's time.
import { IS_CONTROL, runCheck, support, uploadFilm } from "./page_checks.mjs";

const YEAR = new Date().getFullYear() + 1;

await runCheck(async (cluster) => {
  const titleId = await uploadFilm(cluster, "Harbour");
  await cluster.runCommand("publish", titleId, "--offer=film=3");
  const page = await support.openOwnerStudio(cluster, "owner");
  await page.getByRole("link", { name: /Harbour/ }).click();
  await support.openTab(page, "Storefront");
  await page.getByLabel("Time zone").selectOption("Europe/Paris");
  await cluster.runCommand("publish", titleId, `--showing=${YEAR}-07-01 20:00`, "--time-zone=Asia/Tokyo");
  await support.openTab(page, "Overview");
  await support.openTab(page, "Storefront");
  await support.fillFields(page, IS_CONTROL ? { Seats: "50" } : { Premiere: `${YEAR}-07-01T14:00` });
  const hasNotice = await page.getByText("the premiere stays announced in Asia/Tokyo").isVisible();
  await support.clickButton(page, "Publish changes");
  await page.getByText("Published.", { exact: true }).waitFor();
  const { showing } = await (await fetch(new URL(`api/titles/${titleId}`, cluster.urls.storefront))).json();
  const summary = `the notice that Asia/Tokyo stays is shown: ${hasNotice}; the premiere is announced in ${showing.time_zone}`;
  return [!hasNotice || showing.time_zone === "Asia/Tokyo", summary];
});
