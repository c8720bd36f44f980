// The quality, audio and subtitle menus, and the chapter list.

import type { TitleView, TrackView } from "../generated/viewer";
import { createElement, getElement } from "../shared/dom";
import { formatTime } from "../shared/format";
import { translateChapterTitle, translateTrackLabel } from "../shared/labels";
import { translate } from "../shared/translate";
import { savePreferredLanguage } from "./preferred-languages";
import type { TrackNames } from "./progress";
import type { TrackSelection } from "./stream";
import { isDecodable } from "./support";

export interface MenuListener {
  handleTracksChanged(tracks: TrackSelection): void;
  handleLockedSubtitle(track: TrackView): void;
  isSubtitleOffered(track: TrackView): boolean;
  handleChapter(startS: number): void;
}

function isUnlocked(track: TrackView): boolean {
  return track.is_unlocked_by_chapter.includes(true);
}

export class Menus {
  readonly #quality = getElement("quality", HTMLSelectElement);
  readonly #audio = getElement("audio", HTMLSelectElement);
  readonly #subtitles = getElement("subtitles", HTMLSelectElement);
  readonly #chapters = getElement("chapters", HTMLOListElement);
  readonly #listener: MenuListener;
  #tracks: TrackView[] = [];
  #subtitleTrack?: TrackView;
  /** A locked track that the viewer chose. It is shown as soon as it is unlocked. */
  #requestedSubtitleName?: string;
  #preferredNames: (string | undefined)[] = [];

  constructor(listener: MenuListener) {
    this.#listener = listener;
    this.#quality.onchange = () => this.#reportTracks();
    this.#audio.onchange = () => {
      savePreferredLanguage("audio", this.#findTrack(this.#audio.value));
      this.#reportTracks();
    };
    this.#attachSubtitleMenu();
  }

  getSubtitleTrack(): TrackView | undefined {
    return this.#subtitleTrack;
  }

  getTrackNames(): TrackNames {
    const subtitle = this.#subtitleTrack?.name ?? "";
    return { video: this.#quality.value, audio: this.#audio.value, subtitle };
  }

  /** Takes effect in the first `setTitle`. */
  preferTracks(names: TrackNames): void {
    this.#preferredNames = [names.video, names.audio];
    this.#requestedSubtitleName = names.subtitle;
  }

  setTitle(title: TitleView): void {
    this.#tracks = title.tracks;
    this.#fillMenu(this.#quality, "video", translate("Auto"));
    this.#fillMenu(this.#audio, "audio");
    this.#fillMenu(this.#subtitles, "subtitle", translate("Off"));
    this.#preferredNames = [];
    this.#selectSubtitleTrack();
    this.#reportTracks();
    this.#chapters.replaceChildren(
      ...title.chapters.map((chapter, index) => {
        const button = createElement(
          "button",
          { type: "button", onclick: () => this.#selectChapter(chapter.start_s) },
          createElement("span", { className: "chapter-number" }, String(index + 1)),
          createElement(
            "span",
            { className: "chapter-title", dir: "auto" },
            translateChapterTitle(chapter.title),
          ),
          chapter.is_unlocked
            ? ""
            : createElement("span", { className: "badge warning" }, translate("Locked")),
          createElement("span", { className: "muted small" }, formatTime(chapter.start_s)),
        );
        return createElement("li", {}, button);
      }),
    );
  }

  markCurrentChapter(chapterIndex: number): void {
    this.#chapters.querySelectorAll("button").forEach((button, index) => {
      button.ariaCurrent = index === chapterIndex ? "true" : null;
    });
  }

  /** Each arrow key changes a closed menu, so a locked track that it reaches waits for Enter. */
  #attachSubtitleMenu(): void {
    const menu = this.#subtitles;
    let isKeyEvent = false;
    const getLockedTrack = () =>
      this.#tracks.find((track) => track.name === menu.value && !isUnlocked(track));
    const applyChoice = () => {
      const lockedTrack = getLockedTrack();
      this.#requestedSubtitleName = menu.value;
      savePreferredLanguage("subtitle", this.#findTrack(menu.value));
      this.#selectSubtitleTrack();
      if (lockedTrack !== undefined) {
        this.#listener.handleLockedSubtitle(lockedTrack);
      }
    };
    const recordKey = ({ key }: KeyboardEvent) => {
      isKeyEvent = key !== "Enter";
      setTimeout(() => (isKeyEvent = false));
    };
    // On a TV, a listener of the document changes the menu before the key reaches it.
    addEventListener("keydown", recordKey, { capture: true });
    menu.onkeydown = (event) => {
      if (event.key === "Enter" && getLockedTrack() !== undefined) {
        event.preventDefault();
        applyChoice();
      }
    };
    menu.onchange = () => {
      if (!isKeyEvent || getLockedTrack() === undefined) {
        applyChoice();
      }
    };
    menu.onblur = () => this.#selectSubtitleTrack();
  }

  #selectChapter(startS: number): void {
    this.#listener.handleChapter(startS);
    getElement("player", HTMLElement).scrollIntoView({ block: "nearest" });
  }

  #findTrack(name: string | undefined): TrackView | undefined {
    return this.#tracks.find((track) => track.name === name);
  }

  #selectSubtitleTrack(): void {
    const requested = this.#findTrack(this.#requestedSubtitleName);
    const isKept = requested !== undefined && !isUnlocked(requested);
    const track = isKept ? this.#findTrack(this.#subtitleTrack?.name) : requested;
    this.#subtitleTrack = track !== undefined && isUnlocked(track) ? track : undefined;
    this.#subtitles.value = this.#subtitleTrack?.name ?? "";
  }

  #reportTracks(): void {
    this.#listener.handleTracksChanged({
      video: this.#findTrack(this.#quality.value)?.index,
      audio: this.#findTrack(this.#audio.value)?.index,
    });
  }

  /** Hides a menu that offers no choice. `emptyLabel` names the option that selects no track. */
  #fillMenu(menu: HTMLSelectElement, kind: TrackView["kind"], emptyLabel?: string): void {
    const tracks = this.#tracks.filter(
      (track) =>
        track.kind === kind &&
        isDecodable(track) &&
        (isUnlocked(track) || this.#listener.isSubtitleOffered(track)),
    );
    const options = tracks.map((track) => {
      const label = translateTrackLabel(track.label);
      return new Option(
        isUnlocked(track) ? label : translate("{label} (locked)", { label }),
        track.name,
        false,
        track.name === menu.value || this.#preferredNames.includes(track.name),
      );
    });
    menu.replaceChildren(
      ...(emptyLabel === undefined ? [] : [new Option(emptyLabel, "")]),
      ...options,
    );
    menu.parentElement?.toggleAttribute("hidden", tracks.length < (kind === "subtitle" ? 1 : 2));
  }
}
