// Part of index.html, so that the handshakes with routers overlap the download of all other files.

import { createElement } from "../shared/dom";
import { chooseLanguage, getCatalogUrl } from "../shared/language";
import { launchWorker } from "./launch";

window.initialWorker = launchWorker();

const language = chooseLanguage();
if (language !== "en") {
  document.head.append(
    createElement("link", { rel: "modulepreload", href: getCatalogUrl(language) }),
  );
}
