// A film's page and prices in the storefront. Changes are a draft in this browser until published.

import {
  DECIMAL_ERROR_TEXT,
  describeDecimalError,
  isAmbiguousPrice,
  parseDecimal,
} from "../../shared/decimal-input";
import { createElement } from "../../shared/dom";
import { formatError } from "../../shared/format";
import { HttpError } from "../../shared/http";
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
} from "../controls";
import { type FormValues, isChapterScope, ListingDraft } from "../listing-draft";
import { getSaleState } from "../sale-state";
import { type ListedFilm, type Listing, sendCommand } from "../storefront";
import type { ViewContext } from "./context";
import { describeDetails, DetailFields } from "./details";
import { watchListing } from "./listing-status";
import { describeSchedule, ScheduleFields } from "./schedule";

const HOUR_S = 3600;
const DEFAULT_RENTAL_PERIOD_S = 48 * HOUR_S;
/** The storefront's limit of 100 years. */
const MAX_RENTAL_HOURS = 100 * 366 * 24;
const HTTP_CONFLICT = 409;

const STALE_LISTING_TEXT =
  "Nothing was published, because the listing has changed since you opened it. The form now shows the current listing with your draft: check it, and publish again.";

type Control = HTMLInputElement | HTMLTextAreaElement | HTMLSelectElement;

/** Returns the form's values for what is published. */
function describeListing(film: ListedFilm, listing: Listing | null): FormValues {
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
  return {
    name,
    filmmaker,
    description,
    credits,
    sites: listing?.embed_sites?.join(" ") ?? "",
    currency,
    hours,
    ...describeDetails(listing),
    ...describeSchedule(listing),
    ...Object.fromEntries(prices),
  };
}

/** Returns each scope that can be offered, with its label. */
export function listScopes(film: ListedFilm): Map<string, string> {
  return new Map([
    ["film", "Whole film"],
    ...film.chapters.map(
      ({ title }, index) => [`chapter:${index + 1}`, `${index + 1}. ${title}`] as const,
    ),
    ...film.tracks
      .filter(({ kind }) => kind === "subtitle")
      .map(
        ({ name, label }) =>
          [name, label.startsWith("Subtitles") ? label : `${label} subtitles`] as const,
      ),
  ]);
}

function getLabel(control: Control): string {
  return control.ariaLabel ?? control.closest("label")?.firstChild?.textContent ?? control.name;
}

function createControls(film: ListedFilm) {
  const currencyNames = new Intl.DisplayNames("en", { type: "currency" });
  const currencies = Intl.supportedValuesOf("currency").map(
    (code) => [code, `${code} · ${currencyNames.of(code) ?? ""}`] as const,
  );
  const prices = Array.from(listScopes(film), ([name, ariaLabel]) =>
    createElement("input", {
      name,
      ariaLabel,
      inputMode: "decimal",
      placeholder: "Not offered",
    }),
  );
  const fields = {
    name: createElement("input", { name: "name", required: true, dir: "auto" }),
    filmmaker: createElement("input", { name: "filmmaker", dir: "auto" }),
    description: createElement("textarea", { name: "description", rows: 5, dir: "auto" }),
    credits: createElement("textarea", { name: "credits", rows: 4, dir: "auto" }),
    sites: createElement("input", { name: "sites", placeholder: "https://example.org" }),
    currency: createSelect(currencies, "currency"),
    hours: createElement("input", {
      name: "hours",
      max: String(MAX_RENTAL_HOURS),
      inputMode: "decimal",
      required: true,
    }),
  };
  return { fields, prices };
}

export async function createPublisher(context: ViewContext, film: ListedFilm): Promise<Content[]> {
  const { session, signal, refreshView } = context;
  const summary = await sendCommand(session, film.id, { kind: "GetSummary" });
  const { listing, denial, is_listed: isListed, merkle_root: publishedRoot } = summary;
  const published = describeListing(film, listing);
  const draft = await ListingDraft.open(session.records, film, listing, published, signal);
  const { fields, prices } = createControls(film);
  const schedule = new ScheduleFields(listing);
  const details = new DetailFields(context, film, listing);
  const controls = [
    ...Object.values<Control>({ ...fields, ...schedule.controls }),
    ...details.controls,
    ...prices,
  ];
  const [preview, draftNotices] = [createBlock("poster"), createBlock("stack")];
  const discardDraft = () =>
    draft
      .prepareRemoval()()
      .then(() => refreshView());
  const isNewSubtitle = (name: string) =>
    name.startsWith("subtitle:") && !listing?.subtitle_scopes.includes(name);
  const getInitialAmount = (name: string) => {
    const { [name]: amount = listing ? listing.new_subtitle_amount : "0" } =
      listing?.absent_subtitles ?? {};
    return isNewSubtitle(name) ? (amount ?? "") : "";
  };
  const renderDraft = () => {
    const drafted = draft.getValues();
    // The storefront withdraws a former trailer's free offer, unless the publication has a price.
    const isFormerTrailer = published.trailer_of && drafted.trailer_of === "";
    const values: FormValues = {
      ...draft.getPublishedValues(),
      ...(isFormerTrailer && { film: "" }),
      ...drafted,
    };
    for (const control of controls) {
      const value = values[control.name] ?? getInitialAmount(control.name);
      // An assignment would move the caret.
      if (control.value !== value) {
        control.value = value;
      }
    }
    schedule.showTimeZone(draft.getTimeZone());
    details.render();
    const poster =
      draft.poster ??
      (listing?.poster_url &&
        new URL(`${listing.poster_url}&size=page`, session.storefrontUrl).href);
    preview.replaceChildren(poster ? createImage(poster) : "");
    draftNotices.replaceChildren(...createDraftNotices(draft, controls, discardDraft, renderDraft));
  };
  draft.onchange = renderDraft;
  for (const control of controls) {
    control.oninput = () => {
      const saved = draft.setValue(control.name, control.value);
      if (["trailer_of", "time_zone"].includes(control.name)) {
        renderDraft();
      }
      return saved;
    };
  }
  const choosePoster = async (file: File) => {
    const poster = new Blob([await file.arrayBuffer()], { type: file.type });
    preview.replaceChildren(createImage(poster));
    await draft.setPoster(poster);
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
  const publish = async () => {
    details.commitChoices();
    for (const input of [fields.hours, ...prices]) {
      const message = describeDecimalError(input);
      if (message) {
        throw new Error(`${getLabel(input)}: ${message}`);
      }
    }
    const currency = fields.currency.value;
    const ambiguous = prices.find(
      ({ name, value }) =>
        (value !== published[name] || currency !== published.currency) &&
        isAmbiguousPrice(value, currency),
    );
    if (ambiguous) {
      throw new Error(`${getLabel(ambiguous)}: ${DECIMAL_ERROR_TEXT}`);
    }
    const hasNoPrice = prices.every(
      ({ name, value }) => value === "" || name.startsWith("subtitle:"),
    );
    if (hasNoPrice && !details.isTrailer()) {
      throw new Error("set a price for the whole film or for a chapter; 0 makes it free");
    }
    const [values, poster, removeDraft] = [draft.getValues(), draft.poster, draft.prepareRemoval()];
    const isOtherRevision = publishedRoot !== film.root;
    if (isOtherRevision && !releasesLatest.checked && Object.keys(values).some(isChapterScope)) {
      throw new Error(
        "these chapters belong to your latest edits, which are not on sale: to change a chapter's price, also put the edits on sale",
      );
    }
    const scopes = prices.map(({ name }) => name);
    // Another currency requires every price again, but a chapter's number may mean another chapter.
    const isRepeated = (name: string) =>
      currency !== published.currency &&
      scopes.includes(name) &&
      !(isOtherRevision && isChapterScope(name)) &&
      !isNewSubtitle(name);
    // The storefront would give such a track a price even if its field is empty.
    const isReleased = (name: string) => releasesLatest.checked && isNewSubtitle(name);
    const changes = Object.fromEntries(
      controls
        .filter(({ name }) => !listing || name in values || isRepeated(name) || isReleased(name))
        .map(({ name, value }) => [name, value]),
    );
    try {
      await sendCommand(session, film.id, {
        kind: "Publish",
        base_version: summary.listing_version ?? undefined,
        released_root: releasesLatest.checked ? film.root : undefined,
        name: changes.name,
        filmmaker: changes.filmmaker,
        description: changes.description,
        credits: changes.credits,
        embed_sites: changes.sites,
        details: details.selectChanges(changes),
        currency: changes.currency,
        rental_period_s: changes.hours
          ? Math.round(parseDecimal(changes.hours) * HOUR_S)
          : undefined,
        offers: scopes
          .filter(
            (scope) =>
              scope in changes && (changes[scope] || scope in published || isReleased(scope)),
          )
          .map((scope) => `${scope}=${changes[scope] ? parseDecimal(changes[scope]) : "none"}`),
        ...schedule.getChanges(
          "time_zone" in values
            ? "current"
            : "time_zone" in draft.getOutdatedValues()
              ? "outdated"
              : "none",
        ),
        poster: poster && new Uint8Array(await poster.arrayBuffer()),
      });
    } catch (cause) {
      if (cause instanceof HttpError && cause.status === HTTP_CONFLICT) {
        return refreshView(STALE_LISTING_TEXT, "warning");
      }
      // The storefront's advice names an option of the command line.
      const reason = /the chapters have changed|the price of chapter:\d+ is in \w+/.exec(
        formatError(cause),
      );
      const advice = "enter each chapter's price again, or clear it";
      throw reason ? new Error(`${reason[0].replace(":", " ")}: ${advice}`, { cause }) : cause;
    }
    await removeDraft();
    const latest = await sendCommand(session, film.id, { kind: "GetSummary" }).catch(() => null);
    await refreshView(describePublication(latest?.listing));
  };
  const nameHint =
    published.name === film.name ? "" : `Outside the storefront, it is named “${film.name}”.`;
  const main = createBlock(
    "view",
    createCard(
      "Film page",
      createBlock(
        "grid",
        createField("Title", fields.name, nameHint),
        createField("Filmmaker", fields.filmmaker),
      ),
      createField("Description", fields.description),
      createField("Credits", fields.credits),
      createField("Sites that may embed the film", fields.sites),
    ),
    details.createCard(),
    createCard(
      "Prices",
      createBlock(
        "grid",
        createField("Currency", fields.currency),
        createField("Rental period in hours", fields.hours),
      ),
      createText(
        "Enter 0 for free. What has no price is not offered separately. Free subtitles come with every rental, and subtitles without a price are hidden.",
        "muted small",
      ),
      createBlock(
        "list",
        ...prices.map((input) => createBlock("", createText(input.ariaLabel ?? "", "grow"), input)),
      ),
    ),
    details.createRightsCard(),
    schedule.createCard(),
  );
  const side = createCard(
    "Poster",
    preview,
    createText("JPEG, PNG or WebP of up to 8 MB, best in the proportions 2:3.", "muted small"),
    createFileButton("Choose a poster", (file) => void choosePoster(file)),
  );
  const explanation = createText(
    `What you type is kept as a draft in this browser.${film.share ? "" : " Publishing gives the storefront the keys of this film, and of no other."}`,
    "muted small",
  );
  // The notices name the controls by their labels, which exist only now.
  renderDraft();
  return [
    watchListing(context, film, summary),
    draftNotices,
    createForm(
      isListed && !denial ? "Publish changes" : "Publish",
      publish,
      createBlock("columns", main, side),
      releaseField,
      explanation,
    ),
  ];
}

function describePublication(listing?: Listing | null): string {
  if (!listing || listing.showing) {
    return "Published.";
  }
  const { phase, text } = getSaleState(listing);
  return `Published. ${phase === "open" ? "Viewers can rent it now." : text}`;
}

/** Returns why the outdated `value` is not published, unless publishing it would change nothing. */
function describeConflict(
  draft: ListingDraft,
  control: Control,
  value: string,
): string | undefined {
  if (draft.isForOtherCut(control.name)) {
    return "the chapters have changed since";
  }
  if (control.name === "time_zone") {
    return `the premiere stays announced in ${draft.published.time_zone}, which was published after`;
  }
  return control.value === value ? undefined : "the form shows what was published after";
}

function createDraftNotices(
  draft: ListingDraft,
  controls: Control[],
  discardDraft: () => Promise<void>,
  renderDraft: () => void,
): HTMLElement[] {
  const outdated = draft.getOutdatedValues();
  const entered = { ...outdated, ...draft.getValues() };
  const conflicts = Object.entries(entered).flatMap(([name, value]) => {
    const control = controls.find((each) => each.name === name);
    if (control === undefined) {
      const text = `You entered “${value}” for ${name.replace(":", " ")}, which the film no longer has.`;
      return value === "" ? [] : [createText(text, "notice warning")];
    }
    const cause = name in outdated && describeConflict(draft, control, value);
    if (!cause) {
      return [];
    }
    const text = `${getLabel(control)}: ${cause} you entered “${value}”.`;
    const restore = () => draft.setValue(control.name, value).then(renderDraft);
    const button = createButton("Use my value", restore, "compact");
    return [createBlock("notice warning row spread", createText(text, "grow"), button)];
  });
  if (!draft.poster && Object.keys(entered).length === 0) {
    return [];
  }
  const discard = createButton("Discard draft", discardDraft, "compact");
  return [
    createBlock("notice row spread", "This is your unpublished draft.", discard),
    ...conflicts,
  ];
}
