// What is published of a film, and the actions on it: vouchers, unpublishing and canceling a premiere.

import { createElement } from "../../shared/dom";
import { formatStart } from "../../shared/showing";
import { confirmAction, createBlock, createButton, createText, saveFile } from "../controls";
import { describeRefreshFailure, pollWhileConnected } from "../polling";
import { getSaleState } from "../sale-state";
import { type ListedFilm, sendCommand, type Summary } from "../storefront";
import type { ViewContext } from "./context";

const VOUCHER_COUNT = 10;

/** The actions stay those of `summary`, so that nothing changes between a look and a click. */
export function watchListing(
  context: ViewContext,
  film: ListedFilm,
  summary: Summary,
): HTMLElement {
  const { session, refreshView } = context;
  const [sale, premiere] = [createElement("span"), createElement("span")];
  const failure = createText("", "notice warning");
  const showTexts = ({ listing, denial }: Summary) => {
    sale.textContent = denial
      ? `The version that you published cannot be rented: ${denial}.`
      : listing && getSaleState(listing).text;
    const showing = listing?.showing;
    premiere.textContent = showing
      ? `The premiere is on ${formatStart(showing, showing.time_zone)}. Tickets sold: ${showing.ticket_count}.`
      : "";
    failure.textContent = "";
  };
  const warning = createBlock(
    "notice warning row spread",
    "This listing has changed since you opened it.",
    createButton("Show the current listing", () => refreshView(), "compact"),
  );
  const element = createBlock(
    "stack",
    failure,
    summary.is_listed && summary.price_warning
      ? createText(summary.price_warning, "notice warning")
      : "",
    summary.is_listed
      ? createBlock("card row spread", sale, createListingActions(context, film, summary))
      : "",
    summary.listing?.showing
      ? createBlock("card row spread", premiere, createCancelButton(context, film, summary))
      : "",
  );
  showTexts(summary);
  const showLatest = (latest: Summary) => {
    showTexts(latest);
    const isChanged =
      latest.listing_version !== summary.listing_version || latest.denial !== summary.denial;
    if (isChanged && !element.contains(warning)) {
      element.replaceChildren(warning);
    }
  };
  return pollWhileConnected(element, () =>
    sendCommand(session, film.id, { kind: "GetSummary" }).then(showLatest, (error: unknown) => {
      failure.textContent = describeRefreshFailure(error);
    }),
  );
}

function createCancelButton(
  { session, refreshView }: ViewContext,
  film: ListedFilm,
  { listing_version: version }: Summary,
): HTMLElement {
  const cancelShowing = async () => {
    const consequence = "Every ticket is refunded, and the film is taken off sale.";
    if (await confirmAction("Cancel the premiere?", consequence, "Refund all tickets")) {
      await sendCommand(session, film.id, {
        kind: "Publish",
        base_version: version ?? undefined,
        offers: [],
        showing: { kind: "Cancel" },
      });
      await refreshView("The premiere is canceled.");
    }
  };
  return createButton("Cancel the premiere", cancelShowing, "danger compact");
}

function createListingActions(
  { session, refreshView }: ViewContext,
  film: ListedFilm,
  { denial, listing }: Summary,
): HTMLElement {
  const unpublish = async () => {
    await sendCommand(session, film.id, { kind: "Unpublish" });
    await refreshView("Unpublished. Current rentals continue.");
  };
  const unpublishButton = createButton("Unpublish", unpublish, "danger compact");
  if (denial) {
    return unpublishButton;
  }
  const downloadVouchers = async () => {
    const { codes } = await sendCommand(session, film.id, {
      kind: "CreateVouchers",
      count: VOUCHER_COUNT,
    });
    saveFile(new Blob([codes.join("\n")]), "vouchers.txt");
  };
  // These vouchers are for the whole film.
  const hasVouchers = !film.share && listing?.offers.some(({ scope }) => scope === "film");
  const href = `${session.storefrontUrl.href}?title=${film.id}`;
  const actions = [
    createElement(
      "a",
      { className: "button compact", href, target: "_blank" },
      "View in the storefront",
    ),
    hasVouchers
      ? createButton(`Create ${VOUCHER_COUNT} vouchers`, downloadVouchers, "compact")
      : "",
    unpublishButton,
  ];
  return createBlock("row", ...actions);
}
