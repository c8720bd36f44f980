// The storefront: the catalog, or with `?title=TITLE_ID` one title's page.

import { getElement, removeScriptError } from "../shared/dom";
import { showCatalog } from "./catalog";
import { showError } from "./common";
import { showTitle } from "./title";

const parameters = new URLSearchParams(location.search);
const titleId = parameters.get("title");

removeScriptError();
void (titleId === null ? showCatalog(parameters.get("query") ?? "") : showTitle(titleId))
  .catch(showError)
  .finally(() => (getElement("loading", HTMLElement).hidden = true));
