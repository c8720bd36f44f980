//! The requests of co-producers, and of owners about them.

use std::time::Duration;

use blindcast_format::{PublicKey, RentalId, TitleId};
use blindcast_listing::{CoProductionAction, Share};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    cluster::{CHECK_TIMEOUT, MAX_CONCURRENT_REQUEST_COUNT},
    error::{ApiError, ApiResult},
    state::Storefront,
    store::{Screener, Store},
};

/// Records the changes of co-producers that a restore has lost, for the films that list `member`.
pub(super) async fn check_co_productions(
    storefront: &Storefront,
    member: PublicKey,
) -> ApiResult<()> {
    let list_unconfirmed = move |store: &Store| {
        let mut ids = Vec::new();
        for (id, _) in store.list_co_productions(member)? {
            ids.extend(
                store.is_revision_unconfirmed(store.get_title(id)?.revision_id)?.then_some(id),
            );
        }
        Ok(ids)
    };
    let ids = storefront.database.read_rows(list_unconfirmed).await?;
    if ids.is_empty() {
        return Ok(());
    }
    let checks = stream::iter(ids).map(|id| storefront.check_title(id, Duration::ZERO));
    checks.buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT).try_collect::<()>().await?;
    match storefront.database.read_rows(list_unconfirmed).await?.is_empty() {
        true => Ok(()),
        false => Err(ApiError::ClusterUnreachable(
            "after a restore, they must confirm your films".into(),
        )),
    }
}

/// Corrects the `screeners` of `reply` that the owner has revoked at the routers, if those answer.
pub(super) async fn mark_revoked_screeners(
    storefront: &Storefront,
    title_id: TitleId,
    reply: &mut Value,
) {
    let entries = reply.get_mut("screeners").and_then(Value::as_array_mut);
    let Some(entries) = entries.filter(|entries| !entries.is_empty()) else { return };
    let read_screeners = storefront.database.read_rows(move |store| {
        let (mut screeners, now_s) = (store.list_screeners(title_id)?, store.now_s);
        screeners.retain(|Screener { link, is_revoked, is_deliverable, .. }| {
            let expiry_s = link.ticket.get_unverified_claims().expiry_s;
            *is_deliverable && !is_revoked && expiry_s.is_none_or(|time_s| time_s > now_s)
        });
        Ok((store.signing_key.clone(), screeners))
    });
    let Ok((key, screeners)) = read_screeners.await else { return };
    let requests = stream::iter(screeners).map(|Screener { link, .. }| {
        let (id, key) = (link.ticket.get_unverified_claims().id.to_string(), &key);
        async move { storefront.is_ticket_revoked(key, link.ticket).await.then_some(id) }
    });
    let answers = requests.buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
    let revoked_ids: Vec<_> = answers.take_until(sleep(CHECK_TIMEOUT)).collect().await;
    for entry in entries {
        if revoked_ids.iter().flatten().any(|id| entry["ticket_id"] == *id) {
            (entry["is_revoked"], entry["link"]) = (json!(true), Value::Null);
        }
    }
}

/// Returns what Studio needs of each film that `member` co-produces.
pub(super) fn describe_co_productions(store: &Store, member: PublicKey) -> ApiResult<Value> {
    let describe_film = |(id, share): (TitleId, Share)| {
        let title = store.get_title(id)?;
        let revision = store.get_revision(title.revision_id)?;
        let chapters = revision.metadata.chapters.iter().map(|each| json!({ "title": each.title }));
        let subtitles = revision.metadata.tracks.iter().filter(|track| track.is_subtitle());
        let tracks = subtitles
            .map(|track| json!({ "name": track.name, "label": track.label, "kind": "subtitle" }));
        Ok(json!({
            "id": id,
            "root": revision.issuer.header.get_root(),
            "name": title.listing.name,
            "owner": revision.issuer.header.get_owner().to_checked_text(),
            "share": share.to_string(),
            "chapters": Value::from_iter(chapters),
            "tracks": Value::from_iter(tracks),
        }))
    };
    let films = store.list_co_productions(member)?.into_iter().map(describe_film);
    Ok(json!({ "films": films.collect::<ApiResult<Value>>()? }))
}

/// Only its creator gets a screener's link, because a member's removal revokes no other's.
pub(super) fn describe_screeners(
    store: &Store,
    title_id: TitleId,
    signer: PublicKey,
) -> ApiResult<Value> {
    let describe_screener =
        |Screener { member, label, content, link, is_revoked, is_deliverable }| {
            let claims = link.ticket.get_unverified_claims();
            json!({
                "ticket_id": claims.id.to_string(),
                "member": member.to_checked_text(),
                "label": label,
                "content": content,
                "expires_at": claims.expiry_s,
                "is_revoked": is_revoked,
                "is_deliverable": is_deliverable,
                "link": (member == signer && !is_revoked).then(|| link.to_fragment()),
            })
        };
    Ok(store.list_screeners(title_id)?.into_iter().map(describe_screener).collect())
}

/// Returns the reply, and the IDs that the routers must record before it is sent.
pub(super) fn apply_co_production_action(
    store: &Store,
    title_id: TitleId,
    signer: PublicKey,
    action: &CoProductionAction,
) -> ApiResult<(Value, Vec<RentalId>)> {
    let mut reply = json!({});
    let ids = match *action {
        CoProductionAction::List => Vec::new(),
        CoProductionAction::SetCoProducer { member, ref name, share } => {
            store.set_co_producer(title_id, member, name.as_deref(), Some(share))?
        }
        CoProductionAction::RemoveCoProducer { member } => {
            store.set_co_producer(title_id, member, None, None)?
        }
        CoProductionAction::CreateScreener { ref label, chapter, lifetime_s } => {
            let id = store.create_screener(title_id, signer, label, chapter, lifetime_s)?;
            reply["ticket_id"] = id.to_string().into();
            Vec::new()
        }
        CoProductionAction::RevokeScreener { ticket_id } => {
            vec![store.revoke_screener(title_id, ticket_id)?]
        }
    };
    let co_producers = store.list_co_producers(title_id)?.into_iter().map(|change| {
        let share = change.share.map(|share| share.to_string());
        json!({ "member": change.member.to_checked_text(), "name": change.name, "share": share })
    });
    reply["co_producers"] = co_producers.collect();
    reply["screeners"] = describe_screeners(store, title_id, signer)?;
    Ok((reply, ids))
}
