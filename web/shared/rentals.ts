// A title's offers and the viewer's rentals of it, as the storefront's API reports them.

import type { Details } from "./details";
import { fetchJson, postJson } from "./http";
import type { Showing } from "./showing";

const PAYMENT_POLL_INTERVAL_MS = 2000;

/** The owner and other viewers can change a state at any time. A page waits for half to all of this. */
export const STATE_POLL_INTERVAL_MS = 60_000;

export type OfferScope =
  | { kind: "film" }
  | { kind: "chapter"; chapter: number; duration_s: number }
  | { kind: "subtitle"; track: string };

export interface Offer {
  id: string;
  label: string;
  scope: OfferScope;
  /** Display text, or null for a free offer. */
  price: string | null;
  /** Sent with a purchase, which the storefront refuses if the offer has changed. */
  terms: string;
  checkout_url: string | null;
  /** What the viewer's paid chapters have taken off `price`. */
  credit?: string;
  /** Unix seconds, or null for no limit. */
  opens_at: number | null;
  closes_at: number | null;
}

export interface Listing {
  id: string;
  name: string;
  filmmaker: string;
  description: string;
  credits: string;
  poster_url: string | null;
  details: Details;
  trailer_id: string | null;
  /** It has no offers, because it is not sold in the viewer's country. */
  is_blocked: boolean;
  duration_s: number;
  chapter_count: number;
  audio_labels: string[];
  subtitle_labels: string[];
  rental_period_s: number;
  /** How long a rental waits for its first playback. */
  start_period_s: number;
  offers: Offer[];
  /** Those whose window has not opened. */
  upcoming_offers: Offer[];
  /** The premiere that is ahead or running. */
  showing: Showing | null;
}

/** Unix seconds. */
export interface RentalTimes {
  expires_at: number;
  /** The latest start of a rental that waits for its first playback. */
  starts_by: number | null;
  /** The seconds that an outage has left of a rental that had ended. They start with its playback. */
  owed_s?: number;
  /** The start of a ticket's premiere, until then. */
  starts_at: number | null;
}

/** What a ticket holder has before the premiere. It includes no key. */
export interface WaitingRoomAccess {
  ticket: string;
  sealed_link: string;
  tracks: { index: number; is_video: boolean; peak_bit_s: number }[];
  /** The segments of the opening minute. */
  segment_count: number;
}

export interface Rental extends RentalTimes {
  label: string;
  /** Such as `film`, `chapter:2` or `subtitle:fr`. */
  scope: string;
  state: "active" | "expired" | "refunded" | "revoked" | "unavailable" | "canceled";
  /** It is unavailable during an outage, whose end gives it the lost time. */
  is_interrupted: boolean;
  refund: "due" | "sent" | "voucher" | null;
}

export interface Position {
  position_s: number;
  duration_s: number;
  /** Unix seconds, by the clock of the device that saved it. */
  saved_at: number;
}

export interface Access {
  /** One link to everything that the viewer may watch of `revision`. */
  link: string | null;
  waiting_room: WaitingRoomAccess | null;
  revision: number | null;
  /** Identifies the link. A request with it includes the rentals that are in their grace period. */
  ticket: string | null;
  /** The active rentals that apply to the revision on sale. */
  entitlements: (RentalTimes & { offer: string })[];
  /** The subtitle offers that those rentals include, because they are or were free. */
  included_offers: string[];
  /** The cuts of the film that the viewer can play. */
  versions: { revision: number; is_on_sale: boolean; rentals: Rental[] }[];
  ended_rentals: Rental[];
  /** The offers whose payment has started and is not confirmed. */
  pending_offers: string[];
  /** What paid chapters take off the film's price, and the price that remains. */
  film_credit: { amount: string; price: string | null; terms: string } | null;
  /** When a pass of the viewer that includes the film opens, if that is still ahead. */
  upcoming_pass_starts_at: number | null;
  /** A rental has had a receipt, so the storefront keeps where the viewer stopped. */
  keeps_position: boolean;
  position: Position | null;
  /** The viewer has more devices than may play at once. */
  needs_device_lease: boolean;
  is_refund_due: boolean;
  /** The message for the `refusal` parameter. */
  refusal: string | null;
}

export interface TitleState {
  listing: Listing;
  access: Access;
}

/** Only "access" has a link, which starts the rentals' periods, so only a page that plays asks for it. */
export async function fetchTitleState(
  titleId: string,
  resource: "access" | "rentals",
  parameters: Partial<Record<"revision" | "ticket" | "refusal", string | null>>,
): Promise<TitleState> {
  const url = `/api/titles/${encodeURIComponent(titleId)}`;
  const query = new URLSearchParams(
    Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : [])),
  ).toString();
  const [listing, access] = await Promise.all([
    fetchJson<Listing>(url),
    fetchJson<Access>(`${url}/${resource}${query && `?${query}`}`),
  ]);
  const film = listing.offers.find(({ scope }) => scope.kind === "film");
  if (film && access.film_credit) {
    const { amount, price, terms } = access.film_credit;
    Object.assign(film, { price, credit: amount, terms });
  }
  return { listing, access };
}

/** Calls `refresh` whenever another tab or the payment provider may have changed the state. */
export function watchTitleState(
  getState: () => TitleState | undefined,
  refresh: () => Promise<void>,
): void {
  watchPayment(() => Boolean(getState()?.access.pending_offers.length), refresh);
}

/** Calls `refresh` when the viewer returns to the page, and repeatedly while a payment is pending. */
export function watchPayment(isPending: () => boolean, refresh: () => Promise<void>): void {
  addEventListener("focus", () => void refresh());
  addEventListener("pageshow", ({ persisted }) => persisted && void refresh());
  const pollPayment = async () => {
    if (!document.hidden && isPending()) {
      await refresh();
    }
    setTimeout(() => void pollPayment(), PAYMENT_POLL_INTERVAL_MS);
  };
  void pollPayment();
}

/** Calls `refresh` periodically while the page is visible. It must not reject. */
export function pollWhileVisible(refresh: () => Promise<void> | undefined): void {
  const poll = async () => {
    await (document.hidden ? undefined : refresh());
    pollWhileVisible(refresh);
  };
  setTimeout(() => void poll(), (STATE_POLL_INTERVAL_MS * (1 + Math.random())) / 2);
}

/** Returns the IDs of the offers that unlock all of `offer`, its own included. */
function listCoveringOffers({ listing }: TitleState, offer: Offer): string[] {
  return offer.scope.kind === "chapter" ? [offer.id, `${listing.id}:film`] : [offer.id];
}

/** Free subtitles come with every rental, so they are not rented by themselves. */
export function isFreeSubtitle({ scope, price }: Offer): boolean {
  return scope.kind === "subtitle" && price === null;
}

/** Returns the times of the viewer's longest rental that includes `offer`. */
export function findEntitlement(state: TitleState, offer: Offer): RentalTimes | undefined {
  const ids = listCoveringOffers(state, offer);
  const entries = state.access.entitlements.filter((entry) => ids.includes(entry.offer));
  return entries.sort((first, second) => second.expires_at - first.expires_at)[0];
}

/** Returns a text that changes when the viewer rents more of the title. */
export function formatRentedOffers({ access }: TitleState): string {
  return access.entitlements.map(({ offer }) => offer).join();
}

/** Returns the ID of the offer whose unconfirmed payment includes `offer`. */
export function findPendingOffer(state: TitleState, offer: Offer): string | undefined {
  return listCoveringOffers(state, offer).find((id) => state.access.pending_offers.includes(id));
}

export async function claimOffer(offer: Offer, voucher: string | undefined): Promise<void> {
  await postJson(`/api/offers/${encodeURIComponent(offer.id)}/claim`, {
    voucher,
    terms: offer.terms,
  });
}

export async function cancelCheckout(offerId: string): Promise<void> {
  await fetchJson(`/api/offers/${encodeURIComponent(offerId)}/checkout`, { method: "DELETE" });
}
