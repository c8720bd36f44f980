// The quality, audio and subtitle menus, and the chapter list.

import type { TitleView, TrackView } from "../generated/viewer";
import { createElement, getElement } from "../shared/dom";
import { formatTime } from "../shared/format";
import type { TrackNames } from "./progress";
import type { TrackSelection } from "./stream";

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
  #preferredAudioName?: string;

  constructor(listener: MenuListener) {
    this.#listener = listener;
    this.#quality.onchange = this.#audio.onchange = () => this.#reportTracks();
    this.#subtitles.onchange = () => {
      const track = this.#findTrack(this.#subtitles.value);
      this.#requestedSubtitleName = track?.name;
      this.#selectSubtitleTrack();
      if (track !== undefined && !isUnlocked(track)) {
        listener.handleLockedSubtitle(track);
      }
    };
  }

  getSubtitleTrack(): TrackView | undefined {
    return this.#subtitleTrack;
  }

  getTrackNames(): TrackNames {
    return { audio: this.#audio.value, subtitle: this.#subtitles.value };
  }

  /** Takes effect in the first `setTitle`. */
  preferTracks(names: TrackNames | null): void {
    this.#preferredAudioName = names?.audio;
    this.#requestedSubtitleName = names?.subtitle;
  }

  setTitle(title: TitleView): void {
    this.#tracks = title.tracks;
    this.#fillMenu(this.#quality, "video", "Auto");
    this.#fillMenu(this.#audio, "audio");
    this.#fillMenu(this.#subtitles, "subtitle", "Off");
    this.#selectSubtitleTrack();
    this.#reportTracks();
    this.#chapters.replaceChildren(
      ...title.chapters.map((chapter, index) => {
        const button = createElement(
          "button",
          { type: "button", onclick: () => this.#selectChapter(chapter.start_s) },
          createElement("span", { className: "chapter-number" }, String(index + 1)),
          createElement("span", { className: "chapter-title", dir: "auto" }, chapter.title),
          chapter.is_unlocked
            ? ""
            : createElement("span", { className: "badge warning" }, "Locked"),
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
        track.kind === kind && (isUnlocked(track) || this.#listener.isSubtitleOffered(track)),
    );
    const options = tracks.map((track) => {
      const label = isUnlocked(track) ? track.label : `${track.label} (locked)`;
      return new Option(
        label,
        track.name,
        false,
        track.name === (menu.value || this.#preferredAudioName),
      );
    });
    menu.replaceChildren(
      ...(emptyLabel === undefined ? [] : [new Option(emptyLabel, "")]),
      ...options,
    );
    menu.parentElement?.toggleAttribute("hidden", tracks.length < (kind === "subtitle" ? 1 : 2));
  }
}
