//! Signed requests from owners.

use axum::{Json, body::Bytes, extract::State};
use blindcast_format::{PublicKey, TitleId};
use serde_json::{Value, json};

use super::{SharedState, browse::describe_title};
use crate::{
    access::TitleIssuer,
    error::{ApiError, ApiResult},
    get_unix_seconds,
    listing::{OfferId, detect_poster_type},
    owner::{Action, MAX_VOUCHER_COUNT, OwnerRequest, Publication, decode_request},
    server::Storefront,
    store::{Store, StoredTitle},
};

/// Seconds by which a request's time may differ from the clock.
const CLOCK_TOLERANCE_S: u64 = 600;

pub(super) async fn handle_request(
    State(storefront): SharedState,
    body: Bytes,
) -> ApiResult<Json<Value>> {
    let signed = decode_request(&body).map_err(ApiError::Invalid)?;
    let request = signed.verify().map_err(|error| ApiError::Forbidden(error.to_string()))?.clone();
    let OwnerRequest { storefront: addressee, created_at, nonce, title_id, action } = request;
    if addressee != storefront.signing_key.get_public_key() {
        return Err(ApiError::Forbidden("the request is for another storefront".into()));
    }
    if let skew_s @ CLOCK_TOLERANCE_S.. = created_at.abs_diff(get_unix_seconds()) {
        return Err(ApiError::Forbidden(format!("your clock is {skew_s} s off the storefront's")));
    }
    let signer = signed.get_signer();
    if let Action::Publish(publication) = &action {
        check_publication(&storefront, signer, title_id, publication).await?;
    }
    let is_revocation = matches!(action, Action::RevokeRental { .. });
    let state = storefront.clone();
    let apply_request = storefront.database.transact(move |store| {
        store.record_nonce(nonce)?;
        match store.get_title(title_id) {
            Ok(StoredTitle { delegated, .. }) if delegated.header.get_signer() == signer => {}
            Ok(_) => return Err(ApiError::Forbidden("the title belongs to another owner".into())),
            Err(ApiError::NotFound(_))
                if matches!(action, Action::Publish(_) | Action::CountPaidRentals) => {}
            Err(error) => return Err(error),
        }
        apply_action(&state, store, title_id, action)
    });
    let reply = apply_request.await?;
    if is_revocation {
        storefront.send_revocations().await?;
    }
    Ok(Json(reply))
}

async fn check_publication(
    storefront: &Storefront,
    signer: PublicKey,
    title_id: TitleId,
    publication: &Publication,
) -> ApiResult<()> {
    let title = TitleIssuer::open(&publication.delegated, &storefront.signing_key)?;
    let header = &title.issuer.header;
    if (header.get_owner(), header.get_title_id()) != (signer, title_id) {
        return Err(ApiError::Forbidden("only a title's owner may publish it".into()));
    }
    publication.listing.validate(&title.metadata).map_err(ApiError::Invalid)?;
    publication.poster.as_deref().map(detect_poster_type).transpose().map_err(ApiError::Invalid)?;
    storefront.find_denial(&title).await?.map_or(Ok(()), |denial| Err(ApiError::Withdrawn(denial)))
}

fn apply_action(
    storefront: &Storefront,
    store: &Store,
    title_id: TitleId,
    action: Action,
) -> ApiResult<Value> {
    Ok(match action {
        Action::Publish(publication) => {
            let Publication { delegated, listing, poster } = *publication;
            store.save_title(title_id, &delegated, &listing, poster.as_deref())?;
            describe_title(storefront, &store.get_title(title_id)?)?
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
            let codes: Vec<_> =
                (0..count).map(|_| store.create_voucher(&offer)).collect::<Result<_, _>>()?;
            json!({ "offer": offer.to_string(), "codes": codes })
        }
        Action::CountPaidRentals => json!({ "count": store.count_paid_rentals(title_id)? }),
        Action::ListRentals => json!({ "rentals": store.list_title_rentals(title_id)? }),
        Action::RevokeRental { rental_id } => {
            store.revoke_rental(title_id, rental_id)?;
            json!({ "revoked": rental_id })
        }
    })
}
