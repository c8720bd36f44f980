// The passes that include a film: their terms, the owners' consents, and a form to propose one.

import type { OwnedTitle } from "../../generated/studio";
import {
  DECIMAL_ERROR_TEXT,
  describeDecimalError,
  isAmbiguousPrice,
  parseDecimal,
} from "../../shared/decimal-input";
import { createElement } from "../../shared/dom";
import {
  confirmAction,
  type Content,
  createBadge,
  createBlock,
  createButton,
  createCard,
  createField,
  createForm,
  createSelect,
  createTable,
  createText,
  formatDate,
  saveFile,
} from "../controls";
import { describeRefreshFailure, pollWhileConnected } from "../polling";
import { type Listing, type Pass, sendCommand } from "../storefront";
import type { ViewContext } from "./context";

const PROPOSAL_MESSAGE =
  "Proposed. Ask the other owners to agree under Passes on their films' pages.";

function createPassCard(context: ViewContext, film: OwnedTitle, pass: Pass): HTMLElement {
  const { session, refreshView } = context;
  const hasConsent = pass.films.some((each) => each.title_id === film.id && each.has_consent);
  const toggleConsent = async () => {
    const consequence = "Its sale ends for all of its films. Sold passes continue.";
    if (
      hasConsent &&
      !(await confirmAction(`Withdraw from ${pass.name}?`, consequence, "Withdraw"))
    ) {
      return;
    }
    const command = { kind: "SetPassConsent", pass_id: pass.id, is_given: !hasConsent } as const;
    await sendCommand(session, film.id, command);
    await refreshView(
      hasConsent ? "The sale has ended. Sold passes continue." : "You have agreed.",
    );
  };
  const remainingCount = pass.voucher_count - pass.created_voucher_count;
  const downloadVouchers = async () => {
    const command = {
      kind: "CreatePassVouchers",
      pass_id: pass.id,
      count: remainingCount,
    } as const;
    const { codes } = await sendCommand(session, film.id, command);
    saveFile(new Blob([codes.join("\n")]), "vouchers.txt");
    await refreshView("The codes are in vouchers.txt.");
  };
  const downloadAgain = async () => {
    const command = { kind: "ListPassVouchers", pass_id: pass.id } as const;
    const { codes } = await sendCommand(session, film.id, command);
    saveFile(new Blob([codes.join("\n")]), "vouchers.txt");
    await refreshView(`Unused codes in vouchers.txt: ${codes.length}.`);
  };
  const href = `${session.storefrontUrl.href}?pass=${pass.id}`;
  const removeFilm = async (id: string) => {
    // The card can be one poll old, and a proposal with an unpublished film is refused.
    const { passes } = await sendCommand(session, film.id, { kind: "ListPasses" });
    const { films } = passes.find((each) => each.id === pass.id) ?? pass;
    const keptFilms = films.filter((each) => each.title_id !== id && each.is_published);
    const names = films.filter((each) => !keptFilms.includes(each)).map((each) => each.name);
    const consequence =
      "You withdraw from this pass, and propose one with the same terms and the other films. Their owners must agree again.";
    if (!(await confirmAction(`Propose it without ${names.join(", ")}?`, consequence, "Propose"))) {
      return;
    }
    const [price = "", currency = ""] = pass.price.split(" ");
    await sendCommand(session, film.id, {
      kind: "ProposePass",
      collection: pass.name,
      price,
      currency,
      starts_at: pass.starts_at,
      ends_at: pass.ends_at,
      voucher_count: pass.voucher_count,
      title_ids: [
        film.id,
        ...keptFilms.map((each) => each.title_id).filter((each) => each !== film.id),
      ],
    });
    const command = { kind: "SetPassConsent", pass_id: pass.id, is_given: false } as const;
    await sendCommand(session, film.id, command);
    await refreshView(PROPOSAL_MESSAGE);
  };
  const rows = pass.films.map((each) => [
    createElement("bdi", {}, [each.name, each.filmmaker].filter(Boolean).join(" · ")),
    each.share,
    createBlock(
      "row",
      each.has_consent ? createBadge("Agreed", "ok") : createBadge("Not agreed", "warning"),
      pass.is_proposer && hasConsent && each.title_id !== film.id
        ? createButton("Leave out", () => removeFilm(each.title_id))
        : "",
    ),
  ]);
  const dates = `from ${formatDate(pass.starts_at)} until ${formatDate(pass.ends_at)}`;
  return createCard(
    pass.name,
    createBlock("row", pass.is_on_sale ? createBadge("On sale", "ok") : createBadge("Not on sale")),
    createText(
      `${pass.price} opens these films ${dates}, whatever their own prices and windows. Vouchers that its proposer may give away: ${pass.voucher_count}.`,
    ),
    createTable(["Film", "Share", "Owner"], rows),
    createBlock(
      "row",
      createButton(
        hasConsent ? "Withdraw" : "Agree",
        toggleConsent,
        hasConsent ? "danger" : "primary",
      ),
      pass.is_proposer && remainingCount > 0
        ? createButton(`Create the vouchers (${remainingCount})`, downloadVouchers)
        : "",
      pass.is_proposer && pass.created_voucher_count > 0
        ? createButton("Download the unused vouchers again", downloadAgain)
        : "",
      createElement("a", { className: "button", href, target: "_blank" }, "View in the storefront"),
    ),
  );
}

/** Replaces the cards only when a pass has changed, so that the focus stays. */
async function watchPasses(context: ViewContext, film: OwnedTitle): Promise<HTMLElement> {
  const [cards, warning] = [createBlock("view"), createText("", "notice warning")];
  let shownJson = "";
  const update = async () => {
    const { passes } = await sendCommand(context.session, film.id, { kind: "ListPasses" });
    if (JSON.stringify(passes) !== shownJson) {
      shownJson = JSON.stringify(passes);
      cards.replaceChildren(...passes.map((pass) => createPassCard(context, film, pass)));
    }
    warning.textContent = "";
  };
  await update();
  return pollWhileConnected(createBlock("stack", warning, cards), () =>
    update().catch((error: unknown) => {
      warning.textContent = describeRefreshFailure(error);
    }),
  );
}

/** Returns the Unix time of the local midnight that is `dayCount` days after `date` begins. */
function getMidnight(date: string, dayCount: number): number {
  // Local arithmetic would keep the hour of a day that starts at 01:00.
  const day = new Date(date);
  return (
    new Date(day.getUTCFullYear(), day.getUTCMonth(), day.getUTCDate() + dayCount).getTime() / 1000
  );
}

function createProposalForm(
  { session, refreshView }: ViewContext,
  film: OwnedTitle,
  listing: Listing,
): HTMLElement {
  const { currency } = listing;
  const collection = createSelect(listing.details.collections.map((name) => [name, name] as const));
  const price = createElement("input", { inputMode: "decimal", required: true });
  const createDate = () =>
    createElement("input", { type: "date", min: "2000-01-01", max: "2100-01-01", required: true });
  const [firstDay, lastDay] = [createDate(), createDate()];
  const vouchers = createElement("input", {
    type: "number",
    min: "0",
    max: "100000",
    defaultValue: "0",
  });
  [collection.id, price.id, firstDay.id, lastDay.id, vouchers.id] = [
    "pass-collection",
    `pass-price-${currency}`,
    "pass-first-day",
    "pass-last-day",
    "pass-vouchers",
  ];
  const propose = async () => {
    const priceError = isAmbiguousPrice(price.value, currency)
      ? DECIMAL_ERROR_TEXT
      : describeDecimalError(price);
    if (priceError) {
      throw new Error(`Price: ${priceError}`);
    }
    await sendCommand(session, film.id, {
      kind: "ProposePass",
      collection: collection.value,
      price: String(parseDecimal(price.value)),
      currency,
      starts_at: getMidnight(firstDay.value, 0),
      ends_at: getMidnight(lastDay.value, 1),
      voucher_count: Number(vouchers.value),
      title_ids: [],
    });
    price.form?.reset();
    await refreshView(PROPOSAL_MESSAGE);
  };
  return createCard(
    "Propose a pass",
    createForm(
      "Propose",
      propose,
      createBlock(
        "grid",
        createField("Collection", collection),
        createField(`Price in ${currency}`, price),
        createField("Vouchers", vouchers),
        createField("First day", firstDay),
        createField("Last day", lastDay),
      ),
      createText(
        "The pass has the films that the collection has now, and its price is divided equally among them. Days are in this computer's time zone. Nothing can be changed later.",
        "muted small",
      ),
    ),
  );
}

export async function createPasses(context: ViewContext, film: OwnedTitle): Promise<Content[]> {
  const { listing } = await sendCommand(context.session, film.id, { kind: "GetSummary" });
  return [
    createText(
      "A pass opens a collection of several members' films for one payment. It is on sale while every owner agrees, and every film is published, plays and has no premiere ahead.",
    ),
    listing ? await watchPasses(context, film) : "",
    listing?.details.collections.length
      ? createProposalForm(context, film, listing)
      : createText(
          "To propose one, publish this film in a collection under Storefront.",
          "empty-state",
        ),
  ];
}
