//! The `grant`, `screeners` and `revoke` commands.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::ensure;
use blindcast_authoring::{
    screener::{Screener, encode_chapter_link, extract_screeners},
    summary::{
        REQUEST_TIMEOUT, compute_expiry_s, create_mismatch_error, issue_link,
        open_deliverable_title,
    },
};
use blindcast_format::{PublicKey, TicketId, TitleId};
use blindcast_keys::Link;
use blindcast_protocol::owner::{CatalogRecord, Request, Response};
use serde_json::json;

use crate::{
    ClientConfig, Report,
    request::{
        confirm_catalog, execute_request, execute_withdrawals, fetch_summary, register_link,
    },
};

/// Bytes of one command-line argument on Linux, which is how `download` and `play` take a link.
const MAX_LINK_LENGTH: usize = (128 << 10) - 1;

/// The first Unix time that RFC 3339 cannot express.
const YEAR_10000_S: u64 = 253_402_300_800;

#[derive(clap::Args)]
pub struct GrantOptions {
    title_id: TitleId,
    /// Chapter, counted from 1 [default: all]
    #[arg(long = "chapter", value_name = "N")]
    chapters: Vec<usize>,
    /// video, audio or subtitle:LANG [default: all]
    #[arg(long = "track", value_name = "NAME")]
    tracks: Vec<String>,
    /// Time until routers refuse the link, such as 48h or 30d [default: never]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    expires: Option<Duration>,
    /// List the link under this private label, in `screeners` and in Studio
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
}

#[derive(clap::Args)]
pub struct RevokeOptions {
    title_id: TitleId,
    #[command(flatten)]
    target: RevocationTarget,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct RevocationTarget {
    /// A link to the title
    #[arg(long)]
    link: Option<String>,
    /// The ticket_id that `grant --json` printed
    #[arg(long, value_name = "ID", value_parser = parse_ticket_id)]
    ticket: Option<TicketId>,
    /// The delegate key that `publish` printed
    #[arg(long, value_name = "KEY", value_parser = PublicKey::from_checked_text)]
    delegate: Option<PublicKey>,
}

/// Routers record the revocation of any ID, so an incomplete one would seem to succeed.
fn parse_ticket_id(text: &str) -> Result<TicketId, String> {
    let ticket = text.parse::<TicketId>().ok();
    (ticket.filter(|ticket| ticket.to_string().eq_ignore_ascii_case(text)))
        .ok_or_else(|| "expected the 16 hexadecimal digits of a ticket_id".into())
}

pub(crate) fn grant_link(config: &ClientConfig, options: GrantOptions) -> anyhow::Result<Report> {
    let GrantOptions { title_id, chapters, tracks, expires, label } = options;
    ensure!(expires != Some(Duration::ZERO), "--expires is zero: the link would never work");
    let summary = fetch_summary(config, title_id)?;
    let expiry_s = expires.map(|lifetime| compute_expiry_s(&summary, lifetime));
    let issuer = open_deliverable_title(config.get_owner()?, &summary)?;
    let link = issue_link(&issuer, &tracks, &chapters, TicketId(rand::random()), expiry_s)?;
    let (claims, text) = (link.ticket.get_unverified_claims(), config.format_link(&link));
    ensure!(
        text.len() <= MAX_LINK_LENGTH,
        "the link would have {} characters, and commands accept {MAX_LINK_LENGTH}: name fewer chapters or tracks",
        text.len()
    );
    register_link(config, &link, REQUEST_TIMEOUT)?;
    let ticket = link.ticket.verify(issuer.header.get_owner(), title_id, 0)?;
    let note = label.is_some().then_some((title_id, claims.id));
    let record = CatalogRecord::Link { credential: (&ticket).into(), note };
    if let Some(label) = label {
        let created_at = summary.router_time.to_unix_seconds();
        let chapter_link = encode_chapter_link(&link, &chapters);
        let screener =
            Screener { label, created_at, expires_at: expiry_s, chapters, tracks, chapter_link };
        execute_request(
            config,
            screener.create_save_request(config.get_owner()?, title_id, claims.id)?,
        )?;
    }
    let ticket_id = claims.id.to_string();
    let json = json!({ "link": text, "ticket_id": ticket_id, "expires_at": claims.expiry_s });
    let notice =
        confirm_catalog(config, record)?.extend_report(Report { json, text: String::new() });
    // Standard output is the link alone.
    if !notice.text.is_empty() {
        tracing::warn!("{}", notice.text.trim_start());
    }
    Ok(Report { text, ..notice })
}

pub(crate) fn list_screeners(config: &ClientConfig, title: TitleId) -> anyhow::Result<Report> {
    let response = execute_request(config, Request::ListTicketNotes { title })?;
    let (mut rows, mut items) = (Vec::new(), Vec::new());
    for (note, screener) in extract_screeners(config.get_owner()?, title, response)? {
        let state = match screener.expires_at.filter(|time_s| *time_s < YEAR_10000_S) {
            _ if note.is_revoked => "revoked".into(),
            Some(time_s) => format!(
                "until {}",
                humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(time_s))
            ),
            None => "no expiry".into(),
        };
        rows.push(format!("{}  {:?}  {state}", note.ticket, screener.label));
        let mut item = json!(screener);
        item["ticket_id"] = note.ticket.to_string().into();
        item["is_revoked"] = note.is_revoked.into();
        items.push(item);
    }
    let text = if rows.is_empty() { "No screeners.".into() } else { rows.join("\n") };
    Ok(Report { json: json!({ "screeners": items }), text })
}

/// Returns the labels of a title's screeners by ticket ID.
pub fn fetch_screener_labels(
    config: &ClientConfig,
    title: TitleId,
) -> anyhow::Result<BTreeMap<String, String>> {
    let response = execute_request(config, Request::ListTicketNotes { title })?;
    let screeners = extract_screeners(config.get_owner()?, title, response)?.into_iter();
    Ok(screeners.map(|(note, screener)| (note.ticket.to_string(), screener.label)).collect())
}

pub(crate) fn revoke_access(
    config: &ClientConfig,
    options: RevokeOptions,
) -> anyhow::Result<Report> {
    let RevokeOptions { title_id: title, target } = options;
    let revoke_ticket = |ticket: TicketId, titles: Vec<TitleId>| {
        let create_request = |title| Request::RevokeTicket { title, ticket };
        (format!("ticket {ticket}"), titles.into_iter().map(create_request).collect())
    };
    let (subject, requests) = match (target.link, target.ticket, target.delegate) {
        (Some(link), _, _) => {
            let link: Link = link.parse()?;
            check_link_title(config, &link, title)?;
            revoke_ticket(link.ticket.get_unverified_claims().id, vec![title])
        }
        (_, Some(ticket), _) => revoke_ticket(ticket, list_ticket_titles(config, title, ticket)?),
        (_, _, delegate) => {
            let delegate = delegate.expect("the argument group requires one target");
            (format!("delegate {delegate}"), vec![Request::RevokeDelegate { title, delegate }])
        }
    };
    Ok(execute_withdrawals(config, requests)?.extend_report(Report {
        json: json!({ "title_id": title, "revoked": subject }),
        text: format!(
            "Revoked {subject}. Routers stop delivery; keys already given out still decrypt."
        ),
    }))
}

/// Returns `title` and the other titles that `ticket` may be for. A revocation applies to one title,
/// and only a label tells a ticket ID's. IDs are random, so no other link has the same one.
fn list_ticket_titles(
    config: &ClientConfig,
    title: TitleId,
    ticket: TicketId,
) -> anyhow::Result<Vec<TitleId>> {
    let mut titles = vec![title];
    let Response::TicketNotes(notes) = execute_request(config, Request::ListTicketNotes { title })?
    else {
        return Err(create_mismatch_error());
    };
    if notes.iter().any(|note| note.ticket == ticket) {
        return Ok(titles);
    }
    let Response::Titles(summaries) = execute_request(config, Request::ListTitles)? else {
        return Err(create_mismatch_error());
    };
    // An owner cannot change a title that is taken down, and the operator's list has all owners'.
    let owner = config.get_owner()?.derive_signing_key().get_public_key();
    let own_titles = (summaries.iter())
        .filter(|summary| !summary.is_taken_down && summary.header.get_signer() == owner)
        .map(|summary| summary.header.get_unverified().description.title_id);
    titles.extend(own_titles.filter(|other| *other != title));
    Ok(titles)
}

/// A revocation applies to one title, so it would have no effect on a link to another.
fn check_link_title(config: &ClientConfig, link: &Link, title: TitleId) -> anyhow::Result<()> {
    ensure!(
        fetch_summary(config, title)?.roots.contains(&link.get_root()),
        "--link is not a link to title {title}: nothing was revoked"
    );
    Ok(())
}
