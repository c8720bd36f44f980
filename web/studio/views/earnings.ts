// Rentals and earnings, of one film or of all.

import { createElement } from "../../shared/dom";
import {
  type Content,
  createBadge,
  createCard,
  createStatistics,
  createTable,
  createText,
  describeError,
  formatDate,
} from "../controls";
import { isRawFile } from "../originals";
import type { Session } from "../session";
import {
  type Earnings,
  listCoProductions,
  type ListedFilm,
  type Sales,
  sendCommand,
} from "../storefront";
import type { ViewContext } from "./context";
import { listScopes } from "./publisher";

const MAX_LISTED_RENTAL_COUNT = 200;
const EARNINGS_HEADINGS = ["Month", "Payments", "Paid", "Refunded", "Earned"];
const SHARE_HEADING = "Your share";
const FEE_NOTE =
  "Amounts are what viewers paid, before any fees of the payment provider or the cooperative.";

const REFUND_CAUSES = {
  unavailable: "the viewer could not get what they paid for",
  duplicate: "the viewer had already paid for it",
  "wrong amount": "the amount was not the price",
  "failed refund": "an earlier refund has failed",
} satisfies Record<Sales["due_refunds"][number]["reason"], string>;

async function fetchSales(session: Session, titleId: string): Promise<Sales> {
  const { merkle_root: publishedRoot } = await sendCommand(session, titleId, {
    kind: "GetSummary",
  });
  return publishedRoot === null
    ? { rentals: [], due_refunds: [], earnings: [] }
    : sendCommand(session, titleId, { kind: "ListRentals" });
}

function formatMoney(amount: number | string, currency: string): string {
  return Number(amount).toLocaleString(undefined, {
    style: "currency",
    currency,
    maximumFractionDigits: 3,
  });
}

function createTotals(sales: Sales[]): HTMLElement {
  const [earnings, rentals] = [
    sales.flatMap((sale) => sale.earnings),
    sales.flatMap((sale) => sale.rentals),
  ];
  const totals = new Map<string, number>();
  earnings.forEach(({ currency, own_net: net }) =>
    totals.set(currency, (totals.get(currency) ?? 0) + Number(net)),
  );
  return createStatistics({
    Earned:
      Array.from(totals, ([currency, amount]) => formatMoney(amount, currency)).join(" + ") || "0",
    Payments: String(earnings.reduce((sum, row) => sum + row.payment_count, 0)),
    "Active rentals": String(rentals.filter(isActive).length),
  });
}

function isActive(rental: Sales["rentals"][number]): boolean {
  return !rental.is_revoked && rental.expires_at * 1000 > Date.now();
}

/** Returns the headings, and the cells of each of `rows`. The member's share appears if others have one. */
function describeEarnings(rows: Earnings[]): [string[], string[][]] {
  const isShared = rows.some(({ net, own_net: ownNet }) => net !== ownNet);
  const listCells = (row: Earnings) => {
    const monthName = new Date(row.month).toLocaleDateString(undefined, {
      year: "numeric",
      month: "long",
      timeZone: "UTC",
    });
    const amounts = [row.gross, row.refunded, row.net, ...(isShared ? [row.own_net] : [])];
    return [
      monthName,
      String(row.payment_count),
      ...amounts.map((amount) => formatMoney(amount, row.currency)),
    ];
  };
  return [[...EARNINGS_HEADINGS, ...(isShared ? [SHARE_HEADING] : [])], rows.map(listCells)];
}

export async function createFilmSales(
  { session }: ViewContext,
  film: ListedFilm,
): Promise<Content[]> {
  const sales = await fetchSales(session, film.id);
  if (sales.rentals.length + sales.earnings.length === 0) {
    return [
      createText(
        "No rentals yet. They appear here once the film is published and rented.",
        "empty-state",
      ),
    ];
  }
  const labels = listScopes(film);
  const rentalRows = sales.rentals
    .slice(0, MAX_LISTED_RENTAL_COUNT)
    .map((rental) => [
      formatDate(rental.created_at),
      labels.get(rental.scope) ?? rental.scope,
      rental.source,
      rental.is_waiting && rental.starts_at * 1000 > Date.now()
        ? "Not started"
        : formatDate(rental.expires_at),
      isActive(rental)
        ? createBadge("Active", "ok")
        : createBadge(rental.is_revoked ? "Refunded or revoked" : "Ended"),
    ]);
  return [
    createTotals([sales]),
    ...sales.due_refunds.map(({ order, price, reason }) =>
      createText(
        `A refund of ${price} is due for order ${order}, because ${REFUND_CAUSES[reason]}.`,
        "notice warning",
      ),
    ),
    createCard(
      "Earnings",
      createTable(...describeEarnings(sales.earnings)),
      createText(FEE_NOTE, "muted small"),
    ),
    createCard(
      "Latest rentals",
      createTable(["Started", "Rented", "By", "Until", "State"], rentalRows),
    ),
  ];
}

export async function createEarningsPage({ session, titles }: ViewContext): Promise<Content[]> {
  const films: ListedFilm[] = [
    ...titles.filter((title) => !isRawFile(title)),
    ...(await listCoProductions(session)),
  ];
  const warnings: Content[] = [];
  const fetchFilmSales = (film: ListedFilm) =>
    fetchSales(session, film.id).then(
      (sales) => [{ film, ...sales }],
      (error: unknown) => {
        // The removal of another member must not hide this one's earnings.
        if (!film.share) {
          throw error;
        }
        warnings.push(
          createText(`${film.name} is missing. ${describeError(error)}`, "notice warning"),
        );
        return [];
      },
    );
  const sales = (await Promise.all(films.map(fetchFilmSales))).flat();
  const entries = sales
    .flatMap(({ film, earnings }) => earnings.map((row) => ({ film, ...row })))
    .sort((first, second) => second.month.localeCompare(first.month));
  const [headings, cells] = describeEarnings(entries);
  const rows = entries.map(({ film }, index) => {
    const href = film.share ? `#co-productions/${film.id}` : `#films/${film.id}/rentals`;
    return [createElement("a", { href, dir: "auto" }, film.name), ...(cells[index] ?? [])];
  });
  return [
    createElement("h1", {}, "Earnings"),
    ...warnings,
    createTotals(sales),
    rows.length > 0
      ? createCard("By film and month", createTable(["Film", ...headings], rows))
      : createText("No payments yet.", "empty-state"),
    createText(
      `${FEE_NOTE} Deleted films and former co-productions appear only in the cooperative's monthly statement.`,
      "muted small",
    ),
  ];
}
