// Loads the browser's language and translates the page's HTML. A page imports this module first.

import { createElement } from "./dom";
import { chooseLanguage, getCatalogUrl } from "./language";
import { type Catalog, setCatalog, translate } from "./translate";

/** The page starts in English if its translations take longer. */
const CATALOG_TIMEOUT_MS = 5000;

/** Surrounds the index of a child element in a translated sentence. */
const SEPARATOR = "\0";

/** Keeps the spaces around `text`, which separate it from adjacent elements. */
function translateText(text: string, values?: Record<number, string>): string {
  return text.replace(/\S(.*\S)?/s, (words) => translate(words.replace(/\s+/g, " "), values));
}

/** The children of an element with `data-sentence` are the placeholders {0}, {1} and so on. */
function translateSentence(element: Element): void {
  const children = [...element.children];
  const toText = (node: Node) =>
    node instanceof Element ? `{${children.indexOf(node)}}` : node.textContent;
  const markers = children.map((_, index) => `${SEPARATOR}${index}${SEPARATOR}`);
  const parts = translateText([...element.childNodes].map(toText).join(""), markers).split(
    SEPARATOR,
  );
  if (parts.length > 1) {
    element.replaceChildren(
      ...parts.map((part, index) => (index % 2 === 0 ? part : (children[Number(part)] ?? ""))),
    );
  }
}

function translateElement(element: Element): void {
  for (const name of ["aria-label", "placeholder"].filter((name) => element.hasAttribute(name))) {
    element.setAttribute(name, translate(element.getAttribute(name) ?? ""));
  }
  if (element.hasAttribute("data-sentence")) {
    translateSentence(element);
  } else if (!element.matches("noscript, .brand")) {
    for (const node of element.childNodes) {
      if (node instanceof Text) {
        node.data = translateText(node.data);
      } else if (node instanceof Element) {
        translateElement(node);
      }
    }
  }
}

async function loadCatalog(language: string): Promise<Catalog | undefined> {
  const loading = import(getCatalogUrl(language)) as Promise<{ default: Catalog }>;
  const timeout = new Promise<undefined>((resolve) => setTimeout(resolve, CATALOG_TIMEOUT_MS));
  return (await Promise.race([loading.catch(() => undefined), timeout]))?.default;
}

const language = chooseLanguage();
const catalog = language === "en" ? undefined : await loadCatalog(language);
if (catalog !== undefined) {
  setCatalog(language, catalog);
  document.documentElement.lang = language;
  document.title = document.title.replace(/.*(?= · )/, (name) => translate(name));
  translateElement(document.body);
  const credit = translate("This translation was written by a language model.");
  document.querySelector(".site-footer")?.append(createElement("p", {}, credit));
}
