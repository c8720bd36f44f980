//! What viewers get of a showing: its description, its calendar file and its release key.

use axum::{
    Json,
    extract::{Path, State},
    http::header,
    response::{IntoResponse, Response},
};
use blindcast_title::Metadata;
use serde_json::{Value, json};

use super::extract::{SharedState, parse_id};
use crate::{
    access::WaitingRoom,
    clock::format_time,
    error::{ApiError, ApiResult},
    release::{Release, ReleaseId},
    store::{Showing, Store},
};

/// The opening that a waiting room preloads.
const PRELOADED_DURATION_MS: u64 = 60_000;

/// Bytes of a calendar's line, without its line break (RFC 5545).
const MAX_LINE_LENGTH: usize = 75;

pub(super) fn describe_showing(store: &Store, showing: &Showing) -> ApiResult<Value> {
    Ok(json!({
        "starts_at": showing.starts_at,
        "ends_at": showing.starts_at + showing.duration_s,
        "time_zone": showing.time_zone,
        "seat_count": showing.seat_count,
        "is_sold_out": store.is_sold_out(showing)?,
        "calendar_url": format!("/api/titles/{}/showing.ics", showing.title_id),
        "release_url": format!("/api/releases/{}/{}", showing.id, showing.release_key.derive_name()),
    }))
}

pub(super) fn describe_waiting_room(room: &WaitingRoom, metadata: &Metadata) -> Value {
    let tracks = metadata.iter_tracks().filter_map(|(index, track)| {
        let (_, peak_bit_s) = track.get_codec_and_rate()?;
        Some(json!({ "index": index.0, "is_video": track.is_video(), "peak_bit_s": peak_bit_s }))
    });
    let segments =
        metadata.timeline.iter().take_while(|times_ms| times_ms.start < PRELOADED_DURATION_MS);
    json!({
        "ticket": room.ticket,
        "sealed_link": room.sealed_link,
        "tracks": Vec::from_iter(tracks),
        "segment_count": segments.count(),
    })
}

/// The key is the same for everyone, so any cache may keep it. Earlier answers are never stored.
pub(super) async fn get_release(
    State(storefront): SharedState,
    Path((showing_id, key_name)): Path<(String, String)>,
) -> ApiResult<Response> {
    let id = ReleaseId {
        showing_id: parse_id(&showing_id, "showing")?,
        key_name: parse_id(&key_name, "showing")?,
    };
    Ok(match storefront.releases.get_release(&storefront.database, id).await? {
        Release::Pending { now_ms } => {
            Json(json!({ "key": null, "now_ms": now_ms })).into_response()
        }
        Release::Published(key) => {
            let headers = [(header::CACHE_CONTROL, "public, max-age=86400, immutable")];
            (headers, Json(json!({ "key": key }))).into_response()
        }
    })
}

pub(super) async fn get_time(State(storefront): SharedState) -> ApiResult<Json<Value>> {
    Ok(Json(json!({ "now_ms": storefront.database.estimate_time_ms().await? })))
}

fn escape_text(text: &str) -> String {
    let text =
        text.replace('\\', "\\\\").replace(';', "\\;").replace(',', "\\,").replace('\n', "\\n");
    text.replace(|character: char| character.is_ascii_control(), " ")
}

fn fold_line(line: &str) -> String {
    let (mut text, mut length) = (String::new(), 0);
    for character in line.chars() {
        if length + character.len_utf8() > MAX_LINE_LENGTH {
            text += "\r\n ";
            length = 1;
        }
        text.push(character);
        length += character.len_utf8();
    }
    text + "\r\n"
}

/// A showing keeps its UID when it moves or is canceled, so that a second import updates the event.
pub(super) async fn get_calendar(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
) -> ApiResult<Response> {
    let title_id = parse_id(&title_id, "title")?;
    let read_title = move |store: &Store| {
        Ok((store.get_title(title_id)?, store.find_canceled_showing(title_id)?, store.now_s))
    };
    let (title, canceled, now_s) = storefront.database.read_rows(read_title).await?;
    let is_canceled = title.showing.is_none();
    let showing = title.showing.or(canceled).filter(|_| title.denial.is_none());
    let showing = showing.ok_or(ApiError::NotFound("showing"))?;
    let format_utc = |time_s| format_time(time_s).replace(['-', ':'], "");
    let url = storefront
        .public_url
        .as_ref()
        .and_then(|url| url.join(&format!("/?title={title_id}")).ok());
    let event = [
        format!("UID:{}@blindcast", showing.id),
        format!("SEQUENCE:{}", showing.move_count + u64::from(is_canceled)),
        format!("STATUS:{}", if is_canceled { "CANCELLED" } else { "CONFIRMED" }),
        format!("DTSTAMP:{}", format_utc(now_s)),
        format!("DTSTART:{}", format_utc(showing.starts_at)),
        format!("DTEND:{}", format_utc(showing.starts_at + showing.duration_s)),
        format!("SUMMARY:{}", escape_text(&title.listing.name)),
    ];
    let links = url
        .iter()
        .flat_map(|url| [format!("URL:{url}"), format!("LOCATION:{}", escape_text(url.as_str()))]);
    let start =
        ["BEGIN:VCALENDAR", "VERSION:2.0", "PRODID:-//Blindcast//Storefront//EN", "BEGIN:VEVENT"];
    let end = ["END:VEVENT", "END:VCALENDAR"];
    let lines =
        start.map(String::from).into_iter().chain(event).chain(links).chain(end.map(String::from));
    let headers = [
        (header::CONTENT_TYPE, "text/calendar; charset=utf-8"),
        (header::CONTENT_DISPOSITION, "attachment; filename=premiere.ics"),
    ];
    Ok((headers, String::from_iter(lines.map(|line| fold_line(&line)))).into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calendar_text_stays_one_property_of_short_lines() {
        let folded = fold_line(&escape_text(&format!("a;b,c\\\r\nEND:VEVENT{}", "é".repeat(60))));
        assert!(folded.split("\r\n").all(|line| line.len() <= MAX_LINE_LENGTH));
        assert_eq!(
            folded.replace("\r\n ", ""),
            format!("a\\;b\\,c\\\\ \\nEND:VEVENT{}\r\n", "é".repeat(60))
        );
    }
}
