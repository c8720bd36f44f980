//! Clients that carry out a plan. Each is a `Node` around the product's own state machine, and
//! its events are the history.

mod device;
mod duplicates;
mod loader;
mod playback;
mod player;
mod reads;
mod requests;
mod source;
mod title;
mod verifier;
mod viewer;

use blindcast_client_core::reader::EndpointConfig;
use blindcast_format::SigningKey;
use blindcast_protocol::session::Role;

pub use self::{
    device::{Device, DeviceEvent, LEASE_DURATION, get_geometry},
    playback::compute_playable_ratio,
    requests::{create_announcer, create_requester},
    title::{SavedTitle, describe_saved_packs, describe_saved_stripes},
    verifier::Verifier,
    viewer::Viewer,
};

/// Returns a node's signing key and the seed of its random choices.
pub fn derive_identity(seed: &[u8; 32]) -> (SigningKey, u64) {
    let hash = blake3::hash(seed);
    let rng_seed = hash.as_bytes().first_chunk().expect("a hash is longer than 8 bytes");
    (SigningKey::from_seed(seed), u64::from_le_bytes(*rng_seed))
}

pub fn configure_client(router_urls: Vec<String>, seed: &[u8; 32]) -> EndpointConfig {
    let (identity, rng_seed) = derive_identity(seed);
    EndpointConfig::new(router_urls, identity, Role::Client, rng_seed)
}
