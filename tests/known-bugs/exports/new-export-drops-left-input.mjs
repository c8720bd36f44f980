// studio.md: input that you leave behind is shown again when you return, unless another value was saved meanwhile.
// A chapter's name and a screener of chapter 2 are left unsubmitted, and another export of the same cut is saved.
// With --control, an edit adds subtitles instead.
import { IS_CONTROL, runCheck, support, uploadFilm } from "./page_checks.mjs";

await runCheck(async (cluster) => {
  const titleId = await uploadFilm(cluster, "Harbour");
  const page = await support.openOwnerStudio(cluster, "owner");
  const listNotices = () => page.locator("#view .notice:visible").allInnerTexts();
  await page.getByRole("link", { name: /Harbour/ }).click();
  await support.openTab(page, "Edit");
  await support.fillFields(page, { "Chapter 1": "Typed" });
  await support.openTab(page, "Screeners");
  await page.getByLabel("Who is it for?").fill("Press");
  await page.getByLabel("Shows").selectOption("2");
  await support.openTab(page, "Overview");
  if (IS_CONTROL) {
    await cluster.runCommand("edit", titleId, ...(await support.generateSubtitles(cluster.directory, "fr", "Text")));
  } else {
    const path = await support.generateFilm(cluster.directory, { name: "Harbour", chapterDurationS: 10, videoKbitS: 120 });
    await cluster.runCommand("upload", path, "--revision-of", titleId);
  }
  await support.openTab(page, "Edit");
  const [chapterName, editNotices] = [await page.getByLabel("Chapter 1").inputValue(), await listNotices()];
  await support.openTab(page, "Screeners");
  const [label, chapter] = [await page.getByLabel("Who is it for?").inputValue(), await page.getByLabel("Shows").inputValue()];
  const screenerNotices = await listNotices();
  const isNameKept = chapterName === "Typed" || editNotices.join().includes("Typed");
  const isChapterKept = chapter === "2" || label === "" || /chapter/i.test(screenerNotices.join());
  const summary =
    `chapter 1 is "${chapterName}" with the notices ${JSON.stringify(editNotices)}; the screener for "${label}" shows ` +
    `${chapter ? `chapter ${chapter}` : "the whole film"} with the notices ${JSON.stringify(screenerNotices)}`;
  return [isNameKept && isChapterKept, summary];
});
