// The cooperative's name, stylesheet and links.

import { createElement } from "./dom";
import { fetchJson } from "./http";
import { translate } from "./translate";

type Branding = { site_name: string; has_receipts: boolean } & Record<
  "stylesheet_url" | "terms_url" | "privacy_url" | "support_url" | "volunteer_url",
  string | null
>;

let siteName = "Blindcast";
let pageName = document.title.split(" · ")[0] ?? "";

export function setPageName(name: string): void {
  pageName = name;
  document.title = `${pageName} · ${siteName}`;
}

function showLinks(branding: Branding): void {
  const entries = [
    [branding.terms_url, translate("Terms")],
    [branding.privacy_url, translate("Privacy policy")],
    [branding.support_url, translate("Support")],
  ] as const;
  const links = entries.flatMap(([href, label]) =>
    href ? [createElement("a", { href }, label)] : [],
  );
  if (links.length > 0) {
    document
      .querySelector(".site-footer")
      ?.append(createElement("p", { className: "row" }, ...links));
  }
  // A link without `href` is hidden, with the invitation around it.
  for (const link of document.querySelectorAll<HTMLAnchorElement>("a.volunteer-link")) {
    Object.assign(link, branding.volunteer_url && { href: branding.volunteer_url });
  }
}

/** A page keeps its default appearance if the request fails. */
export function applyBranding(): void {
  fetchJson<Branding>("/api/branding").then(
    (branding) => {
      const { site_name: name, stylesheet_url: href } = branding;
      siteName = name;
      setPageName(pageName);
      document.querySelector(".brand")?.replaceChildren(createElement("bdi", {}, name));
      if (href !== null) {
        document.head.append(createElement("link", { rel: "stylesheet", href }));
      }
      showLinks(branding);
      document.body.classList.toggle("has-receipts", branding.has_receipts);
    },
    () => undefined,
  );
}
