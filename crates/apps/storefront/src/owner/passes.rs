//! The `pass` command.

use std::path::Path;

use blindcast_format::TitleId;
use blindcast_listing::{Action, Amount, PassAction, PassTerms};
use serde_json::Value;

use super::{
    commands::{Report, TitleOptions, list_items},
    schedule::{parse_period, parse_time_zone},
};
use crate::clock::format_time;

#[derive(clap::Subcommand)]
pub enum PassCommand {
    /// List the passes that include a title of yours, with their terms and consents
    List(TitleOptions),
    /// Propose a pass for the films that a collection of your title has now
    Propose {
        #[command(flatten)]
        title: TitleOptions,
        /// The collection, whose name the pass takes
        #[arg(long, value_name = "NAME")]
        collection: String,
        /// Include only these films of the collection, and yours [default: all of them]
        #[arg(long, value_name = "TITLE_IDS", value_delimiter = ',')]
        films: Vec<TitleId>,
        /// Price of the pass, which is divided equally among its films
        #[arg(long)]
        price: Amount,
        /// ISO 4217 code of the price
        #[arg(long, value_name = "CODE", default_value = "EUR")]
        currency: String,
        /// When its films play, such as 2027-03-01..2027-03-31; each end is a date or a time
        #[arg(long, value_name = "START..END")]
        dates: String,
        /// IANA time zone of these times, such as Europe/Paris [default: this computer's]
        #[arg(long, value_name = "ZONE")]
        time_zone: Option<String>,
        /// How many vouchers you may create
        #[arg(long, value_name = "COUNT", default_value_t = 0)]
        vouchers: u32,
    },
    /// Consent to a pass for all of your films in it; it goes on sale with the last consent
    Agree(PassOptions),
    /// Withdraw that consent, which ends the sale; sold passes continue
    Withdraw(PassOptions),
    /// Create single-use voucher codes for a pass that you have proposed
    Voucher {
        #[command(flatten)]
        pass: PassOptions,
        /// Number of codes
        #[arg(long, default_value_t = 1)]
        count: u32,
        /// Create none, and print all unused codes again
        #[arg(long, conflicts_with = "count")]
        again: bool,
    },
}

#[derive(clap::Args)]
pub struct PassOptions {
    #[command(flatten)]
    title: TitleOptions,
    pass_id: String,
}

fn format_pass(pass: &Value) -> String {
    let [id, name, price] =
        ["id", "name", "price"].map(|key| pass[key].as_str().unwrap_or_default());
    let [start, end] =
        ["starts_at", "ends_at"].map(|key| format_time(pass[key].as_u64().unwrap_or(0)));
    let state = if pass["is_on_sale"] == true { "on sale" } else { "not on sale" };
    // Other members have written the names, so their control characters are escaped.
    let mut text = format!(
        "Pass {id}: {name:?}, {state}\n  {price}, from {start} until {end}, up to {} vouchers",
        pass["voucher_count"]
    );
    for film in list_items(pass, "films") {
        let [id, name, share] =
            ["title_id", "name", "share"].map(|key| film[key].as_str().unwrap_or_default());
        let consent = if film["has_consent"] == true { "agreed" } else { "not agreed" };
        text += &format!("\n  {share:>12}  {consent:<10}  {id}  {name:?}");
    }
    text
}

pub(crate) fn manage_passes(
    command: PassCommand,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    let set_consent = |PassOptions { title, pass_id }, is_given| {
        (title, PassAction::SetConsent { pass_id, is_given })
    };
    let (title, action) = match command {
        PassCommand::List(title) => (title, PassAction::List),
        PassCommand::Propose {
            title,
            collection,
            films,
            price,
            currency,
            dates,
            time_zone,
            vouchers,
        } => {
            let (starts_at, ends_at) =
                parse_period(&dates, &parse_time_zone(time_zone.as_deref())?)?;
            let currency = currency.to_ascii_uppercase();
            let terms = PassTerms {
                collection,
                price,
                currency,
                starts_at,
                ends_at,
                voucher_count: vouchers,
            };
            (title, PassAction::Propose { terms, title_ids: films })
        }
        PassCommand::Agree(pass) => set_consent(pass, true),
        PassCommand::Withdraw(pass) => set_consent(pass, false),
        PassCommand::Voucher { pass: PassOptions { title, pass_id }, count, again } => {
            match again {
                true => (title, PassAction::ListVouchers { pass_id }),
                false => (title, PassAction::CreateVouchers { pass_id, count }),
            }
        }
    };
    let json = title.send_action(config_path, Action::Pass(action))?;
    let codes = list_items(&json, "codes").filter_map(Value::as_str).map(String::from);
    let lines = Vec::from_iter(list_items(&json, "passes").map(format_pass).chain(codes));
    let absence =
        if json["codes"].is_null() { "No pass includes this title." } else { "No unused codes." };
    let text = if lines.is_empty() { absence.into() } else { lines.join("\n") };
    Ok(Report { json, text })
}
