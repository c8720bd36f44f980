// The storefront: the catalog, or with `?title=TITLE_ID` one title's page.

import "../shared/localize-page";

import { applyBranding } from "../shared/branding";
import { getElement, removeScriptError } from "../shared/dom";
import { showCatalog } from "./catalog";
import { showError } from "./common";
import { returnToOpener } from "./opener";
import { offerRestoration } from "./recovery";
import { TitlePage } from "./title";

const parameters = new URLSearchParams(location.search);
const titleId = parameters.get("title");

removeScriptError();
applyBranding();
offerRestoration();
if (parameters.has("embed")) {
  returnToOpener();
}
addEventListener("hashchange", offerRestoration);
void (
  titleId === null
    ? showCatalog(parameters.get("query") ?? "")
    : new TitlePage(titleId).refresh(parameters.get("refusal"))
)
  .catch(showError)
  .finally(() => (getElement("loading", HTMLElement).hidden = true));
// A reload must not repeat the message of a refused checkout.
if (parameters.has("refusal")) {
  parameters.delete("refusal");
  history.replaceState(null, "", `?${parameters.toString()}`);
}
