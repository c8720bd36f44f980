//! The public catalog.

use std::{collections::BTreeMap, net::IpAddr, sync::Arc, time::Instant};

use axum::{
    Json,
    extract::{Path, Query, State},
    http::header,
    response::{IntoResponse, Response},
};
use axum_extra::extract::CookieJar;
use blindcast_format::TitleId;
use blindcast_listing::{Offer, OfferId, Scope, Window, detect_poster_type};
use blindcast_title::{Metadata, Track};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    extract::{SharedState, parse_id},
    session::{ClientAddress, identify_viewer},
    showing::describe_showing,
};
use crate::{
    access::issue_available_access,
    cluster::CHECK_VALIDITY,
    error::{ApiError, ApiResult},
    popular_titles::Description,
    poster::PosterSize,
    state::Storefront,
    store::{Store, StoredTitle},
};

/// Fills the last row of a grid of 2, 3, 4 or 6 columns.
const PAGE_TITLE_COUNT: usize = 48;

/// Covers the titles of one dashboard.
const MAX_NAME_COUNT: usize = 128;

#[derive(Serialize)]
pub(super) struct TitleSummary {
    id: TitleId,
    name: String,
    filmmaker: String,
    year: Option<u16>,
    pub(super) poster_url: Option<String>,
    /// The lowest price of the film or of a chapter; `None` if one is free.
    lowest_price: Option<String>,
    showing_starts_at: Option<u64>,
    /// When the first window of the film or of a chapter opens, if all have one.
    opens_at: Option<u64>,
}

impl From<&StoredTitle> for TitleSummary {
    fn from(title: &StoredTitle) -> Self {
        let StoredTitle { id, listing, changed_at, showing, .. } = title;
        let is_sold =
            |scope: &Scope| scope.is_playable() && (showing.is_none() || *scope == Scope::Film);
        let offers = listing.offers.iter().filter(|offer| is_sold(&offer.scope));
        Self {
            id: *id,
            name: listing.name.clone(),
            filmmaker: listing.filmmaker.clone(),
            year: listing.details.year,
            poster_url: title.has_poster.then(|| format!("/api/titles/{id}/poster?v={changed_at}")),
            showing_starts_at: showing.as_ref().map(|showing| showing.starts_at),
            opens_at: offers
                .clone()
                .map(|offer| listing.get_window(&offer.scope).opens_at)
                .min()
                .flatten(),
            lowest_price: listing.format_price(offers.map(|offer| offer.price).min().flatten()),
        }
    }
}

/// Returns the catalog entry of `title`. Offers that are lost or closed do not set its price.
pub(crate) fn summarize_title(store: &Store, mut title: StoredTitle) -> ApiResult<Value> {
    let lost_scopes = store.list_lost_scopes(title.revision_id)?;
    // A hidden title may have lost all offers, and would then appear to be free.
    if title.denial.is_none()
        && title.listing.find_closing_time().is_none_or(|time_s| time_s > store.now_s)
    {
        let windows = title.listing.clone();
        title.listing.offers.retain(|offer| {
            !lost_scopes.contains(&offer.scope)
                && !windows.get_window(&offer.scope).has_closed(store.now_s)
        });
    }
    let summary = TitleSummary::from(&title);
    Ok(json!(TitleSummary {
        opens_at: summary.opens_at.filter(|time_s| *time_s > store.now_s),
        ..summary
    }))
}

impl Storefront {
    /// Like [`summarize_title`], and says whether `address` is outside the title's territories.
    pub(super) fn summarize_title_for(
        &self,
        store: &Store,
        title: StoredTitle,
        address: IpAddr,
    ) -> ApiResult<Value> {
        let is_blocked = self.is_blocked(&title.listing, address);
        let mut summary = summarize_title(store, title)?;
        summary["is_blocked"] = json!(is_blocked);
        Ok(summary)
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Search {
    query: String,
    offset: u32,
    year: String,
    genre: String,
    country: String,
    language: String,
    collection: String,
}

pub(super) async fn list_titles(
    State(storefront): SharedState,
    Query(search): Query<Search>,
    ClientAddress(address): ClientAddress,
) -> ApiResult<Json<Value>> {
    let Search { query, offset, year, genre, country, language, collection } = search;
    let filters = [
        ("year", year),
        ("genre", genre),
        ("country", country),
        ("language", language),
        ("collection", collection),
    ];
    let filters = filters.into_iter().filter(|(_, value)| !value.is_empty());
    let facets = Vec::from_iter(filters.map(|(kind, value)| format!("{kind}:{value}")));
    let state = storefront.clone();
    let search = storefront.database.read_rows(move |store| {
        let titles = store.search_titles(&query, &facets, offset, PAGE_TITLE_COUNT + 1)?;
        let next_offset =
            (titles.len() > PAGE_TITLE_COUNT).then(|| offset as usize + PAGE_TITLE_COUNT);
        let page = titles
            .into_iter()
            .take(PAGE_TITLE_COUNT)
            .map(|title| state.summarize_title_for(store, title, address));
        let page = page.collect::<ApiResult<Vec<_>>>()?;
        Ok(json!({ "titles": page, "next_offset": next_offset }))
    });
    search.await.map(Json)
}

/// Returns the values of each filter that select a title.
pub(super) async fn list_facets(State(storefront): SharedState) -> ApiResult<Json<Value>> {
    let facets = storefront.database.read_rows(|store| store.list_facets()).await?;
    let mut values = BTreeMap::<_, Vec<_>>::new();
    for (kind, value) in facets.iter().filter_map(|facet| facet.split_once(':')) {
        values.entry(kind).or_default().push(value);
    }
    Ok(Json(json!(values)))
}

#[derive(Deserialize)]
pub(super) struct NameQuery {
    ids: String,
}

/// Returns the names of the published titles among `ids`, without asking the routers.
pub(super) async fn list_names(
    State(storefront): SharedState,
    Query(NameQuery { ids }): Query<NameQuery>,
) -> ApiResult<Json<BTreeMap<String, String>>> {
    let ids: Vec<TitleId> =
        ids.split(',').map(|id| parse_id(id, "title")).collect::<ApiResult<_>>()?;
    if ids.len() > MAX_NAME_COUNT {
        let cause = format!("ids has {} entries: expected at most {MAX_NAME_COUNT}", ids.len());
        return Err(ApiError::Invalid(cause));
    }
    let read_names = storefront.database.read_rows(move |store| {
        let mut names = BTreeMap::new();
        for id in &ids {
            names.extend(store.find_public_name(*id)?.map(|name| (id.to_string(), name)));
        }
        Ok(names)
    });
    read_names.await.map(Json)
}

/// If the revision on sale is unavailable, only a viewer who can play another one gets the title.
pub(super) async fn get_title(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    ClientAddress(address): ClientAddress,
    jar: CookieJar,
) -> ApiResult<Response> {
    let title_id = parse_id(&title_id, "title")?;
    storefront.check_title(title_id, CHECK_VALIDITY).await?;
    let shared = fetch_shared_description(&storefront, title_id).await?;
    if let Some(body) = shared.body.clone()
        && storefront.list_unsaved_denials(title_id).is_empty()
        && !storefront.is_blocked(&shared.title.listing, address)
    {
        return Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response());
    }
    let database = storefront.database.clone();
    let read_title = database.read_rows(move |store| {
        let mut title = storefront.apply_unsaved_denial(store.get_title(title_id)?);
        if title.denial.is_some() {
            let (viewer, _) = identify_viewer(&storefront, jar.clone());
            let denials = storefront.list_unsaved_denials(title.id);
            issue_available_access(store, viewer, title.id, Default::default(), &denials)?;
            title.is_listed = false;
        }
        let is_blocked = title.is_listed && storefront.is_blocked(&title.listing, address);
        title.is_listed &= !is_blocked;
        let mut reply = describe_title(&storefront, store, &title)?;
        reply["is_blocked"] = json!(is_blocked);
        Ok(reply)
    });
    Ok(Json(read_title.await?).into_response())
}

async fn fetch_shared_description(
    storefront: &Arc<Storefront>,
    title_id: TitleId,
) -> ApiResult<Arc<Description>> {
    let (start, state) = (Instant::now(), storefront.clone());
    if let Some(description) = storefront.popular_titles.find_description(title_id, start) {
        return Ok(description);
    }
    let read = storefront.database.read_rows(move |store| {
        let title = store.get_title(title_id)?;
        let reply = title.denial.is_none().then(|| describe_title(&state, store, &title));
        let body = reply.transpose()?.map(|mut reply| {
            reply["is_blocked"] = json!(false);
            reply.to_string().into()
        });
        Ok(Arc::new(Description { title, body }))
    });
    let description = read.await?;
    storefront.popular_titles.store_description(description.clone(), start);
    Ok(description)
}

pub(super) fn describe_title(
    storefront: &Storefront,
    store: &Store,
    title: &StoredTitle,
) -> ApiResult<Value> {
    let metadata = &store.get_revision(title.revision_id)?.metadata;
    let list_labels = |is_included: &dyn Fn(&Track) -> bool| -> Vec<_> {
        metadata
            .tracks
            .iter()
            .filter(|track| is_included(track))
            .map(|track| &track.label)
            .collect()
    };
    let lost_scopes = store.list_lost_scopes(title.revision_id)?;
    let (mut offers, mut upcoming_offers) = (Vec::new(), Vec::new());
    for offer in title
        .listing
        .offers
        .iter()
        .filter(|offer| title.is_listed && !lost_scopes.contains(&offer.scope))
    {
        let window = title.listing.get_window(&offer.scope);
        if offer.is_free_subtitle() || store.get_open_offer(title, &offer.scope).is_ok() {
            offers.push(describe_offer(storefront, title, metadata, offer));
        } else if !window.has_opened(store.now_s) {
            upcoming_offers.push(describe_offer(storefront, title, metadata, offer));
        }
    }
    let TitleSummary { id, name, poster_url, .. } = title.into();
    Ok(json!({
        "id": id,
        "name": name,
        "filmmaker": title.listing.filmmaker,
        "credits": title.listing.credits,
        "description": title.listing.description,
        "poster_url": poster_url,
        "details": title.listing.details,
        "trailer_id": store.find_trailer(id)?,
        "duration_s": metadata.timeline.get_duration_ms() / 1000,
        "chapter_count": metadata.chapters.len(),
        "audio_labels": list_labels(&Track::is_audio),
        "subtitle_labels": list_labels(&|track| title.get_offer(&Scope::Subtitle(track.name.clone())).is_ok()),
        "rental_period_s": title.listing.rental_period_s,
        "start_period_s": title.listing.start_period_s,
        "offers": offers,
        "upcoming_offers": upcoming_offers,
        "showing": title.showing.as_ref().map(|showing| describe_showing(store, showing)).transpose()?,
    }))
}

fn describe_offer(
    storefront: &Storefront,
    title: &StoredTitle,
    metadata: &Metadata,
    offer: &Offer,
) -> Value {
    let id = OfferId { title_id: title.id, scope: offer.scope.clone() };
    let scope = match &offer.scope {
        Scope::Film => json!({ "kind": "film" }),
        Scope::Chapter(number) => {
            let times_ms = metadata.get_chapter_times_ms(number - 1);
            let duration_s = (times_ms.end - times_ms.start) / 1000;
            json!({ "kind": "chapter", "chapter": number, "duration_s": duration_s })
        }
        Scope::Subtitle(track) => json!({ "kind": "subtitle", "track": track }),
    };
    let Window { opens_at, closes_at } = title.listing.get_window(&offer.scope);
    let is_payable = offer.price.is_some() && storefront.accepts_payments();
    json!({
        "id": id.to_string(),
        "label": offer.scope.create_label(metadata),
        "scope": scope,
        "price": title.listing.format_price(offer.price),
        "opens_at": opens_at,
        "closes_at": closes_at,
        "terms": title.hash_terms(offer),
        "checkout_url": is_payable.then(|| format!("/api/offers/{id}/checkout")),
    })
}

#[derive(Deserialize)]
pub(super) struct PosterQuery {
    size: Option<PosterSize>,
}

pub(super) async fn get_poster(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    Query(PosterQuery { size }): Query<PosterQuery>,
) -> ApiResult<impl IntoResponse> {
    let title_id = parse_id(&title_id, "title")?;
    let image = if let Some(size) = size
        && let Some(image) = storefront.database.find_scaled_poster(title_id, size).await?
    {
        image
    } else {
        storefront.database.read_rows(move |store| store.get_poster(title_id)).await?
    };
    let content_type = detect_poster_type(&image).map_err(ApiError::Internal)?;
    Ok(([(header::CONTENT_TYPE, content_type), (header::CACHE_CONTROL, "max-age=3600")], image))
}
