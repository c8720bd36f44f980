// Connects a TV to this browser's rentals, and disconnects it.

import { createElement, getElement, setText } from "../shared/dom";
import { formatError } from "../shared/format";
import { fetchJson, postJson } from "../shared/http";
import { formatDate } from "../shared/rental-text";
import { formatCode, type Television } from "../shared/televisions";
import { translate } from "../shared/translate";

function runRequest(request: Promise<unknown>): void {
  setText("television-error", "");
  request
    .then(renderTelevisions)
    .catch((error: unknown) => setText("television-error", formatError(error)));
}

function createRow({ code, connected_at: connectedAt }: Television): HTMLElement {
  const onclick = () => {
    runRequest(fetchJson(`api/tvs/${code}`, { method: "DELETE" }));
    getElement("television-code", HTMLElement).focus();
  };
  const values = { code: formatCode(code), date: formatDate(connectedAt ?? 0) };
  return createElement(
    "p",
    { className: "row spread" },
    translate("TV {code}, connected on {date}", values),
    createElement(
      "button",
      { className: "button danger", type: "button", onclick },
      translate("Disconnect"),
    ),
  );
}

async function renderTelevisions(): Promise<void> {
  const { televisions } = await fetchJson<{ televisions: Television[] }>("api/tvs");
  getElement("television-list", HTMLElement).replaceChildren(...televisions.map(createRow));
}

/** Asks first, because whoever has the TV with `code` gains this browser's rentals. */
export async function showTelevisions(code: string): Promise<void> {
  const [form, input] = [
    getElement("televisions", HTMLFormElement),
    getElement("television-code", HTMLInputElement),
  ];
  input.value = formatCode(code);
  form.onsubmit = (event) => {
    event.preventDefault();
    runRequest(postJson("api/tvs", { code: input.value }).then(() => form.reset()));
  };
  await renderTelevisions();
  form.hidden = false;
}
