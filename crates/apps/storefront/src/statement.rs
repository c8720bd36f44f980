//! The `statement` command: what each member has earned in a month.

use std::collections::BTreeMap;

use blindcast_format::{PublicKey, TitleId};
use blindcast_listing::{create_csv_writer, escape_formula, finish_csv};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{
    error::ApiResult,
    owner::commands::{Report, format_unsettled_items},
    store::{Database, DatabaseOptions, Order, Payment, Store, Totals},
};

const COLUMNS: [&str; 10] = [
    "month",
    "member",
    "title_id",
    "name",
    "filmmaker",
    "currency",
    "payment_count",
    "gross",
    "refunded",
    "net",
];

#[derive(clap::Args)]
pub struct StatementOptions {
    /// Calendar month in UTC, such as 2027-01
    #[arg(value_parser = parse_month)]
    month: String,
    #[command(flatten)]
    database: DatabaseOptions,
    /// Public key of one member [default: all members]
    #[arg(long, value_name = "KEY", value_parser = PublicKey::from_checked_text)]
    member: Option<PublicKey>,
}

fn parse_month(text: &str) -> Result<String, &'static str> {
    crate::clock::parse_month(text).map(|_| text.to_owned())
}

/// The fields are in the order of [`COLUMNS`].
#[derive(Serialize)]
pub(crate) struct StatementRow {
    month: String,
    member: String,
    /// `total` for the sum of a member's titles in one currency.
    title_id: String,
    name: String,
    filmmaker: String,
    currency: String,
    payment_count: u64,
    gross: String,
    refunded: String,
    net: String,
}

pub(crate) fn list_rows(
    store: &Store,
    month: &str,
    member: Option<PublicKey>,
) -> ApiResult<Vec<StatementRow>> {
    store.check_month_completion(month)?;
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for earnings in store.list_earnings(None, Some(month))? {
        let title = store.get_title(earnings.title_id)?;
        let labels = [title.id.to_string(), title.listing.name, title.listing.filmmaker];
        for (recipient, totals) in store.divide_earnings(&earnings)? {
            if member.is_none_or(|member| member == recipient) {
                let key = (recipient.to_string(), earnings.currency.clone());
                groups.entry(key).or_default().push((labels.clone(), totals));
            }
        }
    }
    let mut rows = Vec::new();
    for ((member, currency), mut entries) in groups {
        let mut sum = Totals::default();
        entries.iter().for_each(|(_, totals)| sum.add_totals(*totals));
        entries.push((["total", "", ""].map(String::from), sum));
        rows.extend(entries.into_iter().map(|([title_id, name, filmmaker], totals)| {
            let [gross, refunded, net] = totals.format_amounts(&currency);
            let (month, member, currency) = (month.to_owned(), member.clone(), currency.clone());
            let payment_count = totals.payment_count;
            StatementRow {
                month,
                member,
                title_id,
                name,
                filmmaker,
                currency,
                payment_count,
                gross,
                refunded,
                net,
            }
        }));
    }
    Ok(rows)
}

pub(crate) fn format_csv(rows: Vec<StatementRow>) -> anyhow::Result<String> {
    let mut writer = create_csv_writer();
    writer.write_record(COLUMNS)?;
    for mut row in rows {
        escape_formula(&mut row.name);
        escape_formula(&mut row.filmmaker);
        writer.serialize(row)?;
    }
    Ok(finish_csv(writer)?)
}

fn describe_due_refund(order: Order) -> Value {
    let Payment { order_id, amount, currency } = order.payment;
    let order_id = order.intended_order_id.unwrap_or(order_id);
    json!({ "order": order_id, "price": amount.format_price(&currency), "reason": order.refund_reason })
}

/// Returns what waits for the operator or an owner, of one title or of all.
pub(crate) fn describe_unsettled_items(
    store: &Store,
    title_id: Option<TitleId>,
) -> ApiResult<Value> {
    let describe_payment = |payment: Payment, title_id: TitleId| {
        let price = payment.amount.format_price(&payment.currency);
        json!({ "order": payment.order_id, "price": price, "title_id": title_id })
    };
    let refunds = store.list_due_refunds(title_id)?.into_iter().map(describe_due_refund);
    let held = store.list_held_payments(title_id)?.into_iter();
    let undecided = store.list_undecided_payments(title_id)?.into_iter();
    Ok(json!({
        "due_refunds": Vec::from_iter(refunds),
        "held_payments": Vec::from_iter(held.map(|held| describe_payment(held.payment, held.title_id))),
        "undecided_payments": Vec::from_iter(undecided.map(|order| describe_payment(order.payment, order.offer.title_id))),
        "lost_intervals": store.list_lost_intervals()?,
    }))
}

pub(crate) fn create_statement(options: StatementOptions) -> anyhow::Result<Report> {
    let (rows, mut json) = Database::read_snapshot(&options.database, |store| {
        // Nobody can run `rentals` for the titles of a removed member.
        let json = describe_unsettled_items(store, None)?;
        Ok((list_rows(store, &options.month, options.member)?, json))
    })?;
    // Standard output is the CSV alone.
    format_unsettled_items(&json).iter().for_each(|line| tracing::warn!("{line}"));
    json["rows"] = json!(rows);
    Ok(Report { json, text: format_csv(rows)? })
}
