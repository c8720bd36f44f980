//! Clients that send one request as the owner of a title.

use blindcast_client_core::owner::{OwnerClient, OwnerClientConfig};
use blindcast_protocol::{Timestamp, owner::Request};

use crate::TitleContent;

/// Returns a client that announces the title of `content`. Its first event is the response.
pub fn create_announcer(
    content: &TitleContent,
    router_urls: Vec<String>,
    now: Timestamp,
) -> OwnerClient {
    create_requester(content, Request::Announce { title: content.get_title_id() }, router_urls, now)
}

/// Returns a client that sends `request` as the owner of `content`.
pub fn create_requester(
    content: &TitleContent,
    request: Request,
    router_urls: Vec<String>,
    now: Timestamp,
) -> OwnerClient {
    let seed = blake3::keyed_hash(&content.get_source_hash(), &now.0.to_le_bytes()).into();
    let config = OwnerClientConfig { router_urls, seed, is_relay_only: false };
    let mut client = OwnerClient::new(&config, content.get_owner().derive_signing_key(), now);
    client.send_request(now, request);
    client
}
