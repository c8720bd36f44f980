// A film's co-producers, and the screeners that the storefront issues for them.

import { describeDecimalError, parseDecimal } from "../../shared/decimal-input";
import { createElement } from "../../shared/dom";
import {
  confirmAction,
  type Content,
  createBlock,
  createButton,
  createCard,
  createField,
  createForm,
  createText,
} from "../controls";
import {
  type CoProducer,
  type DelegatedScreener,
  type ListedFilm,
  sendCommand,
} from "../storefront";
import type { ViewContext } from "./context";
import { createScreenerForm, createScreenerList, createScreenerRow } from "./screeners";

const MAX_NAME_LENGTH = 200;

function createScreenerCard(
  context: ViewContext,
  film: ListedFilm,
  coProducers: CoProducer[],
  screeners: DelegatedScreener[],
): HTMLElement {
  const rows = screeners.map((screener) => {
    const { ticket_id, link, member } = screener;
    const revokeLink = async () => {
      await sendCommand(context.session, film.id, { kind: "RevokeScreener", ticket_id });
      await context.refreshView("The link no longer plays.");
    };
    const name = coProducers.find((each) => each.member === member)?.name;
    const content = name ? `${screener.content} · from ${name}` : screener.content;
    return createScreenerRow(
      context,
      { ...screener, content },
      revokeLink,
      link === null ? undefined : () => link,
    );
  });
  return createScreenerList("Co-producers' screeners", rows);
}

/** The tab in which a co-producer creates screeners. */
export async function createDelegatedScreeners(
  context: ViewContext,
  film: ListedFilm,
): Promise<Content[]> {
  const { session } = context;
  const reply = await sendCommand(session, film.id, { kind: "ListCoProducers" });
  const form = createScreenerForm(context, film, film.root, (label, chapter, lifetime_s) =>
    sendCommand(session, film.id, { kind: "CreateScreener", label, chapter, lifetime_s }),
  );
  return [
    createBlock(
      "columns",
      createScreenerCard(context, film, reply.co_producers, reply.screeners),
      form,
    ),
  ];
}

/** The tab in which the owner adds, changes and removes co-producers. */
export async function createCoProducers(
  context: ViewContext,
  film: ListedFilm,
): Promise<Content[]> {
  const { session, refreshView } = context;
  const explanation = createText(
    "A co-producer is another member who may change this film's page and prices, send screeners of the version on sale, and read its reports. Your key stays yours.",
  );
  if ((await sendCommand(session, film.id, { kind: "GetSummary" })).listing === null) {
    return [
      explanation,
      createText("To add one, publish this film under Storefront.", "empty-state"),
    ];
  }
  const reply = await sendCommand(session, film.id, { kind: "ListCoProducers" });
  const key = createElement("input", { id: "co-producer-key", required: true, spellcheck: false });
  const name = createElement("input", {
    id: "co-producer-name",
    dir: "auto",
    maxLength: MAX_NAME_LENGTH,
  });
  const share = createElement("input", {
    id: "co-producer-share",
    inputMode: "decimal",
    required: true,
  });
  const saveCoProducer = async () => {
    const shareError = describeDecimalError(share);
    if (shareError) {
      throw new Error(`Share: ${shareError}`);
    }
    await sendCommand(session, film.id, {
      kind: "SetCoProducer",
      member: key.value.trim(),
      name: name.value.trim(),
      share: String(parseDecimal(share.value)),
    });
    key.form?.reset();
    await refreshView("Saved. The member finds this film under Co-productions.");
  };
  const createRow = (coProducer: CoProducer) => {
    const { member } = coProducer;
    const label = coProducer.name || "Co-producer";
    const fillForm = () => {
      [key.value, name.value, share.value] = [
        member,
        coProducer.name,
        coProducer.share.replace("%", ""),
      ];
      share.focus();
    };
    const remove = async () => {
      const consequence =
        "Their rights and their screeners end now. They keep their share of the payments so far.";
      if (
        await confirmAction(
          `Remove ${coProducer.name || "this co-producer"}?`,
          consequence,
          "Remove",
        )
      ) {
        await sendCommand(session, film.id, { kind: "RemoveCoProducer", member });
        await refreshView("The co-producer is removed.");
      }
    };
    return createElement(
      "div",
      { role: "group", ariaLabel: label },
      createBlock(
        "grow field",
        createText(`${label} · ${coProducer.share}`, ""),
        createElement("code", {}, member),
      ),
      createButton("Change", fillForm, "compact"),
      createButton("Remove", remove, "danger compact"),
    );
  };
  const rows = reply.co_producers.map(createRow);
  const main = createBlock(
    "view",
    createCard(
      "Co-producers",
      rows.length > 0 ? createBlock("list", ...rows) : createText("None yet.", "empty-state"),
    ),
    reply.screeners.length > 0
      ? createScreenerCard(context, film, reply.co_producers, reply.screeners)
      : "",
  );
  const form = createForm(
    "Save co-producer",
    saveCoProducer,
    createField("Public key", key, "The member finds it in Studio, under Your key."),
    createField("Name", name),
    createField("Share in percent", share, "Of the payments from now on, and of their refunds."),
  );
  return [explanation, createBlock("columns", main, createCard("Add or change", form))];
}
