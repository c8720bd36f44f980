// Displays the state of the volunteer's session.

import type { TabStatistics, VolunteerStatus } from "../generated/tab";
import { getElement, setText } from "../shared/dom";
import { formatBytes } from "../shared/format";
import type { SessionState } from "./session";
import type { Settings } from "./settings";

/** Badge text, badge class and explanation. */
const STATE_DESCRIPTIONS = {
  starting: ["Starting", "", "Opening the packs in this browser's storage."],
  standby: [
    "Standing by",
    "",
    "Another tab of this browser is volunteering. This one takes over when that tab closes.",
  ],
  connecting: ["Connecting", "warning", "No router has answered yet. This tab keeps trying."],
  serving: ["Volunteering", "ok", "This tab works in the background. Pin it to keep it open."],
  paused: ["Paused", "warning", "Your packs stay on disk and count again when you resume."],
  volume_limit_reached: [
    "Daily limit reached",
    "warning",
    "This tab resumes by itself when its 24 hours have passed.",
  ],
  failed: ["Stopped", "danger", "An error stopped this tab. Reload to try again."],
} as const;

/** The send rate is averaged over this time, because transfers come in bursts. */
const RATE_INTERVAL_MS = 2000;

let previousSample: { timeMs: number; sentBytes: number } | undefined;
let displayedError = "";

export function showError(message: string): void {
  setText("error", message);
}

export function renderState(state: SessionState | undefined, mode: Settings["mode"]): void {
  getElement("consent", HTMLElement).hidden = state !== undefined;
  getElement("activity", HTMLElement).hidden = state === undefined;
  const status = state?.kind === "running" ? state.status : undefined;
  const error = (state?.kind === "failed" ? state.message : status?.error) ?? "";
  if (error !== displayedError) {
    displayedError = error;
    showError(error);
  }
  if (state === undefined) {
    return;
  }
  const [label, className, explanation] =
    STATE_DESCRIPTIONS[state.kind === "running" ? state.status.statistics.state : state.kind];
  setText("state", label);
  getElement("state", HTMLElement).className = `badge ${className}`;
  setText("explanation", explanation);
  setText("pause", mode === "paused" ? "Resume" : "Pause");
  getElement("pause", HTMLElement).hidden = state.kind === "failed";
  getElement("reload", HTMLElement).hidden = state.kind !== "failed";
  getElement("erased", HTMLElement).hidden = true;
  getElement("figures", HTMLElement).hidden = status === undefined;
  if (status !== undefined) {
    renderFigures(status);
  }
}

function renderFigures({ tab_id: tabId, statistics }: VolunteerStatus): void {
  setText("tab-id", tabId);
  setText("stored-bytes", formatBytes(statistics.stored_bytes));
  setText("quota-bytes", formatBytes(statistics.quota_bytes));
  getElement("disk-use", HTMLProgressElement).value =
    statistics.stored_bytes / Math.max(statistics.quota_bytes, 1);
  setText("pack-count", String(statistics.pack_count));
  setText("copied-count", String(statistics.copied_pack_count));
  setText("reconstructed-count", String(statistics.reconstructed_pack_count));
  setText("sent-bytes", formatBytes(statistics.sent_bytes));
  setText("received-bytes", formatBytes(statistics.received_bytes));
  renderSendRate(statistics);
  getElement("no-packs", HTMLElement).hidden = statistics.pack_count > 0;
  getElement("relay-only", HTMLElement).hidden = !statistics.is_relay_only;
}

function renderSendRate({ sent_bytes: sentBytes }: TabStatistics): void {
  const timeMs = performance.now();
  const intervalMs = timeMs - (previousSample?.timeMs ?? -Infinity);
  if (intervalMs >= RATE_INTERVAL_MS) {
    const bitCount = Math.max(sentBytes - (previousSample?.sentBytes ?? 0), 0) * 8;
    setText("send-rate", `${(bitCount / intervalMs / 1000).toFixed(1)} Mbit/s`);
    previousSample = { timeMs, sentBytes };
  }
}
