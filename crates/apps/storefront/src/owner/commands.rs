//! The `publish`, `unpublish`, `voucher` and `rentals` commands.

use std::{
    io::Read,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Context;
use blindcast_client::{ClientConfig, fetch_title};
use blindcast_format::TitleId;
use blindcast_keys::DelegatedTitle;
use blindcast_title::Metadata;
use reqwest::Url;
use serde_json::{Value, json};

use super::{
    Action, MAX_VOUCHER_COUNT, Publication,
    client::StorefrontClient,
    offers::{OfferArgument, expand_offers},
};
use crate::listing::{Listing, MAX_POSTER_LENGTH, Scope, detect_poster_type};

const URL_VARIABLE: &str = "BLINDCAST_STOREFRONT";

pub(crate) struct Report {
    pub(crate) json: Value,
    pub(crate) text: String,
}

#[derive(clap::Args)]
pub struct TitleOptions {
    title_id: TitleId,
    /// URL of the storefront [default: storefront_url in the client configuration]
    #[arg(long, value_name = "URL", env = URL_VARIABLE)]
    storefront: Option<Url>,
}

#[derive(clap::Args)]
pub struct PublishOptions {
    #[command(flatten)]
    title: TitleOptions,
    /// SCOPE is film, chapter:N, chapters, subtitle:LANG or subtitles; PRICE is a number or free
    #[arg(long = "offer", value_name = "SCOPE=PRICE", required = true)]
    offers: Vec<OfferArgument>,
    /// ISO 4217 code of the prices
    #[arg(long, value_name = "CODE", default_value = "EUR")]
    currency: String,
    /// How long a rental lasts
    #[arg(long, value_name = "DURATION", default_value = "48h", value_parser = humantime::parse_duration)]
    rental_period: Duration,
    /// Name in the catalog [default: the title's name]
    #[arg(long)]
    name: Option<String>,
    /// Plain text for the title's page
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    description: String,
    /// JPEG, PNG or WebP image, best in the proportions 2:3 [default: keep the current poster]
    #[arg(long, value_name = "FILE")]
    poster: Option<PathBuf>,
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

impl TitleOptions {
    fn send_action(self, config_path: Option<&Path>, action: Action) -> anyhow::Result<Value> {
        let client = StorefrontClient::connect(&ClientConfig::load(config_path)?, self.storefront)?;
        client.send_action(self.title_id, action)
    }
}

fn read_poster(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut image = Vec::new();
    std::fs::File::open(path)?.take(MAX_POSTER_LENGTH as u64 + 1).read_to_end(&mut image)?;
    detect_poster_type(&image).map_err(anyhow::Error::msg)?;
    Ok(image)
}

fn list_items<'a>(reply: &'a Value, key: &str) -> impl Iterator<Item = &'a Value> {
    reply[key].as_array().into_iter().flatten()
}

pub(crate) fn publish_title(
    options: PublishOptions,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    let config = ClientConfig::load(config_path)?;
    let poster = (options.poster)
        .map(|path| read_poster(&path).with_context(|| format!("cannot use {path:?}")))
        .transpose()?;
    let TitleOptions { title_id, storefront } = options.title;
    let issuer = fetch_title(&config, title_id)?;
    let metadata = Metadata::decode(&issuer.decrypt_metadata()?)?;
    let listing = Listing {
        name: options.name.unwrap_or_else(|| metadata.name.clone()),
        description: options.description,
        currency: options.currency.to_ascii_uppercase(),
        rental_period_s: options.rental_period.as_secs(),
        offers: expand_offers(options.offers, &metadata),
    };
    listing.validate(&metadata).map_err(anyhow::Error::msg)?;
    let offer_count = listing.offers.len();
    let client = StorefrontClient::connect(&config, storefront)?;
    let delegated =
        DelegatedTitle::create(config.get_owner()?, &issuer.header, client.public_key, None);
    let publication = Box::new(Publication { delegated, listing, poster });
    let mut json = client.send_action(title_id, Action::Publish(publication))?;
    let url = format!("{}?title={title_id}", client.url);
    json["url"] = json!(url);
    json["delegate"] = json!(client.public_key);
    let text =
        format!("Published at {url}\nOffers: {offer_count}\nDelegate key: {}", client.public_key);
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
        return Ok(Report { json, text: format!("Revoked rental {rental_id}.") });
    }
    let json = options.title.send_action(config_path, Action::ListRentals)?;
    let format_row =
        |[id, scope, source, end]: [&str; 4]| format!("{id:>8}  {scope:<20}{source:<9}{end}");
    let mut rows = vec![format_row(["ID", "SCOPE", "SOURCE", "EXPIRES"])];
    for rental in list_items(&json, "rentals") {
        let expires_at =
            UNIX_EPOCH + Duration::from_secs(rental["expires_at"].as_u64().unwrap_or(0));
        let expiry = humantime::format_rfc3339_seconds(expires_at).to_string();
        let end = if rental["is_revoked"] == true { "revoked" } else { &expiry };
        let [scope, source] =
            ["scope", "source"].map(|key| rental[key].as_str().unwrap_or_default());
        rows.push(format_row([&rental["id"].to_string(), scope, source, end]));
    }
    Ok(Report { text: rows.join("\n"), json })
}

/// Asks the configured storefront how many rentals by payment or voucher are active. Blocks.
///
/// Returns 0 if no storefront is configured, or if the title was never published there.
pub fn count_running_paid_rentals(config: &ClientConfig, title_id: TitleId) -> anyhow::Result<u64> {
    let url = std::env::var(URL_VARIABLE).ok().filter(|text| !text.is_empty());
    let url = url
        .map(|text| text.parse())
        .transpose()
        .with_context(|| format!("invalid {URL_VARIABLE}"))?;
    if url.is_none() && config.storefront_url.is_none() {
        return Ok(0);
    }
    let client = StorefrontClient::connect(config, url)?;
    let reply = client.send_action(title_id, Action::CountPaidRentals)?;
    reply["count"].as_u64().context("the storefront's reply has no count")
}
