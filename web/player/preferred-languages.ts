// The audio and subtitle languages that the viewer chose last, which other films start with.

import type { TitleView, TrackView } from "../generated/viewer";
import { getPrimarySubtag } from "../shared/language";
import { readItem, writeItem } from "../shared/storage";
import type { TrackNames } from "./progress";

const STORAGE_KEY = "blindcast.player.languages.v1";

/** A commentary or an audio description in the pages' languages. Only its label marks such a track. */
const SUPPLEMENT_LABEL = /[ck]omm?ent|des[ck]ri/i;

type Kind = "audio" | "subtitle";

/** The label tells "English" from "English (Commentary)" and "English (Forced)". */
type Preferences = Partial<Record<Kind, Pick<TrackView, "language" | "label">>>;

function loadPreferences(): Preferences {
  return readItem(STORAGE_KEY) ?? {};
}

/** Without `track`, subtitles are off. */
export function savePreferredLanguage(kind: Kind, track: TrackView | undefined): void {
  const preference = track && { language: track.language, label: track.label };
  writeItem(STORAGE_KEY, { ...loadPreferences(), [kind]: preference });
}

/** Forced subtitles translate only a few lines, and a commentary is not the film's dialogue. */
function isSupplement({ name, label }: TrackView): boolean {
  return name.endsWith(":forced") || SUPPLEMENT_LABEL.test(label);
}

export function findPreferredTracks(title: TitleView): TrackNames {
  const findName = (kind: Kind) => {
    const { language, label } = loadPreferences()[kind] ?? {};
    const candidates = title.tracks.filter(
      (track) =>
        track.kind === kind &&
        track.is_unlocked_by_chapter.includes(true) &&
        language &&
        getPrimarySubtag(track.language ?? "") === getPrimarySubtag(language),
    );
    const complete = candidates.filter((track) => !isSupplement(track));
    const track =
      candidates.find((track) => track.label === label) ??
      complete.find((track) => track.language === language) ??
      complete[0];
    return track?.name ?? "";
  };
  return { audio: findName("audio"), subtitle: findName("subtitle") };
}
