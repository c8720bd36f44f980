// What viewers are told about offers and rentals.

import { formatTime } from "./format";
import { isFreeSubtitle, type Listing, type Offer, type Rental, type RentalTimes } from "./rentals";

export function formatDate(unixSeconds: number): string {
  const format = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
  return format.format(unixSeconds * 1000);
}

export function formatPeriod(seconds: number): string {
  const units = [
    ["day", 86_400],
    ["hour", 3600],
    ["minute", 60],
  ] as const;
  const [unit, length] = units.find(([, length]) => seconds % length === 0) ?? ["second", 1];
  return new Intl.NumberFormat("en", { style: "unit", unit, unitDisplay: "long" }).format(
    seconds / length,
  );
}

/** Returns the length of an offer and what it includes. */
export function describeOffer(listing: Listing, offer: Offer): string {
  const { scope } = offer;
  if (isFreeSubtitle(offer)) {
    return "Free with any rental of the film or of a chapter";
  }
  if (scope.kind === "subtitle") {
    return "Subtitles only, for any part of the film that you rent";
  }
  const duration = formatTime(scope.kind === "film" ? listing.duration_s : scope.duration_s);
  const offers = listing.offers.filter((other) => other.scope.kind === "subtitle");
  if (offers.some(isFreeSubtitle)) {
    const suffix = offers.every(isFreeSubtitle) ? "" : "; other subtitles are separate";
    return `${duration} · Video, audio and free subtitles${suffix}`;
  }
  return `${duration} · Video and audio${offers.length > 0 ? "; subtitles are separate" : ""}`;
}

/** Returns how long a purchase lasts, and from when. */
export function describeTerms(listing: Listing): string {
  const [period, wait] = [listing.rental_period_s, listing.start_period_s].map(formatPeriod);
  if (listing.showing !== null) {
    return `Yours for ${period} from the start of the premiere.`;
  }
  return listing.start_period_s === 0
    ? `Yours for ${period}.`
    : `Yours for ${period} from when you start watching, which must be within ${wait}.`;
}

export function describeRentalTimes(times: RentalTimes): string {
  if (times.starts_at !== null) {
    return `Ticket for ${formatDate(times.starts_at)}`;
  }
  return times.starts_by === null
    ? `Until ${formatDate(times.expires_at)}`
    : `Start watching by ${formatDate(times.starts_by)}`;
}

export function describeRentalState(rental: Rental): string {
  const { state, expires_at: expiresAt } = rental;
  return {
    active: describeRentalTimes(rental),
    canceled: "Ended, because the premiere was canceled",
    expired: `Expired on ${formatDate(expiresAt)}`,
    refunded: "Ended, because your payment was refunded",
    revoked: "Ended by the filmmaker",
    unavailable: "Ended, because it is no longer available",
  }[state];
}
