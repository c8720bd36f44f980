// The language of the storefront, the player and the volunteer page.

/** Each but the first has a file in `locales`. */
const LANGUAGES = ["en", "pt", "es", "fr", "de"];

/** Returns `pt` for `pt-BR`. */
export function getPrimarySubtag(tag: string): string {
  return tag.toLowerCase().replace(/-.*/, "");
}

/** Returns the first of the browser's languages that the pages have. */
export function chooseLanguage(): string {
  return navigator.languages.map(getPrimarySubtag).find((tag) => LANGUAGES.includes(tag)) ?? "en";
}

/** Returns the URL of the module that `build.js` has compiled from a file in `locales`. */
export function getCatalogUrl(language: string): string {
  return new URL(`messages-${language}.js`, location.href).href;
}
