//! The announcement of a premiere.

use blindcast_owner::{OwnerClient, OwnerClientConfig};
use blindcast_protocol::{Timestamp, owner::Request};

use crate::TitleContent;

/// Returns a client that announces the title of `content`. Its first event is the response.
pub fn create_announcer(
    content: &TitleContent,
    router_urls: Vec<String>,
    now: Timestamp,
) -> OwnerClient {
    let seed = blake3::keyed_hash(&content.get_source_hash(), &now.0.to_le_bytes()).into();
    let config = OwnerClientConfig { router_urls, seed, is_relay_only: false };
    let mut client = OwnerClient::new(&config, content.get_owner().derive_signing_key(), now);
    client.send_request(now, Request::Announce { title: content.get_title_id() });
    client
}
