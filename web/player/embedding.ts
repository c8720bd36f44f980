// The player in another site's frame. That site can cover or move the frame, so the frame shows no
// price, voucher field or payment link. It opens the title's page in a window instead.

import { setViewerToken } from "../shared/http";
import { OfferDialog } from "../shared/offer-dialog";
import type { Offer, TitleState } from "../shared/rentals";
import { readItem, writeItem } from "../shared/storage";
import { showOnlyPlayer } from "./presentation";

export const IS_EMBEDDED = parent !== window;

function generateToken(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Returns the offer that needs no other window or device. A premiere's seats are limited. */
export function findFreeFilm(state: TitleState | undefined): Offer | undefined {
  const offers = state?.listing.showing ? undefined : state?.listing.offers;
  return offers?.find(({ scope, price }) => scope.kind === "film" && price === null);
}

/** Identifies the viewer by a token, because a frame may get no cookies. */
export class EmbeddedOffers extends OfferDialog {
  readonly #titleId: string;
  #window: Window | null = null;

  constructor(titleId: string, refresh: () => Promise<void>) {
    super(refresh);
    this.#titleId = titleId;
    // With one key for all titles, embedding another would start the period of its rental.
    const storageKey = `blindcast.player.viewer.v1.${titleId}`;
    const saveToken = (token: string) => {
      setViewerToken(token);
      writeItem(storageKey, token);
    };
    saveToken((readItem(storageKey) as string | null) ?? generateToken());
    addEventListener("message", ({ source, origin, data }: MessageEvent<string>) => {
      if (source === this.#window && origin === location.origin) {
        this.#window?.close();
        saveToken(data);
        void refresh();
      }
    });
    showOnlyPlayer("embedded");
  }

  override showOffers(): void {
    this.#window?.close();
    this.#window = open(`../?title=${this.#titleId}&embed`, "_blank", "popup,width=900,height=800");
  }
}
