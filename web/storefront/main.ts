// The storefront: the catalog, or with `?title=TITLE_ID` one title's page, with `?pass=ID` a pass's,
// or with `?tv` the viewer's TVs.

import "../shared/localize-page";

import { applyBranding } from "../shared/branding";
import { getElement, removeScriptError } from "../shared/dom";
import { showCatalog } from "./catalog";
import { showError } from "./common";
import { attachWatchLink } from "./opener";
import { showPass } from "./passes";
import { offerRestoration } from "./recovery";
import { showTelevisions } from "./televisions";
import { TitlePage } from "./title";

const parameters = new URLSearchParams(location.search);
const [titleId, passId] = [parameters.get("title"), parameters.get("pass")];

function showView(): Promise<void> {
  const code = parameters.get("tv");
  if (code !== null) {
    return showTelevisions(code);
  }
  if (passId !== null) {
    return showPass(passId, parameters.get("refusal"));
  }
  return titleId === null
    ? showCatalog()
    : new TitlePage(titleId).refresh(parameters.get("refusal"));
}

removeScriptError();
// Its form would repeat the fields of the offers' dialog.
if (passId === null) {
  getElement("pass", HTMLElement).remove();
}
applyBranding();
offerRestoration();
if (titleId !== null) {
  attachWatchLink(titleId, parameters.has("embed"));
}
addEventListener("hashchange", offerRestoration);
void showView()
  .catch(showError)
  .finally(() => (getElement("loading", HTMLElement).hidden = true));
// A reload must not repeat the message of a refused checkout.
if (parameters.has("refusal")) {
  parameters.delete("refusal");
  history.replaceState(null, "", `?${parameters.toString()}`);
}
