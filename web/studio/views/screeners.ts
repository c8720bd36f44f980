// Private links to a film. The routers keep their list, encrypted with the member's key.

import type { OwnedTitle } from "../../generated/studio";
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
  createText,
  formatDate,
} from "../controls";
import type { DelegatedScreener, ListedFilm } from "../storefront";
import type { ViewContext } from "./context";

const MAX_LABEL_LENGTH = 200;
const DAY_S = 24 * 3600;
const LIFETIMES_IN_DAYS = [
  ["7", "After 7 days"],
  ["2", "After 2 days"],
  ["30", "After 30 days"],
  ["180", "After 180 days"],
  ["", "Never"],
] as const;

export async function createScreeners(context: ViewContext, film: OwnedTitle): Promise<Content[]> {
  const { studio, records } = context.session;
  // An earlier Studio kept its list in the browser.
  for (const link of await records.listAll("link", film.id)) {
    await studio.saveScreener(
      film.id,
      link,
      link.label.slice(0, MAX_LABEL_LENGTH),
      link.createdMs / 1000,
    );
    await records.delete("link", `${film.id}/${link.ticket_id}`);
  }
  const { screeners: links } = await studio.listScreeners(film.id);
  const createLink = async (label: string, chapter?: number, lifetimeS?: number) => {
    const chapterNumbers = Uint32Array.from(chapter ? [chapter] : []);
    const terms = await studio.createLinkTerms(film.id, chapterNumbers, lifetimeS);
    if (chapter && terms.root !== film.root) {
      throw new Error("the film has been changed meanwhile: open this tab again");
    }
    await studio.saveScreener(film.id, terms, label, Date.now() / 1000);
  };
  const rows = links.map(({ terms, label, is_revoked }) => {
    const numbers = terms.chapter_numbers;
    const content = numbers.length > 0 ? `Chapter ${numbers.join()}` : "Whole film";
    return createScreenerRow(
      context,
      { label, content, is_revoked, expires_at: terms.expires_at ?? null },
      () => revokeTicket(context, film, terms.ticket_id),
      () => studio.issueLink(film.id, terms),
    );
  });
  const pasted = createElement("input", { id: "revoked-link", required: true, spellcheck: false });
  const revokePasted = async () => {
    const ticketId = await studio.findTicket(film.id, pasted.value.trim());
    await revokeTicket(context, film, ticketId, pasted.form);
  };
  const main = createBlock(
    "view",
    createScreenerList("Your screeners", rows),
    createCard(
      "Revoke another link",
      createForm(
        "Revoke this link",
        revokePasted,
        createField("Link", pasted, "For a link without a label, from the command line."),
      ),
    ),
  );
  const form = createScreenerForm(context, film, film.export_id.join(), createLink);
  return [createBlock("columns", main, form)];
}

export function createScreenerList(heading: string, rows: HTMLElement[]): HTMLElement {
  const emptyText =
    "No screeners yet. A screener plays for anyone who has its link, with no payment.";
  return createCard(
    heading,
    rows.length > 0 ? createBlock("list", ...rows) : createText(emptyText, "empty-state"),
  );
}

/** A chosen chapter is kept across a refresh only while `version` stays the same. */
export function createScreenerForm(
  { refreshView }: ViewContext,
  film: ListedFilm,
  version: string,
  createLink: (label: string, chapter?: number, lifetimeS?: number) => Promise<unknown>,
): HTMLElement {
  const label = createElement("input", {
    required: true,
    pattern: ".*\\S.*",
    dir: "auto",
    maxLength: MAX_LABEL_LENGTH,
  });
  const lifetime = createSelect(LIFETIMES_IN_DAYS);
  const chapter = createSelect([
    ["", "The whole film"],
    ...film.chapters.map(
      ({ title }, index) => [String(index + 1), `${index + 1}. ${title}`] as const,
    ),
  ]);
  [label.id, lifetime.id, chapter.id] = [
    "screener-label",
    "screener-lifetime",
    `screener-chapter-${version}`,
  ];
  const submit = async () => {
    await createLink(
      label.value,
      Number(chapter.value) || undefined,
      Number(lifetime.value) * DAY_S || undefined,
    );
    label.form?.reset();
    await refreshView();
  };
  const hint = film.share ? "The owner and all co-producers see this." : "Only you see this.";
  const fields = [
    createField("Who is it for?", label, hint),
    createField("Shows", chapter),
    createField("Expires", lifetime),
  ];
  return createCard("New screener", createForm("Create screener", submit, ...fields));
}

async function revokeTicket(
  { session, refreshView }: ViewContext,
  film: OwnedTitle,
  ticketId: string,
  form?: HTMLFormElement | null,
): Promise<void> {
  const gaps = await session.studio.revokeTicket(film.id, ticketId);
  form?.reset();
  await refreshView(gaps ? `The link is revoked.${gaps}` : "The link no longer plays.");
}

/** Without `getFragment`, the link cannot be copied. */
export function createScreenerRow(
  context: ViewContext,
  screener: Pick<
    DelegatedScreener,
    "label" | "content" | "expires_at" | "is_revoked" | "is_deliverable"
  >,
  revokeLink: () => Promise<void>,
  getFragment?: () => Promise<string> | string,
): HTMLElement {
  const { label, content, expires_at: expiresAt } = screener;
  const { storefrontUrl } = context.session;
  const expiry = expiresAt === null ? "never expires" : `until ${formatDate(expiresAt)}`;
  const description = createBlock(
    "grow field",
    createText(label, ""),
    createText(`${content} · ${expiry}`),
  );
  const row = createElement("div", { role: "group", ariaLabel: label }, description);
  const output = createElement("input", { readOnly: true, ariaLabel: "Screener link" });
  const copy = createButton(
    "Copy link",
    async () => {
      output.value = `${storefrontUrl.href}player/#${(await getFragment?.()) ?? ""}`;
      description.append(output);
      output.select();
      // Without the permission, the member copies the selected text.
      await navigator.clipboard.writeText(output.value).then(
        () => (copy.textContent = "Copied"),
        () => undefined,
      );
    },
    "compact",
  );
  const revoke = async () => {
    const consequence =
      "It stops playing for good. A copy that was already saved cannot be taken back.";
    if (await confirmAction(`Revoke the screener for ${label}?`, consequence, "Revoke")) {
      await revokeLink();
    }
  };
  if (screener.is_revoked) {
    row.append(createBadge("Revoked", "danger"));
  } else if ((expiresAt ?? Infinity) * 1000 < Date.now()) {
    row.append(createBadge("Expired"));
  } else {
    const action =
      screener.is_deliverable === false
        ? createBadge("Does not play", "danger")
        : getFragment && copy;
    row.append(action ?? "", createButton("Revoke", revoke, "danger compact"));
  }
  return row;
}
