// A film's name, chapter names and tracks. An edit needs no video file.

import type { OwnedTitle, TitleEdit } from "../../generated/studio";
import { createElement } from "../../shared/dom";
import { formatTime } from "../../shared/format";
import {
  type Content,
  createBlock,
  createCard,
  createField,
  createForm,
  createSelect,
  createText,
} from "../controls";
import type { TrackFile } from "../media/package";
import type { Progress } from "../progress";
import { EDIT_REACH_TEXT } from "../transfers";
import { listUnsavedControls } from "../unsaved-input";
import type { ViewContext } from "./context";

const TEXT_ENCODINGS = {
  "UTF-8": "Unicode",
  "windows-1252": "Western European",
  "windows-1250": "Central European",
  "windows-1251": "Cyrillic",
  "windows-1253": "Greek",
  "windows-1254": "Turkish",
  "windows-1255": "Hebrew",
  "windows-1256": "Arabic",
  gbk: "Simplified Chinese",
  big5: "Traditional Chinese",
  shift_jis: "Japanese",
  "euc-kr": "Korean",
};

type SaveEdit = (
  change: TitleEdit | TrackFile,
  showStatus: (text: string) => void,
  form: HTMLFormElement,
) => Promise<void>;

export function createEditor(context: ViewContext, film: OwnedTitle): Content[] {
  const { session, transfers, signal, refreshView } = context;
  const saveEdit: SaveEdit = async (change, showStatus, form) => {
    const reportProgress = ({ stage, ratio }: Progress) =>
      showStatus(`${stage} · ${Math.floor(100 * ratio)}%`);
    // The reload after one edit would hide the result of a concurrent one.
    const setBusy = (isBusy: boolean) =>
      editor.querySelectorAll("button").forEach((button) => (button.disabled = isBusy));
    const saveNames = async (edit: TitleEdit) => {
      const task = { kind: "edit", titleId: film.id, edit } as const;
      return [...(await session.runTask(task, { reportProgress })).notes, EDIT_REACH_TEXT];
    };
    const addTrack = (track: TrackFile) => {
      // Under another view the track has a card, so it is no longer this form's input.
      const resetForm = () => form.reset();
      signal.addEventListener("abort", resetForm);
      return transfers
        .addTrack(film, track, signal, reportProgress)
        .finally(() => signal.removeEventListener("abort", resetForm));
    };
    const isTrack = "file" in change;
    setBusy(true);
    const notes = await (isTrack ? addTrack(change) : saveNames(change)).finally(() =>
      setBusy(false),
    );
    if (notes === undefined) {
      return;
    }
    form.reset();
    const confirmation =
      isTrack && listUnsavedControls(editor).length > 0
        ? "The track is added. Your other changes are not saved yet: press Save changes."
        : "Changes saved.";
    await refreshView([confirmation, ...notes].join(" "));
  };
  const editor = createBlock(
    "columns",
    createNameEditor(film, saveEdit),
    createTrackAdder(saveEdit),
  );
  return [editor];
}

function createTextInput(
  id: string,
  defaultValue: string,
  ariaLabel: string | null = null,
): HTMLInputElement {
  return createElement("input", {
    id,
    className: "grow",
    defaultValue,
    ariaLabel,
    required: true,
    pattern: ".*\\S.*",
    dir: "auto",
  });
}

function listChanges<Key>(inputs: Iterable<[Key, HTMLInputElement]>): [Key, string][] {
  return Array.from(inputs)
    .filter(([, input]) => input.value !== input.defaultValue)
    .map(([key, input]) => [key, input.value.trim()]);
}

function createNameEditor(film: OwnedTitle, saveEdit: SaveEdit): HTMLElement {
  const name = createTextInput("film-name", film.name);
  const chapterInputs: HTMLInputElement[] = [];
  const chapterRows = film.chapters.map((chapter, index) => {
    const id = `chapter-${index}-${film.export_id.join()}`;
    const input = (chapterInputs[index] = createTextInput(
      id,
      chapter.title,
      `Chapter ${index + 1}`,
    ));
    return createBlock("", createText(formatTime(chapter.start_s), "prefix"), input);
  });
  const tracks = film.tracks
    .filter(({ kind }) => kind !== "video")
    .map((track) => {
      const kind = track.kind === "audio" ? "Audio" : "Subtitles";
      const id = `${track.name}-${film.export_id.join()}`;
      const input = createTextInput(`label-${id}`, track.label, `${kind}: ${track.label}`);
      const removal = createElement("input", {
        id: `removal-${id}`,
        type: "checkbox",
        ariaLabel: `Remove ${kind}: ${track.label}`,
      });
      const row = createBlock(
        "",
        createText(kind, "prefix"),
        input,
        createElement("label", { className: "small" }, removal, " Remove"),
      );
      return { name: track.name, input, removal, row };
    });
  const submit = (showStatus: (text: string) => void, form: HTMLFormElement) => {
    const changes = {
      chapter_titles: listChanges(chapterInputs.entries()),
      track_labels: listChanges(tracks.map((track) => [track.name, track.input])),
      removed_tracks: tracks.filter(({ removal }) => removal.checked).map((track) => track.name),
    };
    const newName = listChanges([["name", name]])[0]?.[1];
    const isChanged =
      newName !== undefined || Object.values(changes).some((list) => list.length > 0);
    return isChanged
      ? saveEdit({ ...changes, name: newName, export_id: film.export_id }, showStatus, form)
      : "Nothing has changed.";
  };
  const form = createForm(
    "Save changes",
    submit,
    createField("Name", name),
    createText("Chapters", "eyebrow"),
    createBlock("list", ...chapterRows),
    createText("Audio and subtitles", "eyebrow"),
    createBlock("list", ...tracks.map(({ row }) => row)),
  );
  return createCard("Names and tracks", form);
}

function createTrackAdder(saveEdit: SaveEdit): HTMLElement {
  const kind = createSelect([
    ["subtitle", "Subtitles"],
    ["audio", "Audio"],
  ]);
  const language = createElement("input", { required: true, spellcheck: false });
  const input = createElement("input", { type: "file", required: true });
  const encoding = createSelect(Object.entries(TEXT_ENCODINGS));
  const encodingField = createField("Text encoding", encoding);
  kind.onchange = () => void (encodingField.hidden = kind.value === "audio");
  [kind.id, language.id, input.id, encoding.id] = [
    "track-kind",
    "track-language",
    "track-file",
    "track-encoding",
  ];
  const submit = (showStatus: (text: string) => void, form: HTMLFormElement) => {
    const file = input.files?.[0];
    const track = {
      kind: kind.value as TrackFile["kind"],
      language: language.value.trim(),
      encoding: encoding.value,
    };
    return file && saveEdit({ ...track, file }, showStatus, form);
  };
  const form = createForm(
    "Add track",
    submit,
    createField("Kind", kind),
    createField(
      "Language",
      language,
      "A code such as en, fr or pt-BR. It replaces the track that you added with the same code.",
    ),
    createField(
      "File",
      input,
      "SRT, WebVTT or ASS. For audio: WAV, FLAC, MP3 or AAC that starts with the film.",
    ),
    encodingField,
  );
  return createCard("Add a track", form);
}
