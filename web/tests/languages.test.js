// The pages in each language, and the viewer's audio and subtitle languages.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { extractMessages, listLocales } from "../messages.js";
import { auditPage } from "./support/audit.js";
import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { getText, launchDefaultBrowser } from "./support/default-browser.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { runProgram } from "./support/fixture.js";
import { selectSetting, startWatching, waitForPlayback } from "./support/player.js";

const PHONE = { viewport: { width: 360, height: 640 }, hasTouch: true, isMobile: true };

const catalogs = {};
for (const [language, path] of await listLocales()) {
  catalogs[language] = JSON.parse(await readFile(path, "utf8"));
}

let cluster, films, titleUrl;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  films = [];
  for (const [name, languages] of [
    ["First", ["fr", "de"]],
    ["Second", ["es", "fr-CA"]],
  ]) {
    const options = {
      name,
      chapterDurationS: 6,
      source: "testsrc2=size=320x180:rate=25",
      videoKbitS: 100,
    };
    const subtitles = await Promise.all(
      languages.map((language) => generateSubtitles(cluster.directory, language, language)),
    );
    films.push(
      await cluster.runCommand(
        "upload",
        await generateFilm(cluster.directory, options),
        ...subtitles.flat(),
      ),
    );
  }
  await cluster.runCommand(
    "publish",
    films[0].title_id,
    "--offer=film=free",
    "--offer=subtitles=1",
  );
  titleUrl = new URL(`?title=${films[0].title_id}`, cluster.urls.storefront).href;
});

after(() => cluster?.stop());

test("every language has the same messages, with the same placeholders", async () => {
  const listPlaceholders = (text) =>
    new Set(text.replace(/(select|plural),.*?\}\}/g, "").match(/\{\w+/g));
  const messages = await extractMessages(["shared", "player", "storefront", "tv", "volunteer"]);
  for (const [language, catalog] of Object.entries(catalogs)) {
    assert.deepEqual(
      messages.filter((message) => !(message in catalog)),
      [],
      language,
    );
    assert.deepEqual(Object.keys(catalog), Object.keys(catalogs.de), language);
    for (const [message, translation] of Object.entries(catalog)) {
      assert.deepEqual(listPlaceholders(translation), listPlaceholders(message), translation);
    }
  }
});

test("a missing page is in the browser's language", async () => {
  const context = await launchProfile(cluster, "missing", { locale: "pt-BR" });
  const page = await openPage(context, `${cluster.urls.storefront}films/2027`);
  await page.getByRole("link", { name: catalogs.pt["All films"] }).waitFor();
  await context.close();
});

test("every text in the pages' HTML has a translation", async () => {
  const context = await launchProfile(cluster, "texts", { locale: "de" });
  await context.route("**/messages-de.js", (route) => {
    const body = `window.messages = [];
      export default new Proxy({}, { getOwnPropertyDescriptor: (_, key) => void window.messages.push(key) });`;
    return route.fulfill({ body, contentType: "text/javascript" });
  });
  for (const url of [
    cluster.urls.storefront,
    cluster.getPlayerUrl(films[0].link),
    cluster.urls.volunteer,
    `${cluster.urls.storefront}tv/`,
  ]) {
    const page = await openPage(context, url);
    await page.locator("html[lang=de]").waitFor();
    const messages = await page.evaluate(() => window.messages);
    assert.ok(messages.length > 8);
    assert.deepEqual(
      messages.filter((text) => /[a-z]/.test(text) && !(text in catalogs.de)),
      [],
    );
  }
  await context.close();
});

for (const [locale, languageName] of [
  ["pt-BR", "Francês"],
  ["es-MX", "Francés"],
  ["fr", "Français"],
  ["de-AT", "Französisch"],
]) {
  test(`a viewer rents and watches on a phone in ${locale}`, async () => {
    const catalog = catalogs[locale.slice(0, 2)];
    const context = await launchProfile(cluster, locale, { ...PHONE, locale });
    const page = await openPage(context, titleUrl);
    await page.getByRole("button", { name: `${catalog.Rent} ${catalog["Whole film"]}` }).tap();
    await page.getByRole("link", { name: catalog["Watch now"] }).waitFor();
    await page.getByText(catalog["This translation was written by a language model."]).waitFor();
    await auditPage(page, `${locale}-title`);
    await page.getByRole("link", { name: catalog["Watch now"] }).tap();
    await page.getByRole("button", { name: catalog["Start watching"] }).tap();
    await waitForPlayback(page, 0.1);
    await page.keyboard.press("k");
    await page.getByRole("button", { name: catalog.Settings }).tap();
    await auditPage(page, `${locale}-player`);
    const label = catalog["{label} (locked)"].replace("{label}", languageName);
    await page.getByRole("combobox", { name: catalog.Subtitles }).selectOption({ label });
    await page.getByPlaceholder(catalog["Voucher code"]).fill("WRONG");
    await page.getByRole("button", { name: catalog.Redeem }).tap();
    await page.getByText(catalog["This voucher code is not valid."]).waitFor();
    await auditPage(page, `${locale}-offer`);
    await context.close();
    assert.deepEqual(context.pageErrors, []);
  });
}

test("Firefox volunteers in the first of its languages that the page has", async () => {
  const preferences = { "intl.accept_languages": "ja, de-CH, en" };
  const browser = await launchDefaultBrowser(cluster, "firefox", "firefox", undefined, preferences);
  const page = await browser.newPage();
  await page.setViewport({ width: 360, height: 640 });
  await page.goto(cluster.urls.volunteer);
  await page.waitForSelector("#start", { visible: true });
  await page.locator("#start").click();
  await page.waitForSelector("#figures", { visible: true });
  assert.match(await getText(page, "figures"), /\d \w?B von \d,\d GB gespeichert/);
  await auditPage(page, "de-volunteer");
  await browser.close();
});

test("a page whose translations fail to load works in English", async () => {
  const context = await launchProfile(cluster, "fallback", { locale: "fr" });
  await context.route("**/messages-fr.js", (route) => route.abort());
  await startWatching(context, cluster.getPlayerUrl(films[0].link));
  await context.close();
});

test("the audio and subtitle languages carry over to another film", async () => {
  const context = await launchProfile(cluster, "tracks");
  const first = await startWatching(context, cluster.getPlayerUrl(films[0].link));
  await selectSetting(first, "Audio", { label: "Portuguese" });
  await selectSetting(first, "Subtitles", "subtitle:fr");
  const second = await startWatching(context, cluster.getPlayerUrl(films[1].link));
  const values = ["#audio", "#subtitles"].map((selector) => second.locator(selector).inputValue());
  assert.deepEqual(await Promise.all(values), ["audio:2", "subtitle:fr-CA"]);
  await context.close();
});

test("a carried-over language selects neither a commentary nor an audio description", async () => {
  const context = await launchProfile(cluster, "commentary");
  const first = await startWatching(context, cluster.getPlayerUrl(films[0].link));
  await selectSetting(first, "Audio", { label: "Portuguese" });
  for (const [index, [options, expected]] of [
    ["-disposition:a:1 visual_impaired -metadata:s:a:2 title=Stereo", "Portuguese (Stereo)"],
    ["-disposition:a:1 visual_impaired -metadata:s:a:2 title=Comentários", "English"],
  ].entries()) {
    const path = join(cluster.directory, `streams-${index}.mkv`);
    const streams =
      "-v error -f lavfi -i testsrc2=s=160x90:d=2 -f lavfi -i sine=r=48000:d=2 -map 0 -map 1 " +
      "-map 1 -map 1 -c:a aac -metadata:s:a language=por -metadata:s:a:0 language=eng";
    await runProgram("ffmpeg", [...`${streams} ${options}`.split(" "), path]);
    const { link } = await cluster.runCommand("upload", path);
    const page = await openPage(context, cluster.getPlayerUrl(link));
    await page.getByRole("button", { name: "Start watching" }).waitFor();
    assert.equal(await page.locator("#audio :checked").textContent(), expected);
  }
  await context.close();
});
