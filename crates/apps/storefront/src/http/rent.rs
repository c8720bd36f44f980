//! A viewer's rentals.

use std::collections::BTreeMap;

use axum::{
    Json,
    extract::{Path, State, rejection::JsonRejection},
};
use axum_extra::extract::CookieJar;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{SharedState, browse::TitleSummary, parse_id, session::identify_viewer};
use crate::{
    access::issue_access,
    error::{ApiError, ApiResult},
    listing::OfferId,
};

type ViewerResponse = ApiResult<(CookieJar, Json<Value>)>;

#[derive(Deserialize)]
pub(super) struct Claim {
    voucher: Option<String>,
}

/// Requires a JSON body, which a form on another site cannot send.
pub(super) async fn claim_offer(
    State(storefront): SharedState,
    Path(offer): Path<String>,
    jar: CookieJar,
    claim: Result<Json<Claim>, JsonRejection>,
) -> ViewerResponse {
    let Json(Claim { voucher }) = claim.map_err(ApiError::invalid)?;
    let offer: OfferId = parse_id(&offer, "offer")?;
    let (viewer, jar) = identify_viewer(&storefront, jar);
    storefront.get_available_title(offer.title_id).await?;
    let database = &storefront.database;
    database.transact(move |store| store.claim_offer(viewer, &offer, voucher.as_deref())).await?;
    Ok((jar, Json(json!({}))))
}

pub(super) async fn get_access(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    jar: CookieJar,
) -> ViewerResponse {
    let title_id = parse_id(&title_id, "title")?;
    let (viewer, jar) = identify_viewer(&storefront, jar);
    storefront.get_available_title(title_id).await?;
    let (signing_key, grace) = (storefront.signing_key.clone(), storefront.grace);
    let access = (storefront.database)
        .transact(move |store| issue_access(store, &signing_key, grace, viewer, title_id))
        .await?;
    let entitlements: Vec<_> = (access.rentals.into_iter())
        .map(|rental| {
            let offer = OfferId { title_id, scope: rental.scope };
            json!({ "offer": offer.to_string(), "expires_at": rental.expires_at })
        })
        .collect();
    let link = access.link.as_ref();
    let body = json!({
        "link": link.map(|link| link.to_fragment()),
        "expires_at": link.and_then(|link| link.ticket.get_unverified_claims().expiry_s),
        "expired": access.has_expired_rental,
        "entitlements": entitlements,
    });
    Ok((jar, Json(body)))
}

/// Lists the titles of which the viewer has an active rental.
pub(super) async fn list_rentals(State(storefront): SharedState, jar: CookieJar) -> ViewerResponse {
    let (viewer, jar) = identify_viewer(&storefront, jar);
    let list_titles = storefront.database.transact(move |store| {
        let mut expiries = BTreeMap::new();
        let rentals = store.list_viewer_rentals(viewer, None)?;
        for rental in rentals.iter().filter(|rental| rental.is_active(store.now_s)) {
            let expires_at = expiries.entry(rental.title_id).or_insert(0);
            *expires_at = rental.expires_at.max(*expires_at);
        }
        let mut entries = Vec::new();
        for (title_id, expires_at) in expiries {
            let title = store.get_title(title_id)?;
            if title.denial.is_none() {
                entries
                    .push(json!({ "title": TitleSummary::from(&title), "expires_at": expires_at }));
            }
        }
        Ok(entries)
    });
    Ok((jar, Json(json!({ "rentals": list_titles.await? }))))
}
