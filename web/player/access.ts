// Where the player gets its link: the URL fragment, or the storefront for `?title=TITLE_ID`.

import { fetchJson } from "../shared/http";

export type OfferScope =
  { kind: "film" } | { kind: "chapter"; chapter: number } | { kind: "subtitle"; track: string };

export interface Offer {
  id: string;
  label: string;
  scope: OfferScope;
  /** Display text, or null for a free offer. */
  price: string | null;
  checkout_url: string | null;
}

export interface Listing {
  name: string;
  description: string;
  offers: Offer[];
}

export interface Access {
  /** One link to everything that the viewer may watch. */
  link: string | null;
  /** Whether a rental of this title has expired. */
  expired: boolean;
  /** The active rentals, each with its expiry in Unix seconds. */
  entitlements: { offer: string; expires_at: number }[];
}

/** Returns whether `current` has a rental, or an extension of one, that `previous` lacks. */
export function hasNewRental(previous: Access, current: Access): boolean {
  const expiries = new Map(previous.entitlements.map((entry) => [entry.offer, entry.expires_at]));
  return current.entitlements.some((entry) => entry.expires_at > (expiries.get(entry.offer) ?? 0));
}

const titleId = new URLSearchParams(location.search).get("title");
const titleUrl = titleId === null ? undefined : `../api/titles/${encodeURIComponent(titleId)}`;

export async function fetchListing(): Promise<Listing | undefined> {
  return titleUrl === undefined ? undefined : fetchJson<Listing>(titleUrl);
}

export async function fetchAccess(): Promise<Access> {
  if (titleUrl === undefined) {
    return { link: location.hash.slice(1) || null, expired: false, entitlements: [] };
  }
  return fetchJson<Access>(`${titleUrl}/access`);
}

export async function claimOffer(offer: Offer, voucher: string | undefined): Promise<void> {
  await fetchJson(`../api/offers/${encodeURIComponent(offer.id)}/claim`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ voucher }),
  });
}
