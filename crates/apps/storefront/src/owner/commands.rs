//! The `publish`, `unpublish`, `voucher` and `rentals` commands.

use std::{
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use blindcast_client::{ClientConfig, fetch_title, void_deletions};
use blindcast_format::{MerkleRoot, TitleId};
use blindcast_keys::DelegatedTitle;
use blindcast_listing::{
    Action, ListingChanges, MAX_POSTER_LENGTH, MAX_VOUCHER_COUNT, Publication, Scope,
    ShowingChange, detect_poster_type,
};
use reqwest::{StatusCode, Url};
use serde_json::{Value, json};

use super::{
    client::{Refusal, StorefrontClient, describe_reply_gaps},
    schedule::{ScheduleOptions, format_local_time},
};
use crate::clock::{format_interval_start, format_time, get_unix_seconds};

pub(crate) const URL_VARIABLE: &str = "BLINDCAST_STOREFRONT";

/// Each concurrent publication of a title costs one attempt.
const MAX_PUBLICATION_ATTEMPT_COUNT: usize = 16;

pub(crate) struct Report {
    pub(crate) json: Value,
    pub(crate) text: String,
}

#[derive(Clone, clap::Args)]
pub struct TitleOptions {
    pub(super) title_id: TitleId,
    /// URL of the storefront [default: storefront_url in the client configuration]
    #[arg(long, value_name = "URL", env = URL_VARIABLE)]
    pub(super) storefront: Option<Url>,
}

#[derive(Clone, clap::Args)]
pub struct PublishOptions {
    #[command(flatten)]
    title: TitleOptions,
    /// Put the title's latest revision on sale, as the first `publish` does
    #[arg(long)]
    latest: bool,
    #[command(flatten)]
    changes: ListingChanges,
    #[command(flatten)]
    schedule: ScheduleOptions,
    /// JPEG, PNG or WebP image, best in the proportions 2:3
    #[arg(long, value_name = "FILE")]
    poster: Option<PathBuf>,
    /// The only revisions that may be put on sale
    #[arg(skip)]
    releasable_roots: Option<Vec<MerkleRoot>>,
}

#[derive(clap::Args)]
pub struct VoucherOptions {
    #[command(flatten)]
    title: TitleOptions,
    /// film, chapter:N or subtitle:LANG
    #[arg(long = "offer", value_name = "SCOPE", default_value = "film")]
    scope: Scope,
    /// Number of codes
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_VOUCHER_COUNT)))]
    count: u32,
}

#[derive(clap::Args)]
pub struct RentalOptions {
    #[command(flatten)]
    title: TitleOptions,
    /// End this rental and revoke its tickets at the routers
    #[arg(long, value_name = "RENTAL_ID")]
    revoke: Option<u64>,
}

impl PublishOptions {
    /// With `is_released`, puts the revision `saved_root` on sale. No other revision can get on sale.
    pub(super) fn for_import(
        title: TitleOptions,
        (changes, poster): (ListingChanges, Option<PathBuf>),
        saved_root: Option<MerkleRoot>,
        is_released: bool,
    ) -> Self {
        let (schedule, releasable_roots) =
            (ScheduleOptions::default(), Some(Vec::from_iter(saved_root)));
        Self { title, latest: is_released, changes, schedule, poster, releasable_roots }
    }
}

impl TitleOptions {
    pub(super) fn send_action(
        self,
        config_path: Option<&Path>,
        action: Action,
    ) -> anyhow::Result<Value> {
        let client = StorefrontClient::connect(&ClientConfig::load(config_path)?, self.storefront)?;
        client.send_action(self.title_id, action)
    }
}

pub(super) fn read_poster(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut image = Vec::new();
    std::fs::File::open(path)?.take(MAX_POSTER_LENGTH as u64 + 1).read_to_end(&mut image)?;
    detect_poster_type(&image).map_err(anyhow::Error::msg)?;
    Ok(image)
}

pub(super) fn list_items<'a>(reply: &'a Value, key: &str) -> impl Iterator<Item = &'a Value> {
    reply[key].as_array().into_iter().flatten()
}

/// `options` name changes to whatever is published, so a stale attempt is repeated on the new listing.
pub(crate) fn publish_title(
    options: PublishOptions,
    config: &ClientConfig,
) -> anyhow::Result<Report> {
    let is_stale = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(Refusal { status: StatusCode::CONFLICT, .. }))
    };
    for _ in 1..MAX_PUBLICATION_ATTEMPT_COUNT {
        match attempt_publication(options.clone(), config) {
            Err(error) if is_stale(&error) => {}
            result => return result,
        }
    }
    attempt_publication(options, config)
}

fn attempt_publication(options: PublishOptions, config: &ClientConfig) -> anyhow::Result<Report> {
    let (showing, windows) = options.schedule.parse_changes()?;
    let is_cancellation = matches!(showing, ShowingChange::Cancel);
    let poster = (options.poster)
        .map(|path| read_poster(&path).with_context(|| format!("cannot use {path:?}")))
        .transpose()?;
    let TitleOptions { title_id, storefront } = options.title;
    let issuer = fetch_title(config, title_id);
    let client = StorefrontClient::connect(config, storefront)?;
    let mut summary = client.send_action(title_id, Action::GetSummary)?;
    // A co-producer knows no revision but the one on sale.
    let issuer = if summary["is_co_producer"] == true { None } else { Some(issuer?) };
    ensure!(issuer.is_some() || !options.latest, "only the film's owner may pass --latest");
    let (published_root, mut changes) =
        (summary["merkle_root"].take(), ListingChanges { windows, ..options.changes });
    // An owner who names offers after `unpublish` does not expect the withdrawn film or chapters back.
    if summary["is_listed"] == false && !changes.offers.is_empty() {
        let withdrawals = ["film=none", "chapters=none"];
        changes
            .offers
            .splice(..0, withdrawals.map(|text| text.parse().expect("the text is valid")));
    }
    let is_latest_published =
        issuer.as_ref().is_none_or(|issuer| published_root == json!(issuer.header.get_root()));
    // The storefront gets the key of a revision only when that revision goes on sale.
    let is_released = !is_latest_published && (options.latest || published_root.is_null());
    if let Some((issuer, roots)) = issuer.as_ref().zip(options.releasable_roots) {
        ensure!(
            !is_released || roots.contains(&issuer.header.get_root()),
            "the latest revision of title {title_id} is not from this import, so it stays private: \
             put it on sale with `publish {title_id} --latest` first"
        );
    }
    if issuer.is_some() {
        void_deletions(config, title_id)?;
    }
    let owner = config.get_owner()?;
    let delegated = issuer
        .filter(|_| is_released)
        .map(|issuer| DelegatedTitle::create(owner, &issuer.header, client.public_key, None));
    let base_version = summary["listing_version"].as_str().map(String::from);
    let publication = Box::new(Publication { base_version, delegated, changes, showing, poster });
    let mut json = client.send_action(title_id, Action::Publish(publication))?;
    let url = format!("{}?title={title_id}", client.url);
    json["url"] = json!(url);
    json["delegate"] = json!(client.public_key);
    if is_cancellation {
        let text = "Canceled the showing. Its tickets are due a refund, and the title's offers are withdrawn.";
        return Ok(Report { json, text: text.into() });
    }
    let offer_count = list_items(&json, "offers").count();
    let mut text = format!(
        "Published at {url}\nOffers: {offer_count}\nDelegate key: {}",
        client.public_key.to_checked_text()
    );
    if let Some(time_s) = json["showing"]["starts_at"].as_u64() {
        let time =
            format_local_time(time_s, json["showing"]["time_zone"].as_str().unwrap_or_default());
        let seats = json["showing"]["seat_count"]
            .as_u64()
            .map_or("no limit".into(), |count| count.to_string());
        text += &format!("\nShowing: {time}\nSeats: {seats}");
    }
    for offer in list_items(&json, "offers").chain(list_items(&json, "upcoming_offers")) {
        let [start, end] =
            ["opens_at", "closes_at"].map(|key| offer[key].as_u64().map(format_time));
        if start.is_some() || end.is_some() {
            let (start, end) =
                (start.unwrap_or("now".into()), end.unwrap_or("further notice".into()));
            text += &format!(
                "\n{}: on sale from {start} until {end}",
                offer["label"].as_str().unwrap_or_default()
            );
        }
    }
    for offer in list_items(&json, "offers").filter(|offer| offer["scope"]["kind"] == "subtitle") {
        let price = offer["price"].as_str().unwrap_or("free with every rental");
        text += &format!("\n{}: {price}", offer["scope"]["track"].as_str().unwrap_or_default());
    }
    for scope in list_items(&json, "unoffered_subtitles").filter_map(Value::as_str) {
        text += &format!("\n{scope}: not offered; --offer {scope}=free adds it to every rental");
    }
    text.extend(json["price_warning"].as_str().map(|warning| format!("\n{warning}")));
    if !is_latest_published && !is_released {
        text += "\nThe title has a later revision, which stays private. --latest puts it on sale.";
    }
    Ok(Report { json, text })
}

pub(crate) fn unpublish_title(
    options: TitleOptions,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    let text =
        format!("Withdrew the offers of title {}. Current rentals continue.", options.title_id);
    Ok(Report { json: options.send_action(config_path, Action::Unpublish)?, text })
}

pub(crate) fn create_vouchers(
    options: VoucherOptions,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    let VoucherOptions { title, scope, count } = options;
    let json = title.send_action(config_path, Action::CreateVouchers { scope, count })?;
    let codes: Vec<_> = list_items(&json, "codes").filter_map(Value::as_str).collect();
    Ok(Report { text: codes.join("\n"), json })
}

pub(crate) fn manage_rentals(
    options: RentalOptions,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    if let Some(rental_id) = options.revoke {
        let json = options.title.send_action(config_path, Action::RevokeRental { rental_id })?;
        let text = format!("Revoked rental {rental_id}.{}", describe_reply_gaps(&json));
        return Ok(Report { json, text });
    }
    let json = options.title.send_action(config_path, Action::ListRentals)?;
    let format_row =
        |[id, scope, source, end]: [&str; 4]| format!("{id:>13}  {scope:<20}{source:<9}{end}");
    let mut rows = vec![format_row(["ID", "SCOPE", "SOURCE", "EXPIRES"])];
    for rental in list_items(&json, "rentals") {
        let expiry = format_time(rental["expires_at"].as_u64().unwrap_or(0));
        let is_waiting =
            rental["is_waiting"] == true && rental["starts_at"].as_u64() > Some(get_unix_seconds());
        let expiry =
            if is_waiting { format!("not started; at the latest {expiry}") } else { expiry };
        let end = if rental["is_revoked"] == true { "revoked" } else { &expiry };
        let [scope, source] =
            ["scope", "source"].map(|key| rental[key].as_str().unwrap_or_default());
        rows.push(format_row([&rental["id"].to_string(), scope, source, end]));
    }
    for earnings in list_items(&json, "earnings") {
        let [month, net, own_net, refunded, currency] =
            ["month", "net", "own_net", "refunded", "currency"]
                .map(|key| earnings[key].as_str().unwrap_or_default());
        let own_part =
            if own_net == net { String::new() } else { format!("; your share is {own_net}") };
        rows.push(format!(
            "Earned in {month}: {net} {currency}, after refunds of {refunded}{own_part}"
        ));
    }
    rows.extend(format_unsettled_items(&json));
    if let Some(count @ 1..) = json["returned_voucher_count"].as_u64() {
        rows.push(format!("Vouchers that work again once the title is available: {count}"));
    }
    Ok(Report { text: rows.join("\n"), json })
}

/// Returns a line for each item of `describe_unsettled_items` in `reply`.
pub(crate) fn format_unsettled_items(reply: &Value) -> Vec<String> {
    let mut rows = Vec::new();
    for refund in list_items(reply, "due_refunds") {
        let [order, price, reason] =
            ["order", "price", "reason"].map(|key| refund[key].as_str().unwrap_or_default());
        rows.push(format!("Refund due ({reason}): {price} for order {order}"));
    }
    for payment in list_items(reply, "held_payments") {
        let [order, price, title] =
            ["order", "price", "title_id"].map(|key| payment[key].as_str().unwrap_or_default());
        rows.push(format!(
            "A restore has lost what order {order} ({price}) is for: publish {title} again, or it is refunded after 7 days"
        ));
    }
    for payment in list_items(reply, "undecided_payments") {
        let [order, price, title] =
            ["order", "price", "title_id"].map(|key| payment[key].as_str().unwrap_or_default());
        rows.push(format!(
            "A restore has lost whether the rental of order {order} ({price}) had ended when {title} stopped playing: \
             refund it at the provider if its viewer could not watch"
        ));
    }
    for interval in list_items(reply, "lost_intervals") {
        let [start_s, end_s] =
            ["start_at", "end_at"].map(|key| interval[key].as_u64().unwrap_or(0));
        let (start, end) = (format_interval_start(start_s), format_time(end_s));
        rows.push(format!("A restored backup lacked the changes from {start} to {end}"));
    }
    rows
}

/// Asks the configured storefront how many rentals by payment or voucher are active. Blocks.
///
/// Returns `None` if no storefront is configured, and 0 if the title was never published there.
pub fn count_running_paid_rentals(
    config: &ClientConfig,
    title_id: TitleId,
) -> anyhow::Result<Option<u64>> {
    let url = std::env::var(URL_VARIABLE).ok().filter(|text| !text.is_empty());
    let url = url
        .map(|text| text.parse())
        .transpose()
        .with_context(|| format!("invalid {URL_VARIABLE}"))?;
    if url.is_none() && config.storefront_url.is_none() {
        return Ok(None);
    }
    let client = StorefrontClient::connect(config, url)?;
    let reply = client.send_action(title_id, Action::GetSummary)?;
    let count = reply["paid_rental_count"].as_u64();
    count.map(Some).context("the storefront's reply has no paid_rental_count")
}
