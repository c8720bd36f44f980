//! A viewer's rentals.

use std::collections::BTreeMap;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use axum_extra::extract::CookieJar;
use blindcast_format::TitleId;
use blindcast_listing::{OfferId, Scope};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    browse::summarize_title,
    extract::{SharedState, parse_id},
    session::identify_viewer,
    showing::describe_waiting_room,
};
use crate::{
    access::{Access, AccessOptions, LinkProof, issue_available_access, start_access},
    cluster::CHECK_VALIDITY,
    error::{ApiError, ApiResult, Conflict},
    revision::RevisionId,
    state::Storefront,
    store::{Rental, Store, ViewerId},
};

type ViewerResponse = ApiResult<(CookieJar, Json<Value>)>;

#[derive(Deserialize)]
pub(super) struct AccessQuery {
    revision: Option<RevisionId>,
    ticket: Option<String>,
    /// Why a checkout has sent the viewer back to the title's page.
    refusal: Option<Conflict>,
}

/// Issues a link, which starts the periods of its rentals.
pub(super) async fn get_access(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    Query(query): Query<AccessQuery>,
    jar: CookieJar,
) -> ViewerResponse {
    read_access(&storefront, parse_id(&title_id, "title")?, query, jar, true).await
}

/// Like `get_access`, for a page that does not play. It issues no link and starts nothing.
pub(super) async fn get_title_rentals(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    Query(query): Query<AccessQuery>,
    jar: CookieJar,
) -> ViewerResponse {
    read_access(&storefront, parse_id(&title_id, "title")?, query, jar, false).await
}

async fn read_access(
    storefront: &Storefront,
    title_id: TitleId,
    query: AccessQuery,
    jar: CookieJar,
    has_link: bool,
) -> ViewerResponse {
    let (viewer, jar) = identify_viewer(storefront, jar);
    storefront.check_title(title_id, CHECK_VALIDITY).await?;
    let options = AccessOptions {
        grace: storefront.grace,
        revision_id: query.revision,
        proof: query.ticket.as_deref().and_then(LinkProof::from_text),
    };
    let unsaved_denials = storefront.list_unsaved_denials(title_id);
    let describe = move |store: &Store, access| -> ApiResult<Value> {
        let mut body = describe_access(store, viewer, title_id, access, has_link)?;
        body["needs_device_lease"] = json!(has_link && store.needs_device_lease(viewer, title_id)?);
        Ok(body)
    };
    let read_body = |can_start_rentals| {
        let denials = unsaved_denials.clone();
        storefront.database.read_rows(move |store| {
            store.prefetch_access(viewer, title_id, has_link)?;
            let access = issue_available_access(store, viewer, title_id, options, &denials)?;
            let is_waiting = can_start_rentals && !access.waits_s.is_empty();
            (!is_waiting).then(|| describe(store, access)).transpose()
        })
    };
    let mut body = match read_body(has_link).await? {
        Some(body) => body,
        None => {
            let denials = unsaved_denials.clone();
            let start_rentals = storefront.database.transact(move |store| {
                store.prefetch_access(viewer, title_id, has_link)?;
                // A refused device starts nothing.
                store.acquire_device_lease(viewer, title_id)?;
                describe(store, start_access(store, viewer, title_id, options, &denials)?)
            });
            match start_rentals.await {
                // On a full disk viewers still play, and a later link starts their rentals.
                Err(ApiError::Storage(_)) => read_body(false).await?.unwrap_or_default(),
                result => result?,
            }
        }
    };
    if body["needs_device_lease"] == true {
        match storefront
            .database
            .transact(move |store| store.acquire_device_lease(viewer, title_id))
            .await
        {
            Err(ApiError::Storage(_)) => {}
            result => result?,
        }
    }
    body["refusal"] = json!(query.refusal.map(|conflict| conflict.to_string()));
    Ok((jar, Json(body)))
}

/// Returns the latest start of a rental that waits for its first link, and the start of a ticket.
fn describe_start(store: &Store, rental: &Rental, mut entry: Value) -> Value {
    let start_s = Some(rental.starts_at).filter(|time_s| *time_s > store.now_s + 1);
    entry["starts_by"] = json!(start_s.filter(|_| rental.is_waiting));
    entry["starts_at"] =
        json!(start_s.filter(|_| rental.showing_id.is_some() && !rental.is_waiting));
    if rental.has_owed_time(store.now_s) {
        entry["owed_s"] = json!(rental.expires_at - rental.starts_at);
    }
    entry
}

/// Returns the latest expiry for each scope.
fn describe_entitlements(store: &Store, rentals: &[Rental]) -> Vec<Value> {
    let mut rentals: Vec<_> = rentals.iter().collect();
    rentals.sort_by(|a, b| a.scope.cmp(&b.scope).then(b.expires_at.cmp(&a.expires_at)));
    rentals.dedup_by(|next, previous| next.scope == previous.scope);
    let describe_rental = |rental: &Rental| {
        let offer = OfferId { title_id: rental.title_id, scope: rental.scope.clone() };
        describe_start(
            store,
            rental,
            json!({ "offer": offer.to_string(), "expires_at": rental.expires_at }),
        )
    };
    rentals.into_iter().map(describe_rental).collect()
}

fn create_label(store: &Store, rental: &Rental) -> ApiResult<String> {
    Ok(rental.scope.create_label(&store.get_revision(rental.revision_id)?.metadata))
}

fn get_state(store: &Store, rental: &Rental) -> ApiResult<&'static str> {
    let is_canceled = || {
        rental
            .showing_id
            .map_or(Ok(false), |id| store.find_showing_by_id(id).map(|showing| showing.is_none()))
    };
    Ok(match (rental.is_active(store.now_s), rental.is_revoked) {
        (true, _) if !store.is_scope_available(rental.revision_id, &rental.scope)? => "unavailable",
        (true, _) => "active",
        (false, false) if store.awaits_lost_time(rental)? => "unavailable",
        (false, false) => "expired",
        (false, true) if is_canceled()? => "canceled",
        (false, true) if store.is_rental_refunded(rental.id)? => "refunded",
        (false, true) => "revoked",
    })
}

fn describe_rental(store: &Store, rental: &Rental) -> ApiResult<Value> {
    let (label, state) = (create_label(store, rental)?, get_state(store, rental)?);
    let refund = if state == "active" { None } else { store.find_rental_refund(rental)? };
    let is_interrupted =
        state == "unavailable" && refund.is_none() && !store.is_denial_final(rental.revision_id)?;
    let entry = json!({
        "label": label,
        "scope": rental.scope.to_string(),
        "state": state,
        "is_interrupted": is_interrupted,
        "refund": refund,
        "expires_at": rental.expires_at,
    });
    Ok(describe_start(store, rental, entry))
}

/// Returns what paid chapters take off the film's price, and the price that remains.
fn describe_credit(store: &Store, viewer: ViewerId, title_id: TitleId) -> ApiResult<Value> {
    let title = store.get_title(title_id)?;
    if store.get_open_offer(&title, &Scope::Film).is_err() {
        return Ok(Value::Null);
    }
    let (price, credit) = store.get_price_and_credit(viewer, &title, &Scope::Film)?;
    if credit.amount.0 == 0 {
        return Ok(Value::Null);
    }
    let amounts = [Some(credit.amount), credit.reduce_price(price, &title.listing.currency)];
    let [amount, price] = amounts.map(|amount| title.listing.format_price(amount));
    let terms = format!("{}-{}", title.hash_terms(title.get_offer(&Scope::Film)?), credit.amount.0);
    Ok(json!({ "amount": amount, "price": price, "terms": terms }))
}

fn describe_access(
    store: &Store,
    viewer: ViewerId,
    title_id: TitleId,
    access: Access,
    has_link: bool,
) -> ApiResult<Value> {
    let active_rentals = store.list_active_rentals(viewer, title_id)?;
    let current_id = store.get_title(title_id)?.revision_id;
    let current_rentals = store.filter_covering_rentals(&active_rentals, current_id)?;
    let (current, viewer) = (store.get_revision(current_id)?, store.resolve_viewer(viewer)?);
    let mut versions = Vec::new();
    for version in access.versions.iter().filter(|version| version.find_playable_rental().is_some())
    {
        let playable = || version.rentals.iter().filter(|rental| rental.scope.is_playable());
        versions.push(json!({
            "revision": version.revision_id,
            "is_on_sale": playable().all(|rental| version.revision.covers_revision(&current, &rental.scope)),
            "rentals": playable().map(|rental| describe_rental(store, rental)).collect::<ApiResult<Vec<_>>>()?,
        }));
    }
    let included = store.list_included_subtitles(&current_rentals, current_id)?.into_iter();
    let ended = access.ended_rentals.iter().map(|rental| describe_rental(store, rental));
    let pending = store.list_pending_orders(viewer, title_id)?;
    let keeps_position = store.keeps_position(viewer, title_id)?;
    let link = access.link.as_ref().map(|(link, _)| link).filter(|_| has_link);
    let claims = link.map(|link| link.ticket.get_unverified_claims());
    let waiting_room = match access.waiting_room.as_ref().filter(|_| has_link) {
        Some((room, id)) => Some(describe_waiting_room(room, &store.get_revision(*id)?.metadata)),
        None => None,
    };
    Ok(json!({
        "link": link.map(|link| link.to_fragment()),
        "waiting_room": waiting_room,
        "revision": access.find_revision_id(),
        "ticket": access.proof.filter(|_| has_link).map(LinkProof::to_text),
        "expires_at": claims.and_then(|claims| claims.expiry_s),
        "expired": access.ended_rentals.iter().any(|rental| {
            !rental.is_revoked && (access.find_revision_id().is_none() || !rental.is_active(store.now_s))
        }),
        "entitlements": describe_entitlements(store, &current_rentals),
        "included_offers": Vec::from_iter(included.map(|scope| OfferId { title_id, scope }.to_string())),
        "versions": versions,
        "ended_rentals": ended.collect::<ApiResult<Vec<_>>>()?,
        "pending_offers": pending.iter().map(|order| order.offer.to_string()).collect::<Vec<_>>(),
        "film_credit": describe_credit(store, viewer, title_id)?,
        "upcoming_pass_starts_at": store.find_upcoming_pass_start(viewer, title_id)?,
        "keeps_position": keeps_position,
        "position": keeps_position.then(|| store.find_position(viewer, title_id)).transpose()?,
        "is_refund_due": store.has_due_refund(viewer, title_id)?,
    }))
}

/// Lists the viewer's titles, each with the rental that says how long the viewer can watch it, and
/// with the other active ones.
pub(super) async fn list_rentals(State(storefront): SharedState, jar: CookieJar) -> ViewerResponse {
    let (viewer, jar) = identify_viewer(&storefront, jar);
    let body = storefront.database.read_rows(move |store| describe_viewer_titles(store, viewer));
    Ok((jar, Json(body.await?)))
}

pub(crate) fn describe_viewer_titles(store: &Store, viewer: ViewerId) -> ApiResult<Value> {
    let mut rentals = Vec::new();
    for rental in store
        .list_viewer_rentals(viewer, None)?
        .into_iter()
        .filter(|rental| rental.has_opened(store.now_s))
    {
        rentals.push((store.is_scope_available(rental.revision_id, &rental.scope)?, rental));
    }
    rentals.sort_by_key(|(is_available, rental)| {
        let is_active = rental.is_active(store.now_s);
        (
            rental.scope.is_playable(),
            is_active.then_some((*is_available, rental.scope == Scope::Film, rental.expires_at)),
            rental.id,
        )
    });
    let (mut active, mut ended) = (Vec::new(), Vec::new());
    for (title_id, rental) in
        rentals.iter().map(|(_, rental)| (rental.title_id, rental)).collect::<BTreeMap<_, _>>()
    {
        let (title, mut entry) = (store.get_title(title_id)?, describe_rental(store, rental)?);
        if title.listing.details.trailer_of.is_some() && rental.source == "free" {
            continue;
        }
        let mut others = Vec::from_iter(rentals.iter().map(|(_, other)| other).filter(|other| {
            other.title_id == title_id
                && other.is_active(store.now_s)
                && !rental.scope.includes(&other.scope)
        }));
        others.sort_by(|a, b| a.scope.cmp(&b.scope).then(b.expires_at.cmp(&a.expires_at)));
        others.dedup_by(|next, previous| next.scope == previous.scope);
        entry["other_rentals"] = others
            .into_iter()
            .map(|other| describe_rental(store, other))
            .collect::<ApiResult<_>>()?;
        entry["title"] = summarize_title(store, title)?;
        if entry["state"] == "active" { &mut active } else { &mut ended }.push(entry);
    }
    Ok(json!({ "rentals": active, "ended_rentals": ended }))
}
