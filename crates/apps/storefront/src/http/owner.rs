//! Signed requests from owners and their co-producers.

use std::time::Duration;

use axum::{Json, body::Body, extract::State};
use blindcast_format::{PublicKey, RentalId, TitleId};
use blindcast_listing::{
    Action, Amount, CoProductionAction, MAX_VOUCHER_COUNT, OfferId, OwnerRequest, Publication,
    Scope, detect_poster_type,
};
use futures_util::future::try_join_all;
use serde_json::{Value, json};

use super::{
    browse::{TitleSummary, describe_title},
    co_producers::{
        apply_co_production_action, check_co_productions, describe_co_productions,
        describe_screeners, mark_revoked_screeners,
    },
    extract::SharedState,
    passes::apply_pass_action,
    showing::describe_showing,
};
use crate::{
    clock::get_unix_seconds,
    cluster::CHECK_VALIDITY,
    error::{ApiError, ApiResult},
    poster::acquire_scaler,
    revision::Revision,
    revocation_queue::Gaps,
    state::Storefront,
    statement::describe_unsettled_items,
    store::{Earnings, Store, StoredTitle},
};

/// Seconds by which a request's time may differ from the clock.
const CLOCK_TOLERANCE_S: u64 = 600;

pub(super) async fn handle_request(
    State(storefront): SharedState,
    body: Body,
) -> ApiResult<Json<Value>> {
    let (signed, _reservation) = storefront.owner_limits.read_request(body).await?;
    let request = signed.verify().map_err(|error| ApiError::Forbidden(error.to_string()))?.clone();
    let OwnerRequest { storefront: addressee, created_at, nonce, title_id, action, membership } =
        request;
    if let skew_s @ CLOCK_TOLERANCE_S.. = created_at.abs_diff(get_unix_seconds()) {
        return Err(ApiError::Forbidden(format!("your clock is {skew_s} s off the storefront's")));
    }
    let signer = signed.get_signer();
    drop(signed);
    if membership.get_signer() != signer {
        return Err(ApiError::Forbidden(
            "the request has another member's proof of membership".into(),
        ));
    }
    let is_open = action.is_open_to_co_producers();
    let has_title = !matches!(action, Action::ListCoProductions);
    // Returns the revision on sale, and whether the signer is a co-producer.
    let authorize_request = move |store: &Store| {
        if addressee != store.signing_key.get_public_key() {
            return Err(ApiError::Forbidden("the request is for another storefront".into()));
        }
        let current = store.find_current_revision(title_id)?;
        let refuse = |cause: &str| Err(ApiError::Forbidden(cause.into()));
        if !has_title || store.find_audience_owner(title_id)?.is_none_or(|owner| owner == signer) {
            Ok((current, false))
        } else if store.find_share(title_id, signer)?.is_none() {
            refuse("the title belongs to another owner")
        } else if !is_open {
            refuse("only the film's owner may do this, not a co-producer")
        } else {
            Ok((current, true))
        }
    };
    // A request that has been applied must get no refusal, whatever has changed since.
    let check_request =
        move |store: &Store| store.check_nonce(nonce).and_then(|()| authorize_request(store));
    let (current, is_co_producer) = storefront.database.read_rows(check_request).await?;
    let is_co_production_change =
        matches!(action, Action::CoProduction(_)) && !action.is_read_only();
    if let Some(current) = current.as_deref().filter(|_| is_co_producer || is_co_production_change)
    {
        storefront.refresh_co_producers(current, membership.clone()).await?;
    }
    let owner = current
        .as_ref()
        .filter(|_| is_co_producer)
        .map_or(signer, |current| current.issuer.header.get_owner());
    let (mut effect, mut scaled_posters) = (PublicationEffect::Listing, Vec::new());
    let mut denial = None;
    match (&action, &current) {
        (Action::Publish(publication), _) => {
            effect =
                check_publication(&storefront, owner, title_id, publication, current.as_deref())
                    .await?;
            if current.is_some() {
                // The routers may have changes of its showing that a restore has lost.
                storefront.check_title(title_id, Duration::ZERO).await?;
            }
            if let Some(image) = &publication.poster {
                scaled_posters = acquire_scaler().await.scale_poster(image.clone()).await?;
            }
        }
        (Action::GetSummary, None) => {}
        (Action::ListCoProductions, _) => check_co_productions(&storefront, signer).await?,
        (Action::ListAudiences, _) => {
            storefront.check_signer(membership).await?;
            storefront.save_audience_counts().await?;
        }
        (Action::GetSummary, Some(_)) => {
            let title = storefront.refresh_title(title_id, CHECK_VALIDITY);
            denial = tokio::try_join!(title, storefront.check_signer(membership))?.0.denial;
        }
        (_, None) => return Err(ApiError::NotFound("title")),
        (_, Some(_)) if action.is_read_only() => storefront.check_signer(membership).await?,
        // The film of a removed owner is frozen, but its co-producers can still take access away.
        (
            Action::Unpublish | Action::CoProduction(CoProductionAction::RevokeScreener { .. }),
            _,
        ) if is_co_producer => {}
        (_, Some(current)) => storefront.check_owner(current).await?,
    }
    let state = storefront.clone();
    let has_changes = !action.is_read_only();
    let is_publication = matches!(action, Action::Publish(_));
    let apply_request = move |store: &Store| {
        authorize_request(store)?;
        if !action.is_read_only() {
            store.record_nonce(nonce)?;
        }
        let showing = store.find_showing(title_id)?.filter(|_| is_publication);
        let mut ids = Vec::new();
        let request = (title_id, signer, action.clone());
        let reply = apply_action(&state, store, request, effect, &mut ids)?;
        store.add_scaled_posters(title_id, &scaled_posters)?;
        let marker = showing.map_or(Ok(None), |showing| store.find_showing_marker(showing.id))?;
        Ok((reply, marker, ids))
    };
    let (mut reply, marker, ids) = match is_publication {
        true => storefront.database.transact_exclusively(apply_request).await?,
        false => storefront.database.transact(apply_request).await?,
    };
    reply["is_co_producer"] = json!(is_co_producer);
    mark_revoked_screeners(&storefront, title_id, &mut reply).await;
    if !ids.is_empty() {
        let requests =
            ids.into_iter().map(|steps| storefront.send_revocation_steps(title_id, steps));
        let gaps = try_join_all(requests)
            .await
            .map_err(|error| ApiError::Unconfirmed(error.to_string()))?;
        if let (Some(reply), Value::Object(gaps)) =
            (reply.as_object_mut(), json!(Gaps::from_iter(gaps)))
        {
            reply.extend(gaps);
        }
    }
    if let Some(denial) = denial {
        reply["denial"] = json!(denial);
    }
    // It precedes the reply and the revocations of the tickets. After a failure it stays queued.
    if let Some(marker) = marker
        && let Err(error) = storefront.send_revocation(title_id, marker).await
    {
        tracing::warn!(?error, %title_id, "the routers lack the change of a showing");
    }
    if has_changes {
        storefront.send_sale_markers(title_id).await;
    }
    Ok(Json(reply))
}

/// What a publication that the routers allow does.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PublicationEffect {
    /// It puts a revision on sale that plays.
    Listing,
    /// Like `Listing`, and the routers no longer deliver the revision that it replaces.
    Restoration,
    /// It changes only the showing of a revision that does not play, and which stays unavailable.
    Showing,
}

async fn check_publication(
    storefront: &Storefront,
    owner: PublicKey,
    title_id: TitleId,
    publication: &Publication,
    current: Option<&Revision>,
) -> ApiResult<PublicationEffect> {
    publication.poster.as_deref().map(detect_poster_type).transpose().map_err(ApiError::Invalid)?;
    let (signing_key, has_showing) = (storefront.database)
        .read_rows(move |store| {
            Ok((store.signing_key.clone(), store.find_showing(title_id)?.is_some()))
        })
        .await?;
    let added = publication
        .delegated
        .as_ref()
        .map(|delegated| Revision::open(delegated, &signing_key))
        .transpose()?;
    let revision = added.as_ref().or(current).ok_or(ApiError::NotFound("title"))?;
    let header = &revision.issuer.header;
    if (header.get_owner(), header.get_title_id()) != (owner, title_id) {
        return Err(ApiError::Forbidden("only a title's owner may publish it".into()));
    }
    // This needs no session of its own, of which routers admit few, so it refuses strangers first.
    storefront.check_owner(revision).await?;
    // Opening the revision also registers its delegation, but a stale router may accept it.
    let denial = match storefront.find_denial(revision).await? {
        None => storefront.fetch_title_status(revision).await?.denial.map(|denial| denial.reason),
        denial => denial,
    };
    if let Some(denial) = denial {
        if has_showing && publication.changes_only_showing() {
            return Ok(PublicationEffect::Showing);
        }
        let hint = if added.is_none() { "; after `undelete`, pass --latest" } else { "" };
        return Err(ApiError::Withdrawn(denial + hint));
    }
    let Some(replaced) = current.filter(|_| added.is_some()) else {
        return Ok(PublicationEffect::Listing);
    };
    Ok(match storefront.fetch_title_status(replaced).await?.denial {
        Some(denial) if denial.is_final => PublicationEffect::Restoration,
        _ => PublicationEffect::Listing,
    })
}

/// `router_ids` gets the IDs that the routers must record before the reply is sent, each list in its order.
fn apply_action(
    storefront: &Storefront,
    store: &Store,
    (title_id, signer, action): (TitleId, PublicKey, Action),
    effect: PublicationEffect,
    router_ids: &mut Vec<Vec<RentalId>>,
) -> ApiResult<Value> {
    Ok(match action {
        Action::Publish(publication) => {
            let Publication { base_version, delegated, changes, showing, poster } = *publication;
            if base_version != store.find_listing_version(title_id)? {
                return Err(ApiError::StaleListing);
            }
            if effect != PublicationEffect::Showing {
                let is_restoration = effect == PublicationEffect::Restoration;
                store.publish_title(title_id, delegated.as_ref(), changes, is_restoration)?;
            }
            store.change_showing(title_id, showing)?;
            poster.map(|image| store.set_poster(title_id, &image)).transpose()?;
            let title = store.get_title(title_id)?;
            if storefront.countries.is_none() && !title.listing.details.territories.is_empty() {
                return Err(ApiError::invalid(
                    "this storefront cannot tell a viewer's country: remove the territories, or ask its operator for --country-database",
                ));
            }
            let mut reply = describe_title(storefront, store, &title)?;
            let revision = store.get_revision(title.revision_id)?;
            let scopes = Scope::list_subtitles(&revision.metadata);
            let unoffered = scopes.filter(|scope| title.listing.find_offer(scope).is_none());
            reply["changed_ms"] = json!(store.list_change_times(title_id)?.last());
            reply["price_warning"] = json!(describe_low_price(storefront, &title));
            reply["unoffered_subtitles"] = unoffered.map(|scope| scope.to_string()).collect();
            reply
        }
        Action::Unpublish => {
            store.unlist_title(title_id)?;
            json!({ "title_id": title_id })
        }
        Action::CreateVouchers { scope, count } => {
            store.get_title(title_id)?.get_offer(&scope)?;
            if count > MAX_VOUCHER_COUNT {
                return Err(ApiError::Invalid(format!(
                    "count {count} exceeds {MAX_VOUCHER_COUNT}"
                )));
            }
            let offer = OfferId { title_id, scope };
            let codes = store.create_vouchers(&offer, count)?;
            json!({ "offer": offer.to_string(), "codes": codes })
        }
        Action::GetSummary => {
            let root = store
                .find_current_revision(title_id)?
                .map(|current| current.issuer.header.get_root());
            let title = store.find_title(title_id)?;
            json!({
                "merkle_root": root,
                "paid_rental_count": store.count_paid_rentals(title_id)?,
                "is_listed": title.as_ref().is_some_and(|title| title.is_listed),
                "listing": title.as_ref().map(|title| describe_listing(store, title)).transpose()?,
                "change_times_ms": store.list_change_times(title_id)?,
                "has_deletion_record": store.has_deletion_record(title_id)?,
                "price_warning": title.as_ref().and_then(|title| describe_low_price(storefront, title)),
                "listing_version": store.find_listing_version(title_id)?,
            })
        }
        Action::ListRentals => {
            let earnings = store.list_earnings(Some(title_id), None)?.into_iter();
            let earnings = earnings.map(|earnings| describe_earnings(store, earnings, signer));
            let mut reply = describe_unsettled_items(store, Some(title_id))?;
            reply["rentals"] = json!(store.list_title_rentals(title_id)?);
            reply["returned_voucher_count"] = json!(store.count_returned_vouchers(title_id)?);
            reply["earnings"] = json!(earnings.collect::<ApiResult<Vec<_>>>()?);
            reply
        }
        Action::ListAudiences => json!({
            "audiences": store.list_audiences(title_id)?,
            "screeners": describe_screeners(store, title_id, signer)?,
        }),
        Action::ListCoProductions => describe_co_productions(store, signer)?,
        Action::CoProduction(action) => {
            let (reply, ids) = apply_co_production_action(store, title_id, signer, &action)?;
            router_ids.extend(ids.into_iter().map(|id| vec![id]));
            reply
        }
        Action::Pass(action) => apply_pass_action(store, title_id, action)?,
        Action::RevokeRental { rental_id } => {
            store.repeat_revocation(title_id, rental_id)?;
            for (_, id) in store.list_pending_revocations(Some(rental_id))? {
                router_ids.push(store.list_revocation_steps(title_id, id)?);
            }
            json!({ "revoked": rental_id })
        }
    })
}

/// Stripe's actual minimum depends on the account's currency, so a low price is not refused.
fn describe_low_price(storefront: &Storefront, title: &StoredTitle) -> Option<String> {
    let (listing, minimum) =
        (&title.listing, crate::store::get_minimum_charge(&title.listing.currency));
    let lowest = listing.offers.iter().filter_map(|offer| offer.price).min()?;
    (storefront.stripe.is_some() && lowest < minimum).then(|| {
        let [minimum, lowest] =
            [minimum, lowest].map(|price| price.format_price(&listing.currency));
        format!(
            "Stripe may refuse prices below {minimum}, so viewers may be unable to pay {lowest}."
        )
    })
}

/// Returns the listing in the form in which its owner edits it.
fn describe_listing(store: &Store, title: &StoredTitle) -> ApiResult<Value> {
    let offers = title.listing.offers.iter().map(|offer| {
        let amount = offer.price.map(|price| price.format_number(&title.listing.currency));
        json!({ "scope": offer.scope.to_string(), "amount": amount })
    });
    let mut listing = json!(title.listing);
    listing["offers"] = offers.collect();
    listing["windows"] = (title.listing.windows.iter())
        .map(|(scope, window)| (scope.to_string(), json!(window)))
        .collect();
    if let Some(showing) = &title.showing {
        listing["showing"] = describe_showing(store, showing)?;
        listing["showing"]["ticket_count"] = json!(store.count_tickets(showing)?);
    }
    listing["poster_url"] = json!(TitleSummary::from(title).poster_url);
    let revision = store.get_revision(title.revision_id)?;
    let format_amount = |price: Option<Amount>| match price {
        Some(Amount(0)) => json!("0"),
        price => json!(price.map(|price| price.format_number(&title.listing.currency))),
    };
    listing["subtitle_scopes"] =
        Scope::list_subtitles(&revision.metadata).map(|scope| scope.to_string()).collect();
    listing["absent_subtitles"] = (title.listing.absent_subtitles.iter())
        .map(|(scope, price)| (scope.to_string(), format_amount(*price)))
        .collect();
    listing["new_subtitle_amount"] = format_amount(title.listing.get_new_subtitle_price());
    Ok(listing)
}

/// `own_net` is the part of `member`.
fn describe_earnings(store: &Store, earnings: Earnings, member: PublicKey) -> ApiResult<Value> {
    let own_totals = store.divide_earnings(&earnings)?.remove(&member).unwrap_or_default();
    let Earnings { month, currency, totals, .. } = earnings;
    let [gross, refunded, net] = totals.format_amounts(&currency);
    let [.., own_net] = own_totals.format_amounts(&currency);
    Ok(json!({
        "month": month,
        "currency": currency,
        "payment_count": totals.payment_count,
        "gross": gross,
        "refunded": refunded,
        "net": net,
        "own_net": own_net,
    }))
}
