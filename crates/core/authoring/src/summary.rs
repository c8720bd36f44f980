//! A router's description of a title, checked against the owner's key, and links to that title.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use blindcast_format::{TicketId, TitleId, VerifiedHeader};
use blindcast_keys::{Link, LinkIssuer, RootSecret};
use blindcast_protocol::owner::{Response, TitleSummary};
use blindcast_title::Metadata;

/// Covers a router failover followed by a leader election.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

pub fn create_mismatch_error() -> anyhow::Error {
    anyhow!("the router's response does not match the request")
}

/// `cause` is the client's description of the delay.
pub fn create_timeout_error(timeout: Duration, cause: Option<String>) -> anyhow::Error {
    let cause = cause.as_deref().unwrap_or("the router has not answered");
    anyhow!("no result within {} s: {cause}", timeout.as_secs())
}

/// Returns the answer to `Request::GetTitle` for `title`.
pub fn extract_summary(response: Response, title: TitleId) -> anyhow::Result<TitleSummary> {
    let Response::Title(summary) = response else { return Err(create_mismatch_error()) };
    ensure!(summary.header.get_unverified().description.title_id == title, create_mismatch_error());
    Ok(*summary)
}

/// Returns whether a deletion that was refused for `seen` is repeated for `current`. A new link or
/// publication voids it only for the sake of a sender that has given up.
pub fn is_deletion_repeatable(seen: &TitleSummary, current: &TitleSummary) -> bool {
    current.roots == seen.roots && current.updated != seen.updated
}

/// Verifies that `owner` signed the header of `summary`.
pub fn open_title(owner: &RootSecret, summary: &TitleSummary) -> anyhow::Result<LinkIssuer> {
    let header = VerifiedHeader::verify_signature(summary.header.clone())?;
    let issuer = LinkIssuer::for_owner(owner, header);
    let is_own = issuer.header.get_owner() == issuer.signing_key.get_public_key();
    ensure!(is_own, "title {} belongs to another owner", issuer.header.get_title_id());
    Ok(issuer)
}

/// Like [`open_title`], but fails if routers would refuse every link.
pub fn open_deliverable_title(
    owner: &RootSecret,
    summary: &TitleSummary,
) -> anyhow::Result<LinkIssuer> {
    let issuer = open_title(owner, summary)?;
    ensure!(
        !summary.is_taken_down,
        "no link to title {} can work: the operator has taken the title down",
        issuer.header.get_title_id()
    );
    Ok(issuer)
}

pub fn read_metadata(issuer: &LinkIssuer) -> anyhow::Result<Metadata> {
    Ok(Metadata::decode(&issuer.decrypt_metadata()?)?)
}

/// Decrypts the metadata of a revision that `owner` saved.
pub fn read_saved_metadata(
    owner: &RootSecret,
    header: &VerifiedHeader,
) -> anyhow::Result<Metadata> {
    read_metadata(&LinkIssuer::for_owner(owner, header.clone()))
}

/// Routers judge a link's expiry, so it counts from their clock. It is rounded up.
pub fn compute_expiry_s(summary: &TitleSummary, lifetime: Duration) -> u64 {
    (summary.router_time + lifetime).0.div_ceil(1_000_000)
}

/// Empty `tracks` or `chapters` select all.
pub fn issue_link(
    issuer: &LinkIssuer,
    tracks: &[String],
    chapters: &[usize],
    ticket: TicketId,
    expiry_s: Option<u64>,
) -> anyhow::Result<Link> {
    let selections = read_metadata(issuer)?.select_grant(tracks, chapters)?;
    Ok(issuer.issue_link(&selections, ticket, expiry_s)?)
}
