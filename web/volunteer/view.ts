// Displays the state of the volunteer's session.

import { getElement, setText } from "../shared/dom";
import { formatBytes, formatNumber } from "../shared/format";
import { getLanguage, translate } from "../shared/translate";
import { placeAllowance } from "./allowance";
import { renderLastReplicas } from "./last-replicas";
import type { SessionState } from "./session";
import { convertToLimits, type Settings } from "./settings";
import type { Status } from "./worker";

/** Badge text, badge class and explanation. */
const STATE_DESCRIPTIONS = {
  starting: [translate("Starting"), "", translate("Opening the packs in this browser's storage.")],
  standby: [
    translate("Standing by"),
    "",
    translate(
      "Another tab of this browser is volunteering. This one takes over when that tab closes.",
    ),
  ],
  owner_silent: [
    translate("Standing by"),
    "warning",
    translate(
      "Another tab of this browser has the packs, but does not answer. Open that tab, or close it so that this one takes over.",
    ),
  ],
  connecting: [
    translate("Connecting"),
    "warning",
    translate("No router has answered yet. This tab keeps trying."),
  ],
  unregistered: [
    translate("Not registered"),
    "warning",
    translate(
      "The routers do not count this tab's packs, perhaps because a copy of this browser profile is volunteering. This tab keeps trying.",
    ),
  ],
  refused: [
    translate("Not registered"),
    "warning",
    translate("The routers refuse this tab. It keeps trying."),
  ],
  upgrading: [
    translate("Updating"),
    "warning",
    translate("The routers have a newer version. This page reloads by itself."),
  ],
  store_unavailable: [
    translate("Storage unavailable"),
    "danger",
    translate("This browser's storage cannot be read. The tab resumes by itself when it can."),
  ],
  serving: [
    translate("Volunteering"),
    "ok",
    translate("This tab works in the background. Pin it to keep it open."),
  ],
  paused: [
    translate("Paused"),
    "warning",
    translate("Your packs stay on disk and count again when you resume."),
  ],
  volume_limit_reached: [
    translate("Daily limit reached"),
    "warning",
    translate("This tab resumes by itself when its 24 hours have passed."),
  ],
  retrying: [
    translate("Retrying"),
    "danger",
    translate("An error stopped this tab. It tries again by itself."),
  ],
} as const;

/** The send rate is averaged over this time, because transfers come in bursts. */
const RATE_INTERVAL_MS = 2000;

/** At 4 Mbit/s. A tab cannot read the bitrate of what it stores. */
const TYPICAL_BYTES_PER_MINUTE = 30e6;

const IDLE_TITLE = document.title;

let previousSample: { timeMs: number; sentBytes: number } | undefined;
let displayedError = "";

export function showError(message: string): void {
  setText("error", message);
}

function getStateName(state: SessionState, { mode }: Settings): keyof typeof STATE_DESCRIPTIONS {
  if (state.kind === "running") {
    const { is_upgrade_required: isOutdated, statistics, error } = state.status;
    if (isOutdated) {
      return "upgrading";
    }
    return statistics.state === "unregistered" && error ? "refused" : statistics.state;
  }
  if (state.kind !== "standby") {
    return state.kind;
  }
  return mode === "paused" ? "paused" : state.isOwnerSilent ? "owner_silent" : "standby";
}

export function renderState(state: SessionState | undefined, settings: Settings): void {
  getElement("consent", HTMLElement).hidden = state !== undefined;
  getElement("activity", HTMLElement).hidden = state === undefined;
  const status = state?.kind === "running" ? state.status : undefined;
  const error = (state?.kind === "retrying" ? state.message : status?.error) ?? "";
  if (error !== displayedError) {
    displayedError = error;
    showError(error);
  }
  placeAllowance(state !== undefined);
  renderLastReplicas(state);
  if (state === undefined) {
    document.title = IDLE_TITLE;
    return;
  }
  const [label, className, explanation] = STATE_DESCRIPTIONS[getStateName(state, settings)];
  setText("state", label);
  renderTitle(label, settings);
  getElement("state", HTMLElement).className = `badge ${className}`;
  setText("explanation", explanation);
  setText("pause", settings.mode === "paused" ? translate("Resume") : translate("Pause"));
  getElement("pause", HTMLElement).hidden = state.kind === "retrying";
  getElement("reload", HTMLElement).hidden = state.kind !== "retrying";
  getElement("erased", HTMLElement).hidden = true;
  getElement("figures", HTMLElement).hidden = status === undefined;
  if (status !== undefined) {
    renderFigures(status, convertToLimits(settings).quota_bytes);
  }
}

/** Chromium's Memory Saver discards no page whose title has changed in the background. */
function renderTitle(label: string, { mode }: Settings): void {
  const minuteCount = Math.floor(performance.now() / 60_000);
  const title = `${label} · ${mode === "running" ? `${translate("open {count} min", { count: minuteCount })} · ` : ""}Blindcast`;
  if (document.title !== title) {
    document.title = title;
  }
}

function formatFilmTime(byteCount: number): string {
  const minuteCount = byteCount / TYPICAL_BYTES_PER_MINUTE;
  const [unit, value] = minuteCount < 60 ? ["minute", minuteCount] : ["hour", minuteCount / 60];
  const digits = { maximumFractionDigits: value < 10 ? 1 : 0 };
  return value.toLocaleString(getLanguage(), {
    style: "unit",
    unit,
    unitDisplay: "long",
    ...digits,
  });
}

function renderContribution(keptBytes: number, sentBytes: number): void {
  const [kept, sent] = [formatFilmTime(keptBytes), formatFilmTime(sentBytes)];
  setText("kept-time", translate("This tab keeps {time} of film.", { time: kept }));
  setText(
    "delivered-time",
    translate("It has delivered {time} to viewers and other volunteers.", { time: sent }),
  );
}

function renderFigures(status: Status, diskLimitBytes: number): void {
  const { tab_id: tabId, statistics, usage, isInMemory } = status;
  renderContribution(statistics.stored_bytes - status.unreadable_bytes, usage.delivered_bytes);
  setText("tab-id", tabId);
  const { ipv4, has_ipv6: hasIpv6 } = statistics.nat;
  setText(
    "network",
    translate("{nat} NAT, {ipv6, select, true {with} other {no}} IPv6", {
      nat: ipv4,
      ipv6: String(hasIpv6),
    }),
  );
  setText("stored-bytes", formatBytes(statistics.stored_bytes - status.unreadable_bytes));
  setText("quota-bytes", formatBytes(statistics.quota_bytes));
  getElement("disk-use", HTMLProgressElement).value =
    statistics.stored_bytes / Math.max(statistics.quota_bytes, 1);
  setText("pack-count", String(statistics.pack_count - status.unreadable_pack_count));
  setText("unreadable-count", String(status.unreadable_pack_count));
  setText("unreadable-bytes", formatBytes(status.unreadable_bytes));
  getElement("unreadable", HTMLElement).hidden = status.unreadable_pack_count === 0;
  setText("copied-count", String(usage.copied_pack_count));
  setText("reconstructed-count", String(usage.reconstructed_pack_count));
  setText("sent-bytes", formatBytes(usage.sent_bytes));
  setText("received-bytes", formatBytes(usage.received_bytes));
  setText("period-bytes", formatBytes(status.period_bytes));
  renderSendRate(usage.sent_bytes);
  getElement("in-memory", HTMLElement).hidden = !isInMemory;
  getElement("storage-full", HTMLElement).hidden =
    isInMemory || statistics.quota_bytes >= diskLimitBytes;
  getElement("over-limit", HTMLElement).hidden = statistics.stored_bytes <= statistics.quota_bytes;
  getElement("no-packs", HTMLElement).hidden = statistics.pack_count > 0;
  getElement("relay-only", HTMLElement).hidden = !statistics.is_relay_only;
}

function renderSendRate(sentBytes: number): void {
  const timeMs = performance.now();
  const intervalMs = timeMs - (previousSample?.timeMs ?? -Infinity);
  if (intervalMs >= RATE_INTERVAL_MS) {
    const bitCount = Math.max(sentBytes - (previousSample?.sentBytes ?? 0), 0) * 8;
    setText("send-rate", `${formatNumber(bitCount / intervalMs / 1000, 1)} Mbit/s`);
    previousSample = { timeMs, sentBytes };
  }
}
