// What viewers are told about offers and rentals.

import { formatTime } from "./format";
import { isFreeSubtitle, type Listing, type Offer, type Rental } from "./rentals";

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

export function describeRentalState({ state, expires_at: expiresAt }: Rental): string {
  return {
    active: `Until ${formatDate(expiresAt)}`,
    expired: `Expired on ${formatDate(expiresAt)}`,
    refunded: "Ended, because your payment was refunded",
    revoked: "Ended by the filmmaker",
    unavailable: "Ended, because it is no longer available",
  }[state];
}
