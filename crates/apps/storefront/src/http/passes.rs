//! Passes, for viewers and for their films' owners.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use axum_extra::extract::CookieJar;
use blindcast_format::TitleId;
use blindcast_listing::PassAction;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    extract::SharedState,
    session::{ClientAddress, identify_viewer},
};
use crate::{
    error::{ApiError, ApiResult, Conflict},
    store::{Pass, PassFilm, Store, StoredTitle},
};

pub(super) fn parse_pass_id(text: &str) -> ApiResult<String> {
    let is_valid = text.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_valid.then(|| text.into()).ok_or(ApiError::NotFound("pass"))
}

fn describe_pass(Pass { id, terms, is_on_sale }: &Pass) -> Value {
    json!({
        "id": id,
        "name": terms.collection,
        "price": terms.price.format_price(&terms.currency),
        "starts_at": terms.starts_at,
        "ends_at": terms.ends_at,
        "is_on_sale": is_on_sale,
    })
}

/// Lists the passes that are on sale in the viewer's country, and the viewer's own.
pub(super) async fn list_passes(
    State(storefront): SharedState,
    ClientAddress(address): ClientAddress,
    jar: CookieJar,
) -> ApiResult<Json<Value>> {
    let (viewer, _) = identify_viewer(&storefront, jar);
    let state = storefront.clone();
    let read_passes = storefront.database.read_rows(move |store| {
        let mut entries = Vec::new();
        for pass in store.list_passes(None)? {
            let mut entry = describe_pass(&pass);
            entry["is_held"] = json!(store.is_pass_held(viewer, &pass.id)?);
            let is_offered = pass.is_on_sale
                && match state.check_pass_territories(store, &pass.id, address) {
                    Err(ApiError::Conflict(_)) => false,
                    result => result.map(|()| true)?,
                };
            if is_offered || entry["is_held"] == true {
                entries.push(entry);
            }
        }
        Ok(json!({ "passes": entries }))
    });
    read_passes.await.map(Json)
}

#[derive(Deserialize)]
pub(super) struct PassQuery {
    /// Why a checkout has sent the viewer back to the pass's page.
    refusal: Option<Conflict>,
}

pub(super) async fn get_pass(
    State(storefront): SharedState,
    Path(id): Path<String>,
    Query(PassQuery { refusal }): Query<PassQuery>,
    ClientAddress(address): ClientAddress,
    jar: CookieJar,
) -> ApiResult<(CookieJar, Json<Value>)> {
    let (id, (viewer, jar)) = (parse_pass_id(&id)?, identify_viewer(&storefront, jar));
    let checkout_url =
        storefront.accepts_payments().then(|| format!("/api/offers/pass:{id}/checkout"));
    let state = storefront.clone();
    let read_pass = storefront.database.read_rows(move |store| {
        let mut reply = describe_pass(&store.get_pass(&id)?);
        let summarize_film = |film: PassFilm| {
            state.summarize_title_for(store, store.get_title(film.title_id)?, address)
        };
        reply["titles"] = store
            .list_pass_films(&id)?
            .into_iter()
            .map(summarize_film)
            .collect::<ApiResult<_>>()?;
        reply["is_held"] = json!(store.is_pass_held(viewer, &id)?);
        reply["is_pending"] = json!(!store.list_pending_pass_orders(viewer, &id)?.is_empty());
        reply["is_refund_due"] = json!(store.has_due_pass_refund(viewer, &id)?);
        reply["is_blocked"] = json!(state.check_pass_territories(store, &id, address).is_err());
        reply["checkout_url"] = json!(checkout_url);
        reply["refusal"] = json!(refusal.map(|conflict| conflict.to_string()));
        Ok(reply)
    });
    Ok((jar, Json(read_pass.await?)))
}

/// Returns everything to which the owner of `title_id` consents, and who has.
fn describe_agreement(store: &Store, title_id: TitleId, pass: &Pass) -> ApiResult<Value> {
    let (films, mut entry) = (store.list_pass_films(&pass.id)?, describe_pass(pass));
    let describe_film = |film: &PassFilm| {
        let StoredTitle { listing, is_listed, denial, .. } = store.get_title(film.title_id)?;
        let is_in_collection = listing.details.collections.contains(&pass.terms.collection);
        Ok(json!({
            "title_id": film.title_id,
            "name": listing.name,
            "filmmaker": listing.filmmaker,
            "share": film.share.format_price(&pass.terms.currency),
            "has_consent": film.has_consent,
            "is_published": is_listed && denial.is_none() && is_in_collection,
        }))
    };
    entry["films"] = films.iter().map(describe_film).collect::<ApiResult<_>>()?;
    entry["voucher_count"] = json!(pass.terms.voucher_count);
    entry["created_voucher_count"] = json!(store.count_pass_vouchers(&pass.id)?);
    entry["is_proposer"] =
        json!(store.get_title_owner(films[0].title_id)? == store.get_title_owner(title_id)?);
    Ok(entry)
}

/// The request's signer owns `title_id`.
pub(super) fn apply_pass_action(
    store: &Store,
    title_id: TitleId,
    action: PassAction,
) -> ApiResult<Value> {
    let pass_id = match action {
        PassAction::List => None,
        PassAction::Propose { terms, title_ids } => {
            Some(store.propose_pass(title_id, &terms, &title_ids)?)
        }
        PassAction::SetConsent { pass_id, is_given } => {
            store.change_pass_consent(title_id, &pass_id, is_given).map(|()| Some(pass_id))?
        }
        PassAction::ListVouchers { pass_id } => {
            return Ok(json!({ "codes": store.list_pass_vouchers(title_id, &pass_id)? }));
        }
        PassAction::CreateVouchers { pass_id, count } => {
            return Ok(json!({ "codes": store.create_pass_vouchers(title_id, &pass_id, count)? }));
        }
    };
    let passes = match pass_id {
        Some(id) => vec![store.get_pass(&id)?],
        None => store.list_passes(Some(title_id))?,
    };
    let entries = passes.iter().map(|pass| describe_agreement(store, title_id, pass));
    Ok(json!({ "passes": entries.collect::<ApiResult<Vec<_>>>()? }))
}
