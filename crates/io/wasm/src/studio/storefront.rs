//! Signed requests to the storefront, which the page sends.

use std::{collections::BTreeMap, time::Duration};

use anyhow::anyhow;
use blindcast_authoring::summary::open_deliverable_title;
use blindcast_format::{PublicKey, TitleId};
use blindcast_keys::DelegatedTitle;
use blindcast_listing::{
    Action, Audience, CoProductionAction, DetailChanges, ListingChanges, OwnerRequest, PassAction,
    PassTerms, Publication, Scope, ShowingChange, Window, WindowChange, detect_poster_type,
    encode_request, format_audience_csv, prove_membership,
};
use blindcast_protocol::owner::{Request, RequestError};
use serde::Deserialize;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{error::StudioResult, session::Studio};
use crate::host::{generate_random_bytes, get_wall_time};

#[derive(Deserialize, Tsify)]
#[serde(tag = "kind")]
pub enum StorefrontCommand {
    GetSummary,
    ListRentals,
    Publish(Box<ListingForm>),
    Unpublish,
    /// For the whole film.
    CreateVouchers {
        count: u32,
    },
    ListAudiences,
    ListPasses,
    ProposePass {
        collection: String,
        price: String,
        currency: String,
        starts_at: u32,
        ends_at: u32,
        voucher_count: u32,
        /// Empty for all films of the collection.
        title_ids: Vec<String>,
    },
    SetPassConsent {
        pass_id: String,
        is_given: bool,
    },
    CreatePassVouchers {
        pass_id: String,
        count: u32,
    },
    ListPassVouchers {
        pass_id: String,
    },
    ListCoProductions,
    ListCoProducers,
    SetCoProducer {
        member: String,
        name: String,
        share: String,
    },
    RemoveCoProducer {
        member: String,
    },
    CreateScreener {
        label: String,
        chapter: Option<usize>,
        lifetime_s: Option<u32>,
    },
    RevokeScreener {
        ticket_id: String,
    },
}

/// A field that is `None` keeps its published value.
#[derive(Deserialize, Tsify)]
pub struct ListingForm {
    /// The version of the listing that the form shows. `None` if there is no listing.
    base_version: Option<String>,
    /// The revision that goes on sale, which must be the latest. `None` keeps the one on sale.
    #[tsify(optional)]
    released_root: Option<String>,
    #[tsify(optional)]
    name: Option<String>,
    #[tsify(optional)]
    filmmaker: Option<String>,
    #[tsify(optional)]
    description: Option<String>,
    #[tsify(optional)]
    credits: Option<String>,
    #[tsify(optional)]
    embed_sites: Option<String>,
    /// By the names of the options of `publish`.
    #[tsify(optional, type = "Partial<Record<string, string>>")]
    details: Option<DetailChanges>,
    #[tsify(optional)]
    currency: Option<String>,
    #[tsify(optional)]
    rental_period_s: Option<u32>,
    /// As `publish --offer` takes them.
    offers: Vec<String>,
    #[tsify(optional, type = "Uint8Array")]
    poster: Option<bytes::Bytes>,
    /// Replaces the windows of all offers.
    #[tsify(optional)]
    window: Option<WindowForm>,
    #[tsify(optional)]
    showing: Option<ShowingForm>,
}

/// Unix times.
#[derive(Deserialize, Tsify)]
struct WindowForm {
    opens_at: Option<u32>,
    closes_at: Option<u32>,
}

#[derive(Deserialize, Tsify)]
#[serde(tag = "kind")]
enum ShowingForm {
    Schedule { starts_at: u32, time_zone: String, seat_count: Option<u32> },
    Cancel,
}

#[derive(Deserialize, Tsify)]
pub struct AudienceExport {
    /// As the storefront has returned them.
    #[tsify(type = "object[]")]
    audiences: Vec<Audience>,
    /// The screeners' labels by ticket ID.
    #[tsify(type = "Record<string, string>")]
    labels: BTreeMap<String, String>,
}

#[wasm_bindgen]
impl Studio {
    #[wasm_bindgen(js_name = formatAudienceCsv)]
    pub fn format_audience_csv(&self, report: Ts<AudienceExport>) -> StudioResult<Vec<u8>> {
        let AudienceExport { audiences, labels } = report.to_rust()?;
        // As a string, the text would lose its byte order mark.
        Ok(format_audience_csv(&audiences, &labels)?.into())
    }

    #[wasm_bindgen(js_name = signStorefrontRequest)]
    pub async fn sign_storefront_request(
        &self,
        storefront_key: &str,
        title_id: &str,
        command: Ts<StorefrontCommand>,
    ) -> StudioResult<Vec<u8>> {
        let (storefront, title_id) = (storefront_key.parse()?, title_id.parse()?);
        let action = match command.to_rust()? {
            StorefrontCommand::GetSummary => Action::GetSummary,
            StorefrontCommand::ListRentals => Action::ListRentals,
            StorefrontCommand::Publish(form) => {
                Action::Publish(self.create_publication(storefront, title_id, *form).await?.into())
            }
            StorefrontCommand::Unpublish => Action::Unpublish,
            StorefrontCommand::CreateVouchers { count } => {
                Action::CreateVouchers { scope: Scope::Film, count }
            }
            StorefrontCommand::ListAudiences => Action::ListAudiences,
            StorefrontCommand::ListPasses => Action::Pass(PassAction::List),
            StorefrontCommand::ProposePass {
                collection,
                price,
                currency,
                starts_at,
                ends_at,
                voucher_count,
                title_ids,
            } => {
                let price = price.parse().map_err(anyhow::Error::msg)?;
                let (starts_at, ends_at) = (starts_at.into(), ends_at.into());
                let terms =
                    PassTerms { collection, price, currency, starts_at, ends_at, voucher_count };
                let title_ids = title_ids.iter().map(|id| id.parse()).collect::<Result<_, _>>()?;
                Action::Pass(PassAction::Propose { terms, title_ids })
            }
            StorefrontCommand::SetPassConsent { pass_id, is_given } => {
                Action::Pass(PassAction::SetConsent { pass_id, is_given })
            }
            StorefrontCommand::ListPassVouchers { pass_id } => {
                Action::Pass(PassAction::ListVouchers { pass_id })
            }
            StorefrontCommand::CreatePassVouchers { pass_id, count } => {
                Action::Pass(PassAction::CreateVouchers { pass_id, count })
            }
            StorefrontCommand::ListCoProductions => Action::ListCoProductions,
            StorefrontCommand::ListCoProducers => Action::CoProduction(CoProductionAction::List),
            StorefrontCommand::SetCoProducer { member, name, share } => {
                Action::CoProduction(CoProductionAction::SetCoProducer {
                    member: PublicKey::from_checked_text(&member)?,
                    name: Some(name).filter(|name| !name.is_empty()),
                    share: share.parse().map_err(anyhow::Error::msg)?,
                })
            }
            StorefrontCommand::RemoveCoProducer { member } => {
                let member = PublicKey::from_checked_text(&member)?;
                Action::CoProduction(CoProductionAction::RemoveCoProducer { member })
            }
            StorefrontCommand::CreateScreener { label, chapter, lifetime_s } => {
                Action::CoProduction(CoProductionAction::CreateScreener {
                    label,
                    chapter,
                    lifetime_s,
                })
            }
            StorefrontCommand::RevokeScreener { ticket_id } => {
                Action::CoProduction(CoProductionAction::RevokeScreener {
                    ticket_id: ticket_id.parse()?,
                })
            }
        };
        let (created_at, nonce) = (get_wall_time().to_unix_seconds(), generate_random_bytes());
        let signing_key = self.owner.derive_signing_key();
        let membership = prove_membership(&signing_key, storefront);
        let request = OwnerRequest { storefront, created_at, nonce, title_id, action, membership };
        Ok(encode_request(&signing_key.sign(request)))
    }
}

impl Studio {
    async fn create_publication(
        &self,
        storefront: PublicKey,
        title_id: TitleId,
        form: ListingForm,
    ) -> StudioResult<Publication> {
        form.poster.as_deref().map(detect_poster_type).transpose().map_err(anyhow::Error::msg)?;
        let offers: Result<_, String> = form.offers.iter().map(|text| text.parse()).collect();
        let windows = form.window.map(|WindowForm { opens_at, closes_at }| {
            WindowChange::new(
                "all",
                Window { opens_at: opens_at.map(u64::from), closes_at: closes_at.map(u64::from) },
            )
        });
        let showing = match form.showing {
            None => ShowingChange::Keep,
            Some(ShowingForm::Cancel) => ShowingChange::Cancel,
            Some(ShowingForm::Schedule { starts_at, time_zone, seat_count }) => {
                ShowingChange::Schedule {
                    start: Some((starts_at.into(), time_zone)),
                    seat_count: Some(seat_count),
                }
            }
        };
        let changes = ListingChanges {
            windows: Vec::from_iter(windows.transpose().map_err(anyhow::Error::msg)?),
            start_within: None,
            offers: offers.map_err(anyhow::Error::msg)?,
            currency: form.currency,
            rental_period: form.rental_period_s.map(|seconds| Duration::from_secs(seconds.into())),
            name: form.name,
            filmmaker: form.filmmaker,
            description: form.description,
            credits: form.credits,
            embed_sites: form.embed_sites,
            details: form.details.unwrap_or_default(),
        };
        let mut delegated = None;
        if let Some(root) = form.released_root {
            let header =
                open_deliverable_title(&self.owner, &self.fetch_summary(title_id).await?)?.header;
            if header.get_root() != root.parse()? {
                return Err(
                    anyhow!("the film has been edited meanwhile: open this tab again").into()
                );
            }
            delegated = Some(DelegatedTitle::create(&self.owner, &header, storefront, None));
        }
        // Routers refuse it from a co-producer, whose right only the storefront knows.
        if let Err(error) = self.send_request(Request::VoidDeletions { title: title_id }).await
            && !matches!(error.downcast_ref(), Some(RequestError::Refused(_)))
        {
            return Err(error.into());
        }
        let (base_version, poster) = (form.base_version, form.poster.map(Vec::from));
        Ok(Publication { base_version, delegated, changes, showing, poster })
    }
}
