// The member's films, and the area on which a new one is dropped.

import { createElement } from "../../shared/dom";
import { formatBytes } from "../../shared/format";
import { type Content, createBlock, createCard, createFileButton, createText } from "../controls";
import { isOriginalOf, isRawFile } from "../originals";
import type { Transfers } from "../transfers";
import type { ViewContext } from "./context";
import { createStatusBadges, createThumbnail } from "./film-status";
import { createFileList } from "./overview";

export function createLibrary(context: ViewContext): Content[] {
  const { session, transfers, titles } = context;
  const films = titles.filter((title) => !isRawFile(title));
  const cards = films.map((film) =>
    createElement(
      "a",
      { className: "film stack", href: `#films/${film.id}` },
      createThumbnail(session, film),
      createElement("h3", { dir: "auto" }, film.name),
      createStatusBadges(session, film, films.length),
    ),
  );
  const files = titles.filter(
    (title) => isRawFile(title) && !films.some(({ id }) => isOriginalOf(title, id)),
  );
  const storedBytes = titles.reduce((sum, title) => sum + title.stored_bytes, 0);
  return [
    createBlock(
      "row spread",
      createElement("h1", {}, "Your films"),
      createText(`${formatBytes(storedBytes)} stored`),
    ),
    createDropZone(transfers),
    createBlock("films", ...cards),
    files.length > 0 ? createCard("Other files", createFileList(context, files)) : "",
  ];
}

function createDropZone(transfers: Transfers): HTMLElement {
  const keepsOriginal = createElement("input", { id: "keeps-original", type: "checkbox" });
  const uploadFile = (file: File) => transfers.uploadFilm(file, keepsOriginal.checked);
  const zone = createBlock(
    "empty-state drop-zone",
    createElement("h2", {}, "Drop a film here"),
    createText("MP4, MOV, MKV or WebM. You can close this page and resume later."),
    createFileButton("Choose a file", uploadFile, "primary"),
    createElement("label", { className: "small" }, keepsOriginal, " Also keep the original file"),
  );
  zone.ondragover = () => zone.classList.add("is-active");
  zone.ondragleave = () => zone.classList.remove("is-active");
  zone.ondrop = (event) => {
    zone.classList.remove("is-active");
    Array.from(event.dataTransfer?.files ?? []).forEach(uploadFile);
  };
  return zone;
}
