// Whether a film is safe, its original files, and its deletion.

import type { OwnedTitle } from "../../generated/studio";
import { formatBytes } from "../../shared/format";
import {
  confirmAction,
  type Content,
  createBlock,
  createButton,
  createCard,
  createFileButton,
  createStatistics,
  createText,
  saveFile,
} from "../controls";
import { reserveDownloadFile } from "../downloads";
import { isOriginalOf } from "../originals";
import { sendCommand } from "../storefront";
import type { ViewContext } from "./context";
import { describeHealth, type Health, watchHealth } from "./film-status";

const RETENTION_TEXT =
  "If the cooperative has an archive, it can be restored for 30 days, with the command line.";

export function createOverview(context: ViewContext, film: OwnedTitle): Content[] {
  const { session, transfers, titles } = context;
  const renderHealth = (health?: Health) => [
    createText(describeHealth(health).explanation, ""),
    createStatistics({
      "Fewest copies": String(health?.replica_count ?? "–"),
      Volunteers: String(health?.holder_count ?? "–"),
      "Size of one copy": formatBytes(film.stored_bytes),
    }),
  ];
  const addOriginal = (file: File) => transfers.uploadOriginal(file, film.id);
  const sizes = film.tracks.filter(({ kind }) => kind === "video").map(({ label }) => label);
  const main = createBlock(
    "view",
    createCard("Safety", watchHealth(session, film.id, createBlock("stack"), renderHealth)),
    createCard(
      "Original files",
      createText(
        "Keep your master with the film, byte for byte and in any format. Only you can download it.",
      ),
      createFileList(
        context,
        titles.filter((title) => isOriginalOf(title, film.id)),
      ),
      createBlock("row", createFileButton("Add an original", addOriginal)),
    ),
  );
  const side = createBlock(
    "view",
    createCard(
      "Playback",
      createText(`Viewers get the size that fits their connection: ${sizes.join(", ")}.`),
    ),
    createCard(
      "Deletion",
      createText("Ends every link and removes the film from the storefront. Originals are kept."),
      createBlock(
        "row",
        createButton("Delete film", () => deleteFilm(context, film), "danger"),
      ),
    ),
  );
  return [createBlock("columns", main, side)];
}

export function createFileList(
  { session, transfers, refreshView, titles }: ViewContext,
  files: OwnedTitle[],
): HTMLElement {
  const rows = files.map((original) => {
    const { id, name, tracks } = original;
    const length = tracks[0]?.length ?? 0;
    const download = async () => {
      const outputName = await reserveDownloadFile();
      transfers.start(name, async (control) => {
        const task = { kind: "download", titleId: id, outputName } as const;
        const { file } = await session.runTask(task, control);
        if (file) {
          saveFile(file, name);
        }
        return ["Downloaded and verified."];
      });
    };
    const remove = async () => {
      const filmCount = titles.filter((film) => isOriginalOf(original, film.id)).length;
      const warning =
        filmCount > 1 ? `It is removed from all ${filmCount} films that list it. ` : "";
      if (await confirmAction(`Delete ${name}?`, warning + RETENTION_TEXT, "Delete")) {
        const gaps = await session.studio.deleteTitle(id);
        await refreshView(`The file is deleted.${gaps}`);
      }
    };
    return createBlock(
      "",
      createText(name, "grow"),
      createText(formatBytes(length)),
      watchHealth(session, id),
      createButton("Download", download, "compact"),
      createButton("Delete", remove, "danger compact"),
    );
  });
  return createBlock("list", ...rows);
}

async function deleteFilm(
  { session, signal, refreshView }: ViewContext,
  film: OwnedTitle,
): Promise<void> {
  const fetchSummary = () => sendCommand(session, film.id, { kind: "GetSummary" });
  const showing = (await fetchSummary()).listing?.showing;
  const premiereText = showing
    ? `Its premiere cannot take place, and its tickets (${showing.ticket_count}) are lost. `
    : "";
  const consequence = `${premiereText}All of its links stop working for good. ${RETENTION_TEXT}`;
  if (!(await confirmAction(`Delete ${film.name}?`, consequence, "Delete"))) {
    return;
  }
  // A viewer may have paid while the dialog was open.
  const { paid_rental_count: rentalCount } = await fetchSummary();
  if (rentalCount > 0) {
    throw new Error(
      `paid rentals are still running (${rentalCount}): unpublish the film, and wait until they end`,
    );
  }
  const gaps = await session.studio.deleteTitle(film.id);
  await Promise.all(
    (["link", "draft", "thumbnail"] as const).map((kind) =>
      session.records.deleteAll(kind, film.id),
    ),
  );
  if (!signal.aborted) {
    // A hashchange event would load the view again, without the confirmation.
    history.pushState(null, "", "#films");
  }
  await refreshView(`The film is deleted.${gaps}`);
}
