// What the player tells a viewer about errors and about parts that are locked.

import { formatError } from "../shared/format";
import type { OfferDialog } from "../shared/offer-dialog";
import { describeRentalState } from "../shared/rental-text";
import type { Offer, TitleState } from "../shared/rentals";
import { translate } from "../shared/translate";
import { IS_EMBEDDED } from "./embedding";
import type { OverlayContent } from "./overlay";
import { IS_TELEVISION } from "./television";

/** By the name of an error from the viewer's worker, whose own message is for programmers. */
const DENIAL_MESSAGES: Partial<Record<string, string>> = {
  ExpiredError: translate("This link has expired. Ask its sender for a new one."),
  RevokedError: translate("This link has been revoked. Ask its sender for a new one."),
  NotFoundError: translate("This film is no longer available. Its owner may have deleted it."),
  TakenDownError: translate("The cooperative has taken this film down."),
};
const ERROR_MESSAGES: Partial<Record<string, string>> = {
  ...DENIAL_MESSAGES,
  InvalidLinkError: translate(
    "This link is wrong: it is truncated or altered. Copy all of it again, including the part after '#'.",
  ),
  RouterUnreachableError: translate(
    "The cooperative's servers cannot be reached. Check your connection.",
  ),
  UpgradeRequiredError: translate("The player has a new version. This page reloads by itself."),
  NetworkError: translate("This scene cannot be reached at the moment."),
  MediaError: translate(
    "The browser could not play this scene: its decoder or the audio output keeps failing.",
  ),
  DecodeError: translate("This browser cannot decode this scene."),
};

/** Returns whether the routers have refused the link, so that a new one may help. */
export function isDenial(error: Error): boolean {
  return error.name === "DeniedError" || error.name in DENIAL_MESSAGES;
}

export function describeError(error: unknown): string {
  const message = error instanceof Error ? ERROR_MESSAGES[error.name] : undefined;
  return message ?? formatSentence(formatError(error));
}

export function describeSubtitleError(error: unknown): string {
  return error instanceof Error && (error.name === "InvalidLinkError" || isDenial(error))
    ? describeError(error)
    : translate("The subtitles cannot be loaded at the moment.");
}

export function formatSentence(message: string): string {
  return message.charAt(0).toUpperCase() + message.slice(1) + (message.endsWith(".") ? "" : ".");
}

export function describeMissingAccess(
  state: TitleState | undefined,
  dialog: OfferDialog,
): OverlayContent {
  if (state === undefined) {
    const detail = translate(
      "Open a film's link, including the part after '#', or choose one of our films.",
    );
    return { kind: "message", heading: translate("No film is selected"), detail };
  }
  const run = () =>
    dialog.showOffers(translate("Rent this film"), ({ scope }) => scope.kind !== "subtitle");
  const hasOffers = state.listing.offers.some(({ scope }) => scope.kind !== "subtitle");
  const action = hasOffers ? { label: translate("See offers"), run } : undefined;
  const [ended] = state.access.ended_rentals;
  if (state.access.pending_offers.length > 0) {
    return { kind: "message", heading: translate("Your payment is not confirmed yet"), action };
  }
  if (ended !== undefined) {
    const heading = ended.is_interrupted
      ? translate("This film cannot be played")
      : ended.state === "expired"
        ? translate("Your rental has expired")
        : translate("Your rental has ended");
    return { kind: "message", heading, detail: `${describeRentalState(ended)}.`, action };
  }
  if (state.listing.is_blocked) {
    return { kind: "message", heading: translate("This is not offered in your country.") };
  }
  const { showing, upcoming_offers: upcomingOffers } = state.listing;
  if (showing?.is_sold_out) {
    return { kind: "message", heading: translate("The premiere is sold out") };
  }
  if (hasOffers) {
    const heading = showing
      ? translate("Get a ticket to watch the premiere")
      : translate("Rent this film to watch it");
    return { kind: "message", heading, action };
  }
  return upcomingOffers.length > 0
    ? { kind: "message", heading: translate("This film is not on sale yet") }
    : { kind: "message", heading: translate("The filmmaker no longer offers this film") };
}

export function describeLockedChapter(
  state: TitleState | undefined,
  dialog: OfferDialog,
  chapterNumber: number,
): OverlayContent {
  const heading = translate("Chapter {number} is locked", { number: chapterNumber });
  if (state === undefined) {
    return {
      kind: "message",
      heading,
      detail: translate("Your link does not include this chapter."),
    };
  }
  const { access, listing } = state;
  if (!access.versions.find(({ revision }) => revision === access.revision)?.is_on_sale) {
    const detail = translate("This version of the film is no longer on offer.");
    const run = () =>
      IS_EMBEDDED || IS_TELEVISION
        ? dialog.showOffers(heading, () => true)
        : location.assign(`../?title=${listing.id}`);
    return {
      kind: "message",
      heading,
      detail,
      action: { label: translate("See the current version"), run },
    };
  }
  const isRelevant = ({ scope }: Offer) =>
    scope.kind === "film" || (scope.kind === "chapter" && scope.chapter === chapterNumber);
  if (!listing.offers.some(isRelevant)) {
    return { kind: "message", heading, detail: translate("This chapter is not on offer.") };
  }
  const run = () =>
    dialog.showOffers(translate("Unlock chapter {number}", { number: chapterNumber }), isRelevant);
  const detail =
    access.ended_rentals.length > 0 ? translate("One of your rentals of this film has ended.") : "";
  return { kind: "message", heading, detail, action: { label: translate("See offers"), run } };
}
