//! Fuzz targets for the decoders of untrusted input. `fuzz/run` runs them under libFuzzer.
//!
//! No mutation survives a signature or a hash, so a target for authenticated data also signs or
//! hashes its input, as a malicious owner could, and then uses the result.

mod fixture;
mod listing;
mod manifest;
mod media;
mod range;
mod router;
mod store;
mod tab;
mod title;
mod wire;

pub struct Target {
    pub name: &'static str,
    /// Panics if the input violates an invariant. Returns whether the decoder accepted it.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns inputs that the decoder accepts.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 22] = [
    wire::MESSAGE,
    wire::OWNER_REQUEST,
    router::ROUTER_SESSIONS,
    tab::TAB_SESSION,
    wire::FRAME,
    range::REQUEST,
    range::RESPONSE,
    wire::DESCRIPTION,
    wire::SDP,
    wire::ARCHIVE_HEADER,
    title::LINK,
    title::METADATA,
    listing::STOREFRONT_REQUEST,
    manifest::MANIFEST,
    manifest::REVISION,
    store::STORE_FILE,
    store::RECORD,
    store::PACK,
    store::SLICE,
    media::SUBTITLES,
    media::MP4,
    media::LAYOUT,
];
