// Operates the Studio page.

import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { launchProfile, openPage } from "./browser.js";

export const PASSPHRASE = "winter harbour lantern";

export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

export async function fillFields(scope, valuesByLabel) {
  for (const [label, value] of Object.entries(valuesByLabel)) {
    await scope.getByLabel(label, { exact: true }).fill(value);
  }
}

export async function chooseFile(page, buttonName, path) {
  const [chooser] = await Promise.all([
    page.waitForEvent("filechooser"),
    clickButton(page, buttonName),
  ]);
  await chooser.setFiles(path);
}

export async function saveDownload(page, buttonName, path) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    clickButton(page, buttonName),
  ]);
  await download.saveAs(path);
  return path;
}

export function getStudioUrl(cluster) {
  return new URL("/", cluster.urls.studio).href;
}

export async function createInvitation(cluster, name) {
  const options = ["--name", name, "--studio-url", getStudioUrl(cluster)];
  return (await cluster.runCommand("member", "invite", ...options)).link;
}

export async function submitNewPassphrase(page, buttonName, passphrase = PASSPHRASE) {
  await fillFields(page, { "New passphrase": passphrase, "Repeat it": passphrase });
  await clickButton(page, buttonName);
}

/** Restores the key of the cluster's command line. */
export async function restoreOwnerKey(cluster, page) {
  const config = await readFile(join(cluster.directory, "client.toml"), "utf8");
  await fillFields(page, { "Recovery code": /root_secret = "(.*)"/.exec(config)[1] });
  await submitNewPassphrase(page, "Restore");
  await page.getByText("Drop a film here").waitFor();
}

export async function openOwnerStudio(cluster, profileName) {
  const page = await openPage(await launchProfile(cluster, profileName), getStudioUrl(cluster));
  await restoreOwnerKey(cluster, page);
  return page;
}

export async function unlockStudio(page, passphrase = PASSPHRASE) {
  await fillFields(page, { Passphrase: passphrase });
  await clickButton(page, "Unlock");
}

/** Waits for the end of the only transfer, dismisses it, and returns its text. */
export async function finishTransfer(page) {
  await page
    .getByRole("button", { name: "Dismiss" })
    .waitFor()
    .catch(async (cause) => {
      throw new Error(
        `the transfer has not ended: ${await page.getByRole("article").innerText()}`,
        { cause },
      );
    });
  const text = await page.getByRole("article").innerText();
  await clickButton(page, "Dismiss");
  return text;
}

export async function uploadFilm(page, path) {
  await chooseFile(page, "Choose a file", path);
  return finishTransfer(page);
}

export async function openTab(page, name) {
  await page.getByRole("navigation", { name: "Film" }).getByRole("link", { name }).click();
  await page.locator(".tabs [aria-current]", { hasText: name }).waitFor();
}
