// Input that was abandoned in Studio's Edit tab must not replace a later rename from another page unasked.
// With --control, nothing is typed before the tab is left.
import { IS_CONTROL, runCheck, support, uploadFilm } from "./page_checks.mjs";

await runCheck(async (cluster) => {
  const titleId = await uploadFilm(cluster, "Harbour");
  const first = await support.openOwnerStudio(cluster, "owner");
  await first.getByRole("link", { name: /Harbour/ }).click();
  await support.openTab(first, "Edit");
  if (!IS_CONTROL) {
    await support.fillFields(first, { Name: "Abandoned" });
    await first.getByLabel("Remove Audio: Portuguese").check();
  }
  await support.openTab(first, "Overview");
  const second = await support.openPage(first.context(), `${support.getStudioUrl(cluster)}#films/${titleId}/edit`);
  await support.unlockStudio(second);
  await support.fillFields(second, { Name: "Final name" });
  await support.clickButton(second, "Save changes");
  await second.getByText("Changes saved.").waitFor();
  await first.bringToFront();
  await support.openTab(first, "Edit");
  const notices = await first.locator(".notice:visible").allInnerTexts();
  await support.fillFields(first, { "Chapter 1": "Opening" });
  await support.clickButton(first, "Save changes");
  await first.getByText("Changes saved.").waitFor();
  const name = await first.locator("h1").innerText();
  const audioCount = await first.getByLabel(/^Remove Audio/).count();
  const summary = `with the notices ${JSON.stringify(notices)}, a chapter's rename leaves the name "${name}" and ${audioCount} of 2 audio tracks`;
  return [notices.length > 0 || (name === "Final name" && audioCount === 2), summary];
});
