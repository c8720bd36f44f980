// Operates the volunteer page.

import { openPage } from "./browser.js";

export function waitForState(scope, label) {
  return scope.locator("#state").getByText(label, { exact: true }).waitFor();
}

/** Consents with the given limits, by field label. The page gains `tabId`. */
export async function startVolunteer(context, url, limits = {}) {
  const page = await openPage(context, url);
  for (const [label, value] of Object.entries(limits)) {
    await page.getByLabel(label).fill(String(value));
  }
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await waitForState(page, "Volunteering");
  page.tabId = await page.locator("#tab-id").textContent();
  return page;
}

export async function getFigure(page, id) {
  return Number(await page.locator(`#${id}`).textContent());
}

export function listRecordNames(page) {
  return page.evaluate(async () => {
    const root = await navigator.storage.getDirectory();
    const directory = await root.getDirectoryHandle("blindcast");
    return (await Array.fromAsync(directory.keys())).filter((name) => name.endsWith(".pack"));
  });
}

/** Deletes the store's file `name`, or XORs `mask` into the byte at `index`, -1 being the last. */
export function damageFile(page, name, { isDeleted = false, index = 0, mask = 0xff }) {
  return page.evaluate(
    async ([name, isDeleted, index, mask]) => {
      const root = await navigator.storage.getDirectory();
      const directory = await root.getDirectoryHandle("blindcast");
      if (isDeleted) {
        return directory.removeEntry(name);
      }
      const handle = await directory.getFileHandle(name);
      const bytes = new Uint8Array(await (await handle.getFile()).arrayBuffer());
      bytes[(bytes.length + index) % bytes.length] ^= mask;
      const writable = await handle.createWritable();
      await writable.write(bytes);
      await writable.close();
    },
    [name, isDeleted, index, mask],
  );
}

/** Deletes the record of `packId`, or inverts its last byte, or for "prefix" its first. */
export async function damageRecord(page, packId, damage) {
  const name = (await listRecordNames(page)).find((candidate) => candidate.includes(packId));
  await damageFile(page, name, {
    isDeleted: damage === "delete",
    index: damage === "prefix" ? 0 : -1,
  });
}
