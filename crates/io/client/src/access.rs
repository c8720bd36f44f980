//! The `grant` and `revoke` commands.

use std::time::Duration;

use anyhow::ensure;
use blindcast_format::{PublicKey, TicketId, TitleId};
use blindcast_keys::{Link, LinkIssuer};
use blindcast_protocol::owner::Request;
use blindcast_title::Metadata;
use serde_json::json;

use crate::{
    ClientConfig, Report,
    request::{execute_request, fetch_summary, fetch_title},
};

#[derive(clap::Args)]
pub struct GrantOptions {
    title_id: TitleId,
    #[command(flatten)]
    scope: LinkScope,
}

#[derive(Default, clap::Args)]
pub(crate) struct LinkScope {
    /// Chapter, counted from 1 [default: all]
    #[arg(long = "chapter", value_name = "N")]
    chapters: Vec<usize>,
    /// video, audio or subtitle:LANG [default: all]
    #[arg(long = "track", value_name = "NAME")]
    tracks: Vec<String>,
    /// Time until routers refuse the link, such as 48h or 30d [default: never]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    expires: Option<Duration>,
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
    #[arg(long, value_name = "ID")]
    ticket: Option<TicketId>,
    /// Public key of a storefront
    #[arg(long, value_name = "KEY")]
    delegate: Option<PublicKey>,
}

/// Rounds up, so that a link is valid for at least `duration`.
fn compute_expiry_s(duration: Option<Duration>) -> Option<u64> {
    duration.map(|duration| (blindcast_native::get_wall_time() + duration).0.div_ceil(1_000_000))
}

pub(crate) fn issue_link(issuer: &LinkIssuer, scope: &LinkScope) -> anyhow::Result<Link> {
    let metadata = Metadata::decode(&issuer.decrypt_metadata()?)?;
    let selections = metadata.select_grant(&scope.tracks, &scope.chapters)?;
    Ok(issuer.issue_link(&selections, TicketId(rand::random()), compute_expiry_s(scope.expires))?)
}

pub(crate) fn grant_link(config: &ClientConfig, options: GrantOptions) -> anyhow::Result<Report> {
    let link = issue_link(&fetch_title(config, options.title_id)?, &options.scope)?;
    let (claims, text) = (link.ticket.get_unverified_claims(), config.format_link(&link));
    let ticket_id = claims.id.to_string();
    Ok(Report {
        json: json!({ "link": text, "ticket_id": ticket_id, "expires_at": claims.expiry_s }),
        text,
    })
}

pub(crate) fn revoke_access(
    config: &ClientConfig,
    options: RevokeOptions,
) -> anyhow::Result<Report> {
    let RevokeOptions { title_id: title, target } = options;
    let revoke_ticket = |ticket: TicketId| {
        (format!("ticket {ticket}"), Request::RevokeTicket { title, ticket, delegation: None })
    };
    let (subject, request) = match (target.link, target.ticket, target.delegate) {
        (Some(link), _, _) => {
            let link: Link = link.parse()?;
            check_link_title(config, &link, title)?;
            revoke_ticket(link.ticket.get_unverified_claims().id)
        }
        (_, Some(ticket), _) => revoke_ticket(ticket),
        (_, _, delegate) => {
            let delegate = delegate.expect("the argument group requires one target");
            (format!("delegate {delegate}"), Request::RevokeDelegate { title, delegate })
        }
    };
    execute_request(config, request)?;
    Ok(Report {
        json: json!({ "title_id": title, "revoked": subject }),
        text: format!(
            "Revoked {subject}. Routers stop delivery; keys already given out still decrypt."
        ),
    })
}

/// A revocation applies to one title, so it would have no effect on a link to another.
fn check_link_title(config: &ClientConfig, link: &Link, title: TitleId) -> anyhow::Result<()> {
    ensure!(
        fetch_summary(config, title)?.roots.contains(&link.get_root()),
        "--link is not a link to title {title}: nothing was revoked"
    );
    Ok(())
}
