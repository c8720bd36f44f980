// Shows a code until a viewer has confirmed it on a phone.

import { getElement, setText } from "../shared/dom";
import { fetchJson, HttpError, postJson, setViewerToken } from "../shared/http";
import { TELEVISION_TOKEN_KEY } from "../shared/remote-control";
import { readItem, writeItem } from "../shared/storage";
import { formatCode, type Television } from "../shared/televisions";
import { drawQrCode } from "./qr-code";

/** Returns this TV's state. It gets a new code if its own has expired or has been disconnected. */
async function fetchState(): Promise<Television> {
  try {
    return await fetchJson<Television>("/api/tv");
  } catch (error) {
    if (!(error instanceof HttpError && error.status === 404)) {
      throw error;
    }
    const created = await postJson<Television & { token: string }>("/api/tv", {});
    writeItem(TELEVISION_TOKEN_KEY, created.token);
    setViewerToken(created.token);
    return created;
  }
}

export function restoreToken(): void {
  setViewerToken((readItem(TELEVISION_TOKEN_KEY) as string | null) ?? "");
}

/** Returns whether the TV is connected, and otherwise shows its code. */
export async function checkPairing(): Promise<boolean> {
  const { code, connected_at: connectedAt } = await fetchState();
  getElement("pairing", HTMLElement).hidden = connectedAt !== null;
  setText("code", formatCode(code));
  setText("address", `${location.host}/?tv`);
  drawQrCode("pairing-qr", new URL(`/?tv=${code}`, location.href));
  return connectedAt !== null;
}
