// A film's page and prices in the storefront. Changes are a draft in this browser until published.

import type { OwnedTitle } from "../../generated/studio";
import { createElement } from "../../shared/dom";
import { formatError } from "../../shared/format";
import {
  type Content,
  createBlock,
  createButton,
  createCard,
  createField,
  createFileButton,
  createForm,
  createImage,
  createSelect,
  createText,
  saveFile,
} from "../controls";
import { type Listing, sendCommand } from "../storefront";
import type { ViewContext } from "./context";

const HOUR_S = 3600;
const DEFAULT_RENTAL_PERIOD_S = 48 * HOUR_S;
const VOUCHER_COUNT = 10;

type Control = HTMLInputElement | HTMLTextAreaElement | HTMLSelectElement;

/** Returns the form's values for what is published. An offer's field is named after its scope. */
function describeListing(film: OwnedTitle, listing: Listing | null): Record<string, string> {
  const {
    name = film.name,
    filmmaker = "",
    description = "",
    credits = "",
    currency = "EUR",
  } = listing ?? {};
  const hours = String((listing?.rental_period_s ?? DEFAULT_RENTAL_PERIOD_S) / HOUR_S);
  const prices = (listing?.offers ?? []).map(
    ({ scope, amount }) => [scope, amount ?? "0"] as const,
  );
  return { name, filmmaker, description, credits, currency, hours, ...Object.fromEntries(prices) };
}

function isChapterScope(scope: string): boolean {
  return scope.startsWith("chapter:");
}

/** Returns the values to publish. Another device may have changed `displayed` into `latest`. */
function selectChanges(
  draft: Record<string, string>,
  scopes: string[],
  isOtherRevision: boolean,
  { displayed, latest }: Record<"displayed" | "latest", Record<string, string>>,
): Record<string, string | undefined> {
  const hasNewCurrency = "currency" in draft && draft.currency !== latest.currency;
  const hasNewPrice = scopes.some((scope) => scope in draft);
  const hasUnseenPrice = scopes.some(
    (scope) => !(scope in draft) && displayed[scope] !== latest[scope],
  );
  if (
    hasNewCurrency
      ? hasUnseenPrice
      : hasNewPrice && (draft.currency ?? displayed.currency) !== latest.currency
  ) {
    throw new Error(
      "the prices or their currency have been changed meanwhile: open this tab again",
    );
  }
  // Another currency requires every price again, but a chapter's number may mean another chapter.
  const repeatedScopes = scopes.filter(
    (scope) => hasNewCurrency && !(isOtherRevision && isChapterScope(scope)),
  );
  return { ...Object.fromEntries(repeatedScopes.map((scope) => [scope, latest[scope]])), ...draft };
}

/** Returns each scope that can be offered, with its label. */
export function listScopes(film: OwnedTitle): Map<string, string> {
  return new Map([
    ["film", "Whole film"],
    ...film.chapters.map(
      ({ title }, index) => [`chapter:${index + 1}`, `${index + 1}. ${title}`] as const,
    ),
    ...film.tracks
      .filter(({ kind }) => kind === "subtitle")
      .map(({ name, label }) => [name, `${label} subtitles`] as const),
  ]);
}

function createControls(film: OwnedTitle) {
  const currencyNames = new Intl.DisplayNames("en", { type: "currency" });
  const currencies = Intl.supportedValuesOf("currency").map(
    (code) => [code, `${code} · ${currencyNames.of(code) ?? ""}`] as const,
  );
  const prices = Array.from(listScopes(film), ([name, ariaLabel]) =>
    createElement("input", {
      name,
      ariaLabel,
      type: "number",
      min: "0",
      step: "any",
      placeholder: "Not offered",
    }),
  );
  const fields = {
    name: createElement("input", { name: "name", required: true, dir: "auto" }),
    filmmaker: createElement("input", { name: "filmmaker", dir: "auto" }),
    description: createElement("textarea", { name: "description", rows: 5, dir: "auto" }),
    credits: createElement("textarea", { name: "credits", rows: 4, dir: "auto" }),
    currency: createSelect(currencies, "currency"),
    hours: createElement("input", {
      name: "hours",
      type: "number",
      min: "0",
      step: "any",
      required: true,
    }),
  };
  return { fields, prices };
}

export async function createPublisher(context: ViewContext, film: OwnedTitle): Promise<Content[]> {
  const { session, refreshView } = context;
  const {
    listing,
    denial,
    is_listed: isListed,
    merkle_root: publishedRoot,
  } = await sendCommand(session, film.id, { kind: "GetSummary" });
  // A draft has only the fields that were changed, so it does not undo another device's changes.
  const draft = (await session.records.get("draft", film.id)) ?? { values: {} };
  const chapters = JSON.stringify(film.chapters);
  if ((draft.chapters ?? chapters) !== chapters) {
    const entries = Object.entries(draft.values);
    draft.values = Object.fromEntries(entries.filter(([name]) => !isChapterScope(name)));
  }
  draft.chapters = chapters;
  const hadDraft = draft.poster !== undefined || Object.keys(draft.values).length > 0;
  const saveDraft = () => session.records.set("draft", film.id, draft);
  const { fields, prices } = createControls(film);
  const values = { ...describeListing(film, listing), ...draft.values };
  const controls = [...Object.values<Control>(fields), ...prices];
  for (const control of controls) {
    control.value =
      values[control.name] ?? (!listing && control.name.startsWith("subtitle:") ? "0" : "");
    control.oninput = () => {
      draft.values[control.name] = control.value;
      return saveDraft();
    };
  }
  const poster =
    draft.poster ??
    (listing?.poster_url && new URL(`${listing.poster_url}&size=page`, session.storefrontUrl).href);
  const preview = createBlock("poster", poster ? createImage(poster) : "");
  const choosePoster = async (file: File) => {
    draft.poster = new Blob([await file.arrayBuffer()], { type: file.type });
    preview.replaceChildren(createImage(draft.poster));
    await saveDraft();
  };
  const releasesLatest = createElement("input", {
    type: "checkbox",
    checked: publishedRoot === null || (Boolean(denial) && publishedRoot !== film.root),
  });
  const releaseField = createElement(
    "label",
    { className: "notice warning" },
    releasesLatest,
    " Also put my latest edits of the film on sale.",
    denial ? "" : " Viewers now get an earlier version.",
  );
  releaseField.hidden = [null, film.root].includes(publishedRoot);
  const discardDraft = async (confirmation?: string) => {
    await session.records.delete("draft", film.id);
    await refreshView(confirmation);
  };
  const publish = async () => {
    if (prices.every(({ name, value }) => value === "" || name.startsWith("subtitle:"))) {
      throw new Error("set a price for the whole film or for a chapter; 0 makes it free");
    }
    const { listing: latest, merkle_root: rootOnSale } = await sendCommand(session, film.id, {
      kind: "GetSummary",
    });
    const isOtherRevision = rootOnSale !== film.root;
    if (
      isOtherRevision &&
      !releasesLatest.checked &&
      Object.keys(draft.values).some(isChapterScope)
    ) {
      throw new Error(
        releaseField.hidden
          ? "another version has been put on sale meanwhile: open this tab again"
          : "these chapters belong to your latest edits, which are not on sale: to change a chapter's price, also put the edits on sale",
      );
    }
    const scopes = prices.map(({ name }) => name);
    const changes = latest
      ? selectChanges(draft.values, scopes, isOtherRevision, {
          displayed: describeListing(film, listing),
          latest: describeListing(film, latest),
        })
      : Object.fromEntries(controls.map(({ name, value }) => [name, value]));
    await sendCommand(session, film.id, {
      kind: "Publish",
      released_root: releasesLatest.checked ? film.root : undefined,
      name: changes.name,
      filmmaker: changes.filmmaker,
      description: changes.description,
      credits: changes.credits,
      currency: changes.currency,
      rental_period_s: changes.hours ? Math.round(Number(changes.hours) * HOUR_S) : undefined,
      offers: scopes
        .filter(
          (scope) => scope in changes && (changes[scope] || scope in describeListing(film, latest)),
        )
        .map((scope) => `${scope}=${changes[scope] ? Number(changes[scope]) : "none"}`),
      poster: draft.poster && new Uint8Array(await draft.poster.arrayBuffer()),
    }).catch((cause: unknown) => {
      throw formatError(cause).includes("the chapters have changed")
        ? new Error("the chapters have changed: enter each chapter's price again, or clear it", {
            cause,
          })
        : cause;
    });
    await discardDraft("Published. Viewers can rent it now.");
  };
  const main = createBlock(
    "view",
    createCard(
      "Film page",
      createBlock(
        "grid",
        createField("Title", fields.name),
        createField("Filmmaker", fields.filmmaker),
      ),
      createField("Description", fields.description),
      createField("Credits", fields.credits),
    ),
    createCard(
      "Prices",
      createBlock(
        "grid",
        createField("Currency", fields.currency),
        createField("Rental period in hours", fields.hours),
      ),
      createText(
        "Enter 0 for free. What has no price is not offered separately; subtitles need a price to be available.",
        "muted small",
      ),
      createBlock(
        "list",
        ...prices.map((input) => createBlock("", createText(input.ariaLabel ?? "", "grow"), input)),
      ),
    ),
  );
  const side = createCard(
    "Poster",
    preview,
    createText("JPEG, PNG or WebP of up to 8 MB, best in the proportions 2:3.", "muted small"),
    createFileButton("Choose a poster", (file) => void choosePoster(file)),
  );
  const explanation = createText(
    "What you type is kept as a draft in this browser. Publishing gives the storefront the keys of this film, and of no other.",
    "muted small",
  );
  return [
    isListed ? createListingActions(context, film, denial) : "",
    hadDraft
      ? createBlock(
          "notice row spread",
          "This is your unpublished draft.",
          createButton("Discard draft", () => discardDraft(), "compact"),
        )
      : "",
    createForm(
      isListed && !denial ? "Publish changes" : "Publish",
      publish,
      createBlock("columns", main, side),
      releaseField,
      explanation,
    ),
  ];
}

function createListingActions(
  { session, refreshView }: ViewContext,
  film: OwnedTitle,
  denial?: string,
): HTMLElement {
  const unpublish = async () => {
    await sendCommand(session, film.id, { kind: "Unpublish" });
    await refreshView("Unpublished. Current rentals continue.");
  };
  const unpublishButton = createButton("Unpublish", unpublish, "danger compact");
  if (denial) {
    const text = `The version that you published cannot be rented: ${denial}.`;
    return createBlock("card row spread", text, unpublishButton);
  }
  const downloadVouchers = async () => {
    const { codes } = await sendCommand(session, film.id, {
      kind: "CreateVouchers",
      count: VOUCHER_COUNT,
    });
    saveFile(new Blob([codes.join("\n")]), "vouchers.txt");
  };
  const href = `${session.storefrontUrl.href}?title=${film.id}`;
  const actions = [
    createElement(
      "a",
      { className: "button compact", href, target: "_blank" },
      "View in the storefront",
    ),
    createButton(`Create ${VOUCHER_COUNT} vouchers`, downloadVouchers, "compact"),
    unpublishButton,
  ];
  return createBlock("card row spread", "This film is on sale.", createBlock("row", ...actions));
}
