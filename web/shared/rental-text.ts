// What viewers are told about offers and rentals.

import { formatTime } from "./format";
import { isFreeSubtitle, type Listing, type Offer, type Rental, type RentalTimes } from "./rentals";
import { getLanguage, translate } from "./translate";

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
  return new Intl.NumberFormat(getLanguage(), { style: "unit", unit, unitDisplay: "long" }).format(
    seconds / length,
  );
}

/** Returns the length of an offer and what it includes. */
export function describeOffer(listing: Listing, offer: Offer): string {
  const credit =
    offer.credit && translate("Includes {amount} off for your chapters", { amount: offer.credit });
  return [describeContent(listing, offer), credit].filter(Boolean).join(" · ");
}

function describeContent(listing: Listing, offer: Offer): string {
  const { scope } = offer;
  if (isFreeSubtitle(offer)) {
    return translate("Free with any rental of the film or of a chapter");
  }
  if (scope.kind === "subtitle") {
    return translate("Subtitles only, for any part of the film that you rent");
  }
  const duration = formatTime(scope.kind === "film" ? listing.duration_s : scope.duration_s);
  const offers = listing.offers.filter((other) => other.scope.kind === "subtitle");
  if (offers.some(isFreeSubtitle)) {
    const content = offers.every(isFreeSubtitle)
      ? translate("Video, audio and free subtitles")
      : translate("Video, audio and free subtitles; other subtitles are separate");
    return `${duration} · ${content}`;
  }
  const content =
    offers.length > 0
      ? translate("Video and audio; subtitles are separate")
      : translate("Video and audio");
  return `${duration} · ${content}`;
}

/** Returns how long a purchase lasts, and from when. */
export function describeTerms(listing: Listing): string {
  const period = formatPeriod(listing.rental_period_s);
  const wait = formatPeriod(listing.start_period_s);
  if (listing.showing !== null) {
    return translate("Yours for {period} from the start of the premiere.", { period });
  }
  return listing.start_period_s === 0
    ? translate("Yours for {period}.", { period })
    : translate("Yours for {period} from when you start watching, which must be within {wait}.", {
        period,
        wait,
      });
}

export function describeRentalTimes(times: RentalTimes): string {
  if (times.starts_at !== null) {
    return translate("Ticket for {date}", { date: formatDate(times.starts_at) });
  }
  if (times.starts_by !== null && times.owed_s !== undefined) {
    const seconds = times.owed_s;
    const unitS = [3600, 60].find((length) => seconds >= 2 * length) ?? 1;
    return translate("{period} left after an outage. Start watching by {date}", {
      period: formatPeriod(seconds - (seconds % unitS)),
      date: formatDate(times.starts_by),
    });
  }
  return times.starts_by === null
    ? translate("Until {date}", { date: formatDate(times.expires_at) })
    : translate("Start watching by {date}", { date: formatDate(times.starts_by) });
}

/** Returns one or two sentences, without the final period. */
export function describeRentalState(rental: Rental): string {
  const { state, refund, expires_at: expiresAt } = rental;
  if (rental.is_interrupted) {
    return translate(
      "Interrupted, because it is unavailable at the moment. You get the lost time when it returns",
    );
  }
  const text = {
    active: describeRentalTimes(rental),
    canceled: translate("Ended, because the premiere was canceled"),
    expired: translate("Expired on {date}", { date: formatDate(expiresAt) }),
    refunded: translate("Ended, because your payment was refunded"),
    revoked: translate("Ended by the filmmaker"),
    unavailable: translate("Ended, because it is no longer available"),
  }[state];
  if (refund === null || state === "refunded") {
    return text;
  }
  const refundText = {
    due: translate("Your payment will be refunded"),
    sent: translate("Your payment has been refunded"),
    voucher: translate("Your voucher is valid again"),
  }[refund];
  return `${text}. ${refundText}`;
}
