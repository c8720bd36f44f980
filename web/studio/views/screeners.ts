// Private links to a film. The routers keep their list, encrypted with the member's key.

import type { OwnedTitle, ScreenerView } from "../../generated/studio";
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
  const label = createElement("input", {
    required: true,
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
    `screener-chapter-${film.export_id.join()}`,
  ];
  const createLink = async () => {
    const chapterNumbers = Uint32Array.from(chapter.value ? [Number(chapter.value)] : []);
    const terms = await studio.createLinkTerms(
      film.id,
      chapterNumbers,
      lifetime.value ? Number(lifetime.value) * DAY_S : undefined,
    );
    if (chapter.value && terms.root !== film.root) {
      throw new Error("the film has been changed meanwhile: open this tab again");
    }
    await studio.saveScreener(film.id, terms, label.value, Date.now() / 1000);
    label.form?.reset();
    await context.refreshView();
  };
  const pasted = createElement("input", { id: "revoked-link", required: true, spellcheck: false });
  const revokePasted = async () => {
    const ticketId = await studio.findTicket(film.id, pasted.value.trim());
    await revokeTicket(context, film, ticketId, pasted.form);
  };
  const list =
    links.length > 0
      ? createBlock("list", ...links.map((link) => createLinkRow(context, film, link)))
      : createText(
          "No screeners yet. A screener plays for anyone who has its link, with no payment.",
          "empty-state",
        );
  const main = createBlock(
    "view",
    createCard("Your screeners", list),
    createCard(
      "Revoke another link",
      createForm(
        "Revoke this link",
        revokePasted,
        createField("Link", pasted, "For a link without a label, from the command line."),
      ),
    ),
  );
  const fields = [
    createField("Who is it for?", label, "Only you see this."),
    createField("Shows", chapter),
    createField("Expires", lifetime),
  ];
  return [
    createBlock(
      "columns",
      main,
      createCard("New screener", createForm("Create screener", createLink, ...fields)),
    ),
  ];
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

function createLinkRow(
  context: ViewContext,
  film: OwnedTitle,
  screener: ScreenerView,
): HTMLElement {
  const { terms: link, label } = screener;
  const { studio, storefrontUrl } = context.session;
  const scope =
    link.chapter_numbers.length > 0 ? `Chapter ${link.chapter_numbers.join()}` : "Whole film";
  const expiry =
    link.expires_at === undefined ? "never expires" : `until ${formatDate(link.expires_at)}`;
  const description = createBlock(
    "grow field",
    createText(label, ""),
    createText(`${scope} · ${expiry}`),
  );
  const row = createElement("div", { role: "group", ariaLabel: label }, description);
  const output = createElement("input", { readOnly: true, ariaLabel: "Screener link" });
  const copy = createButton(
    "Copy link",
    async () => {
      output.value = `${storefrontUrl.href}player/#${await studio.issueLink(film.id, link)}`;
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
      await revokeTicket(context, film, link.ticket_id);
    }
  };
  if (screener.is_revoked) {
    row.append(createBadge("Revoked", "danger"));
  } else if ((link.expires_at ?? Infinity) * 1000 < Date.now()) {
    row.append(createBadge("Expired"));
  } else {
    row.append(copy, createButton("Revoke", revoke, "danger compact"));
  }
  return row;
}
