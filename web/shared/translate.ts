// Messages in ICU MessageFormat. The English text is the key of its translations in `locales`.

import englishCatalog from "english-messages";

type Values = Record<string, string | number>;

export type Catalog = Partial<Record<string, (values: Values) => string>>;

/** Studio and the dashboard set no other. */
let current = { language: "en", catalog: englishCatalog };

export function setCatalog(language: string, catalog: Catalog): void {
  current = { language, catalog };
}

export function getLanguage(): string {
  return current.language;
}

/** Returns a message without a translation unchanged, as most errors from a server are. */
export function translate(message: string, values: Values = {}): string {
  const { catalog } = current;
  return (Object.hasOwn(catalog, message) ? catalog[message]?.(values) : undefined) ?? message;
}
