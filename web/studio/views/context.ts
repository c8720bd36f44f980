// What every view is given.

import type { OwnedTitle } from "../../generated/studio";
import type { Session } from "../session";
import type { Transfers } from "../transfers";

export interface ViewContext {
  session: Session;
  transfers: Transfers;
  titles: OwnedTitle[];
  /** Aborts when another view replaces this one. */
  signal: AbortSignal;
  /** Loads the view again, with `message` above it. Under another view, only shows `message`. */
  refreshView: (message?: string, tone?: "ok" | "warning") => Promise<void>;
}
