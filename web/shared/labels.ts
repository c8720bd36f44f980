// Translates the English labels that an upload or the storefront has generated. An owner's own
// text stays as it is.

import { getLanguage, translate } from "./translate";

const LETTERS = "abcdefghijklmnopqrstuvwxyz".split("");

/** The titles of streams that have only a flag, and the labels of those without a language. */
const GENERATED_TITLES =
  /^(?:Audio|Subtitles)(?=$| \d+$)|(?<=^|\()(?:Forced|Hearing impaired|Audio description)(?=$|\))/;

let languageNames: Map<string, string> | undefined;

/** Returns the page's name of each language with a two-letter code, by its English name. */
function mapLanguageNames(): Map<string, string> {
  const [english, local] = ["en", getLanguage()].map(
    (language) => new Intl.DisplayNames(language, { type: "language", fallback: "none" }),
  );
  const codes = LETTERS.flatMap((first) => LETTERS.map((second) => first + second));
  return new Map(
    codes.flatMap((code) => {
      const [key, name] = [english?.of(code), local?.of(code)];
      return key && name ? [[key, name.charAt(0).toUpperCase() + name.slice(1)]] : [];
    }),
  );
}

/** Translates a label such as "French", "French 2" or "French (Forced)". */
export function translateTrackLabel(label: string): string {
  if (getLanguage() === "en") {
    return label;
  }
  const names = (languageNames ??= mapLanguageNames());
  return label
    .replace(/^.+?(?=$| \(| \d+$)/, (name) => names.get(name) ?? name)
    .replace(GENERATED_TITLES, (title) => translate(title));
}

export function translateChapterTitle(title: string): string {
  const [, kind, number = ""] = /^(Chapter|Part) (\d+)$/.exec(title) ?? [];
  if (kind === undefined) {
    return title;
  }
  return kind === "Part"
    ? translate("Part {number}", { number })
    : translate("Chapter {number}", { number });
}

/** Translates "Whole film", "2. Part 2" or "French subtitles". */
export function translateOfferLabel(label: string): string {
  const [, prefix, title] = /^(\d+\. )(.*)$/s.exec(label) ?? [];
  const [, track] = /^(.*) subtitles$/s.exec(label) ?? [];
  if (prefix !== undefined && title !== undefined) {
    return prefix + translateChapterTitle(title);
  }
  if (track !== undefined) {
    return translate("{label} subtitles", { label: translateTrackLabel(track) });
  }
  if (label.startsWith("Subtitles")) {
    return translateTrackLabel(label);
  }
  return label === "Whole film" ? translate("Whole film") : label;
}
