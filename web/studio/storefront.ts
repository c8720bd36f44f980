// The member's signed requests to the storefront.

import type { StorefrontCommand } from "../generated/studio";
import type { Details } from "../shared/details";
import { fetchJson } from "../shared/http";
import type { Showing } from "../shared/showing";
import type { Session } from "./session";

export interface Listing {
  name: string;
  filmmaker: string;
  description: string;
  credits: string;
  embed_sites?: string[];
  details: Details;
  currency: string;
  rental_period_s: number;
  poster_url: string | null;
  offers: { scope: string; amount: string | null }[];
  /** By scope. Unix seconds, or null for no limit. */
  windows: Partial<Record<string, { opens_at: number | null; closes_at: number | null }>>;
  showing?: Showing & { ticket_count: number };
  /** The subtitle tracks of the revision on sale. */
  subtitle_scopes: string[];
  /** The last price of each track that only earlier revisions have, or null if it was not offered. */
  absent_subtitles: Record<string, string | null>;
  /** The initial price of any other subtitle track, or null if it is not offered. */
  new_subtitle_amount: string | null;
}

/** What the storefront's views need of a film, whether the member owns or co-produces it. */
export interface ListedFilm {
  id: string;
  root: string;
  name: string;
  /** Identifies the video file. A co-producer has neither this nor the chapters' times. */
  export_id?: number[];
  chapters: { title: string; start_s?: number }[];
  tracks: { name: string; label: string; kind: string }[];
  /** The member's percentage as a co-producer, such as `12.5%`. An owner has none. */
  share?: string;
}

export interface CoProduction extends ListedFilm {
  owner: string;
  share: string;
}

export interface CoProducer {
  member: string;
  name: string;
  share: string;
}

/** A screener that the storefront has issued for the co-producer `member`. */
export interface DelegatedScreener {
  ticket_id: string;
  member: string;
  label: string;
  content: string;
  expires_at: number | null;
  is_revoked: boolean;
  /** False while the routers refuse its version, and for good once the film was deleted. */
  is_deliverable?: boolean;
  /** The fragment, which only its creator gets. */
  link: string | null;
}

export interface Summary {
  merkle_root: string | null;
  paid_rental_count: number;
  is_listed: boolean;
  /** Why the storefront refuses viewers, even if the title is listed. */
  denial?: string;
  listing: Listing | null;
  /** Names a price that the payment provider may refuse. */
  price_warning: string | null;
  /** A publication must name it, and is refused once the listing has changed. */
  listing_version: string | null;
}

export interface Earnings {
  month: string;
  currency: string;
  payment_count: number;
  gross: string;
  refunded: string;
  net: string;
  /** The member's part of `net`. */
  own_net: string;
}

export interface Sales {
  rentals: {
    id: number;
    scope: string;
    source: string;
    created_at: number;
    expires_at: number;
    starts_at: number;
    is_waiting: boolean;
    is_revoked: boolean;
  }[];
  due_refunds: {
    order: string;
    price: string;
    reason: "unavailable" | "duplicate" | "wrong amount" | "failed refund";
  }[];
  earnings: Earnings[];
}

export interface Pass {
  id: string;
  name: string;
  price: string;
  starts_at: number;
  ends_at: number;
  is_on_sale: boolean;
  is_proposer: boolean;
  voucher_count: number;
  created_voucher_count: number;
  films: {
    title_id: string;
    name: string;
    filmmaker: string;
    share: string;
    has_consent: boolean;
    /** It is still in the published collection, so another pass can have it. */
    is_published: boolean;
  }[];
}

export interface Audience {
  /** That of a screener, or null for the rentals. */
  ticket_id: string | null;
  play_count: number;
  completion_count: number;
  part_counts: number[];
  /** By the date in UTC. */
  daily_play_counts: Partial<Record<string, number>>;
}

interface Replies {
  ListAudiences: { audiences: Audience[]; screeners: DelegatedScreener[] };
  ListCoProductions: { films: CoProduction[] };
  ListCoProducers: { co_producers: CoProducer[]; screeners: DelegatedScreener[] };
  SetCoProducer: unknown;
  RemoveCoProducer: unknown;
  CreateScreener: unknown;
  RevokeScreener: unknown;
  ListPasses: { passes: Pass[] };
  ProposePass: unknown;
  SetPassConsent: unknown;
  CreatePassVouchers: { codes: string[] };
  ListPassVouchers: { codes: string[] };
  GetSummary: Summary;
  ListRentals: Sales;
  CreateVouchers: { codes: string[] };
  Publish: unknown;
  Unpublish: unknown;
}

/** Covers a poster of the largest size on a slow uplink. */
const REQUEST_TIMEOUT_MS = 120_000;

export async function sendCommand<Command extends StorefrontCommand>(
  { studio, storefrontUrl }: Session,
  titleId: string,
  command: Command,
): Promise<Replies[Command["kind"]]> {
  const { public_key: key } = await fetchJson<{ public_key: string }>(
    `${storefrontUrl.href}config.json`,
  );
  const body = (await studio.signStorefrontRequest(
    key,
    titleId,
    command,
  )) as Uint8Array<ArrayBuffer>;
  return fetchJson(`${storefrontUrl.href}api/owner`, {
    method: "POST",
    body,
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
}

export async function listCoProductions(session: Session): Promise<CoProduction[]> {
  // The request concerns no title.
  return (await sendCommand(session, "0".repeat(32), { kind: "ListCoProductions" })).films;
}
