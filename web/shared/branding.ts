// The cooperative's name and stylesheet.

import { createElement } from "./dom";
import { fetchJson } from "./http";

let siteName = "Blindcast";
let pageName = document.title.split(" · ")[0] ?? "";

export function setPageName(name: string): void {
  pageName = name;
  document.title = `${pageName} · ${siteName}`;
}

/** A page keeps its default appearance if the request fails. */
export function applyBranding(): void {
  fetchJson<{ site_name: string; stylesheet_url: string | null }>("/api/branding").then(
    ({ site_name: name, stylesheet_url: href }) => {
      siteName = name;
      setPageName(pageName);
      document.querySelector(".brand")?.replaceChildren(createElement("bdi", {}, name));
      if (href !== null) {
        document.head.append(createElement("link", { rel: "stylesheet", href }));
      }
    },
    () => undefined,
  );
}
