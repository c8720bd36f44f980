// What every view is given.

import type { OwnedTitle } from "../../generated/studio";
import type { Session } from "../session";
import type { Transfers } from "../transfers";

export interface ViewContext {
  session: Session;
  transfers: Transfers;
  titles: OwnedTitle[];
  /** Loads the view again, with `confirmation` above it. */
  refreshView: (confirmation?: string) => Promise<void>;
}
