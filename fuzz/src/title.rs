//! Links and tokens, which anyone can write, and title metadata, which an owner can.

use std::sync::LazyLock;

use blindcast_format::{Epoch, Manifest, TicketId, TrackHeader, TrackIndex};
use blindcast_keys::{DelegatedTitle, Link, LinkIssuer, RootSecret, TrackSelection};
use blindcast_protocol::{
    WallTime,
    invitation::InvitationLink,
    range::{EdgeClaims, parse_edge_token},
};
use blindcast_title::{Metadata, OpenTitle, Playlists, Resource, SegmentFormat, Track};
use data_encoding::{BASE64URL_NOPAD, HEXLOWER};

use crate::{
    Target,
    fixture::{TITLE_ID, create_metadata, create_owner, describe_revision, encode_value},
};

/// The input is used as text, and as the bytes that a link's text encodes.
pub(crate) const LINK: Target =
    Target { name: "link", check_input: check_link, create_seeds: create_link_seeds };

pub(crate) const METADATA: Target = Target {
    name: "metadata",
    check_input: check_metadata,
    create_seeds: || vec![create_metadata().encode()],
};

static ISSUER: LazyLock<LinkIssuer> = LazyLock::new(|| create_issuer(&create_metadata()).unwrap());

/// Signs a revision that has the layout of `metadata`.
fn create_issuer(metadata: &Metadata) -> Option<LinkIssuer> {
    let owner = create_owner();
    let title_key = owner.derive_title_key(TITLE_ID, Epoch(0), None);
    let create_track = |track: &Track| TrackHeader {
        range_lengths: (0..metadata.chapters.len())
            .map(|index| metadata.get_track_segments(track, index).len() as u32)
            .chain(metadata.is_raw().then_some(1))
            .collect(),
        initialization: (title_key.derive_track_key(&track.name).derive_initialization_key())
            .encrypt(&[])
            .into(),
    };
    let key = title_key.derive_metadata_key();
    let tracks = metadata.tracks.iter().map(create_track).collect();
    let (description, segments) = describe_revision(tracks, key.encrypt(&metadata.encode()));
    let manifest = Manifest::sign(&owner.derive_signing_key(), description, segments).ok()?;
    Some(LinkIssuer::for_owner(&owner, manifest.get_header().clone()))
}

fn issue_link(issuer: &LinkIssuer, metadata: &Metadata, ranges: Option<&[usize]>) -> Option<Link> {
    let select_track = |(track, Track { name, .. }): (TrackIndex, &Track)| TrackSelection {
        track,
        name: name.clone(),
        range_indices: ranges.map(Vec::from),
    };
    let selections: Vec<_> = metadata.iter_tracks().map(select_track).collect();
    issuer.issue_link(&selections, TicketId(1), None).ok()
}

fn create_link_seeds() -> Vec<Vec<u8>> {
    let owner = create_owner();
    let links = [None, Some(&[1][..])]
        .map(|ranges| issue_link(&ISSUER, &create_metadata(), ranges).unwrap().to_fragment());
    let delegated = DelegatedTitle::create(&owner, &ISSUER.header, ISSUER.header.get_owner(), None);
    let texts = links.into_iter().chain([delegated.to_text()]);
    let encodings = texts.map(|text| BASE64URL_NOPAD.decode(text.as_bytes()).unwrap());
    let claims = EdgeClaims { url: "https://edge.example".into(), expires: WallTime(1) };
    let edge_token = encode_value(&owner.derive_signing_key().sign(claims));
    encodings.chain([owner.to_recovery_code().as_bytes().to_vec(), edge_token]).collect()
}

fn check_link(input: &[u8]) -> bool {
    let mut is_accepted = parse_edge_token(&HEXLOWER.encode(input)).is_some();
    for text in [String::from_utf8_lossy(input).into_owned(), BASE64URL_NOPAD.encode(input)] {
        is_accepted |= RootSecret::from_recovery_code(&text).is_ok();
        is_accepted |= text.parse::<DelegatedTitle>().is_ok();
        is_accepted |= format!("#invitation={text}").parse::<InvitationLink>().is_ok();
        let Ok(link) = text.parse::<Link>() else { continue };
        assert_eq!(link.to_fragment().parse().as_ref(), Ok(&link));
        if let Ok(ticket) = link.ticket.verify(ISSUER.header.get_owner(), TITLE_ID, 0) {
            assert_eq!(ticket.get_claims().root, ISSUER.header.get_root());
        }
        if let Ok(title) = OpenTitle::open(&link, ISSUER.header.clone()) {
            check_title(&title);
            is_accepted = true;
        }
    }
    is_accepted
}

fn check_metadata(input: &[u8]) -> bool {
    let Ok(metadata) = Metadata::decode(input) else { return false };
    let Some(issuer) = create_issuer(&metadata) else { return false };
    let Some(link) = issue_link(&issuer, &metadata, None) else { return false };
    check_title(&OpenTitle::open(&link, issuer.header).unwrap());
    true
}

/// Uses the title as a player does. A playlist must name no resource outside the title.
fn check_title(title: &OpenTitle) {
    let metadata = title.get_metadata();
    for times_ms in metadata.timeline.iter() {
        if let Ok(target) = title.plan_seek(times_ms.start) {
            assert!(target.times_ms.contains(&times_ms.start));
        }
    }
    let manifest = title.create_dash_manifest("");
    assert!(manifest.matches("<Representation ").count() <= metadata.tracks.len());
    let playlists = Playlists { title, format: SegmentFormat::Cmaf };
    let media_playlists =
        metadata.iter_tracks().filter_map(|(track, _)| playlists.create_media_playlist(track));
    for playlist in media_playlists.chain([playlists.create_master_playlist()]) {
        for line in playlist.split(['\r', '\n']).filter(|line| !line.is_empty()) {
            let is_resource = !line.contains('/') && Resource::parse(line).is_some();
            assert!(line.starts_with("#EXT") || is_resource, "playlist line {line:?}");
        }
    }
}
