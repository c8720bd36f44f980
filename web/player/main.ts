// Starts the player, or shows why it cannot start.

import "../shared/localize-page";

import { removeScriptError } from "../shared/dom";
import { formatError } from "../shared/format";
import { translate } from "../shared/translate";
import { renderOverlay } from "./overlay";
import { Player } from "./player";
import { checkMediaSupport } from "./support";

// A new link in the address bar changes only the fragment, which does not load a page.
addEventListener("hashchange", () => location.reload());

removeScriptError();
try {
  checkMediaSupport();
  new Player();
} catch (error) {
  renderOverlay({
    kind: "error",
    heading: translate("The player cannot start"),
    detail: formatError(error),
  });
}
