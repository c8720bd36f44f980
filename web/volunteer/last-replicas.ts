// The warning about packs that no other volunteer has, on the page and in its erase dialog.

import { getElement, setText } from "../shared/dom";
import { translate } from "../shared/translate";
import type { SessionState } from "./session";
import type { Status } from "./worker";

type TabState = Status["statistics"]["state"];

const NO_COUNTS = { lastCount: 0, unknownCount: 0 };

/** The latest answer of a router. Its warning stays while no router answers. */
let latestCounts = NO_COUNTS;

function describeLastReplicas(count: number, isStandby: boolean, isOffline: boolean): string {
  if (isOffline) {
    return translate(
      "This browser has the only known copy of {count, plural, one {# pack} other {# packs}}, and is not sending. Part of a film may not play meanwhile.",
      { count },
    );
  }
  return isStandby
    ? translate(
        "This browser has the only copy online of {count, plural, one {# pack} other {# packs}}.",
        { count },
      )
    : translate(
        "This tab has the only copy online of {count, plural, one {# pack} other {# packs}}.",
        { count },
      );
}

function describeUnknownPacks(count: number): string {
  return translate(
    "This browser may have the only copy of {count, plural, one {# pack} other {# packs}} that the routers have no record of. Nobody replaces such a copy.",
    { count },
  );
}

function describeRemedy(tabState: TabState | undefined): string {
  switch (tabState) {
    case "paused":
      return translate("Please resume.");
    case "volume_limit_reached":
      return translate("Please raise your daily limit if you can.");
    default:
      return translate("Please keep volunteering until this message disappears.");
  }
}

export function renderLastReplicas(state: SessionState | undefined): void {
  const isStandby = state?.kind === "standby";
  const status =
    state?.kind === "running" ? state.status : isStandby ? state.ownerStatus : undefined;
  const count = status?.last_replica_count;
  if (state === undefined) {
    latestCounts = NO_COUNTS;
  } else if (status !== undefined && count !== undefined) {
    latestCounts = { lastCount: count, unknownCount: status.statistics.unknown_pack_count };
  }
  const { lastCount, unknownCount } = latestCounts;
  const tabState = status?.statistics.state;
  const isOffline =
    status === undefined ? !isStandby || state.isOwnerSilent === true : tabState !== "serving";
  const warning = [
    lastCount > 0 ? describeLastReplicas(lastCount, isStandby, isOffline) : "",
    unknownCount > 0 ? describeUnknownPacks(unknownCount) : "",
  ]
    .join(" ")
    .trim();
  setText("last-replicas", `${warning} ${describeRemedy(tabState)}`);
  getElement("last-replicas", HTMLElement).hidden = warning === "";
  setText(
    "erase-effect",
    count === undefined
      ? translate(
          "This page cannot tell at the moment whether one of them is the only copy. Part of a film may be lost.",
        )
      : warning === ""
        ? translate("Other volunteers will replace the copies.")
        : `${warning} ${translate("Part of a film may be lost.")}`,
  );
}
