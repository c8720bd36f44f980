use blindcast_format::{
    Epoch, MAX_TICKET_RANGE_COUNT, SegmentIndex, TicketId, TrackIndex, VerifiedHeader,
};
use blindcast_keys::{
    ChunkKey, DecryptError, GrantError, InitializationKey, Link, LinkIssuer, RangeKey, RootSecret,
    TitleKey, TrackKey, TrackSelection,
};
use serde::de::DeserializeOwned;

use crate::{Film, TRACKS, create_owner, get_title_id};

fn reinterpret<Key: DeserializeOwned>(bytes: &[u8]) -> Key {
    postcard::from_bytes(bytes).unwrap()
}

/// Returns every 32 consecutive bytes of the link's encoding, which include all of its keys.
fn list_candidate_keys(link: &Link) -> Vec<Vec<u8>> {
    postcard::to_vec(link).unwrap().windows(32).map(Into::into).collect()
}

/// Returns the chunks that any bytes of `link` open, when used as a key at any level of the tree.
fn list_opened_chunks(film: &Film, link: &Link) -> Vec<(u16, u32)> {
    let (header, candidates) = (film.manifest.get_header(), list_candidate_keys(link));
    let open_leaf = |(leaf_index, ciphertext): (usize, &Vec<u8>)| {
        let (track, segment) = header.get_position(leaf_index);
        let range = header.get_track(track).unwrap().find_range(segment).unwrap();
        let from_track =
            |key: TrackKey| key.derive_range_key(range.clone()).derive_chunk_key(segment);
        let mut keys = candidates.iter().flat_map(|bytes| {
            let name = TRACKS[usize::from(track.0)].0;
            [
                from_track(reinterpret::<TitleKey>(bytes).derive_track_key(name)),
                from_track(reinterpret(bytes)),
                reinterpret::<RangeKey>(bytes).derive_chunk_key(segment),
                reinterpret::<ChunkKey>(bytes),
            ]
        });
        keys.any(|key| key.decrypt(segment, ciphertext).is_ok()).then_some((track.0, segment.0))
    };
    film.ciphertexts.iter().enumerate().filter_map(open_leaf).collect()
}

/// Checks the keys, the grant's interface and the ticket against `expected`.
fn assert_opens_exactly(film: &Film, link: &Link, expected: &[(u16, u32)]) {
    let header = film.manifest.get_header();
    assert_eq!(list_opened_chunks(film, link), expected);
    assert_eq!(film.list_decrypted(link), expected);
    let ticket = link.ticket.verify(header.get_owner(), header.get_title_id(), 0).unwrap();
    for (track, segment) in (0..header.get_leaf_count()).map(|index| header.get_position(index)) {
        let is_expected = expected.contains(&(track.0, segment.0));
        assert_eq!(ticket.allows(track, segment), is_expected);
        assert_eq!(link.grant.allows(track, segment), is_expected);
    }
}

#[test]
fn chapter_link_opens_exactly_that_chapter() {
    let film = Film::encrypt(&create_owner(), Epoch(0));
    let link = film.issue_link(&[0, 1, 2, 3], Some(&[1]));
    let expected = [(0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 1), (3, 1)];
    assert_opens_exactly(&film, &link, &expected);
    let header = film.manifest.get_header();
    assert_eq!(link.grant.decrypt_metadata(header).unwrap(), b"metadata");
    assert_eq!(link.grant.decrypt_initialization(header, TrackIndex(1)).unwrap(), b"audio");
}

#[test]
fn subtitle_link_opens_only_that_track() {
    let film = Film::encrypt(&create_owner(), Epoch(0));
    let link = film.issue_link(&[3], None);
    assert_opens_exactly(&film, &link, &[(3, 0), (3, 1), (3, 2)]);
    let video_initialization = &film.manifest.get_header().get_tracks()[0].initialization;
    for bytes in list_candidate_keys(&link) {
        let derived = reinterpret::<TrackKey>(&bytes).derive_initialization_key();
        for key in [derived, reinterpret::<InitializationKey>(&bytes)] {
            assert!(key.decrypt(video_initialization).is_err());
        }
    }
}

#[test]
fn merged_grants_open_the_union() {
    let film = Film::encrypt(&create_owner(), Epoch(0));
    let mut link = film.issue_link(&[0, 3], Some(&[0]));
    link.grant.merge(film.issue_link(&[0], Some(&[2])).grant);
    link.grant.merge(film.issue_link(&[3], None).grant);
    link.grant.merge(film.issue_link(&[3], Some(&[1])).grant);
    assert_eq!(film.list_decrypted(&link), [(0, 0), (0, 1), (0, 5), (3, 0), (3, 1), (3, 2)]);
}

#[test]
fn another_epoch_or_owner_shares_no_key_and_no_chunk() {
    let other_owner = RootSecret::from_bytes([9; 32]);
    assert_ne!(get_title_id(&create_owner()), get_title_id(&other_owner));
    let film = Film::encrypt(&create_owner(), Epoch(0));
    let link = film.issue_link(&[0, 1, 2, 3], None);
    assert_eq!(list_opened_chunks(&film, &link).len(), film.ciphertexts.len());
    assert_eq!(Film::encrypt(&create_owner(), Epoch(0)).manifest, film.manifest);
    for other in [Film::encrypt(&create_owner(), Epoch(1)), Film::encrypt(&other_owner, Epoch(0))] {
        assert_eq!(list_opened_chunks(&other, &link), []);
        assert!(other.ciphertexts.iter().all(|ciphertext| !film.ciphertexts.contains(ciphertext)));
    }
}

#[test]
fn refuses_to_issue_for_a_wrong_track_name_or_chapter() {
    let film = Film::encrypt(&create_owner(), Epoch(0));
    let issue = |name: &str, range_indices| {
        let selection = TrackSelection { track: TrackIndex(0), name: name.into(), range_indices };
        film.issuer.issue_link(&[selection], TicketId(1), None)
    };
    assert_eq!(issue("audio", None), Err(GrantError::Decrypt(DecryptError::TagMismatch)));
    assert!(matches!(issue("video", Some(vec![3])), Err(GrantError::UnknownRange { .. })));
}

#[test]
fn ciphertext_is_bound_to_its_position_and_every_bit() {
    let (key, segment): (ChunkKey, _) = (reinterpret(&[1; 32]), SegmentIndex(3));
    let ciphertext = key.encrypt(segment, &[0; 70]);
    assert_eq!(key.decrypt(segment, &ciphertext).unwrap(), [0; 70]);
    assert_eq!(key.decrypt(SegmentIndex(4), &ciphertext), Err(DecryptError::TagMismatch));
    for bit in 0..8 * ciphertext.len() {
        let mut flipped = ciphertext.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(key.decrypt(segment, &flipped).is_err());
        assert!(key.decrypt(segment, &ciphertext[..bit / 8]).is_err());
    }
}

#[test]
fn revised_plaintext_under_the_same_key_has_another_keystream() {
    let (key, segment): (ChunkKey, _) = (reinterpret(&[1; 32]), SegmentIndex(3));
    let mut revised = [0; 256];
    revised[255] = 1;
    let (first, second) = (key.encrypt(segment, &[0; 256]), key.encrypt(segment, &revised));
    let equal_count = first.iter().zip(&second).filter(|(left, right)| left == right).count();
    assert!(equal_count < 10, "{equal_count} equal bytes");
}

#[test]
fn refuses_a_link_with_more_ranges_than_routers_accept() {
    let owner = create_owner();
    let film = Film::encrypt(&owner, Epoch(0));
    let range_count = 2 * MAX_TICKET_RANGE_COUNT + 1;
    let mut header = film.issuer.header.get_signed().get_unverified().clone();
    header.description.tracks[0].range_lengths = vec![1; range_count];
    let header = VerifiedHeader::verify_signature(owner.derive_signing_key().sign(header)).unwrap();
    let issuer = LinkIssuer::for_owner(&owner, header);
    let [too_many, most] = [0, 1].map(|start| {
        let range_indices = Some((start..range_count).step_by(2).collect());
        let selection =
            TrackSelection { track: TrackIndex(0), name: "video".into(), range_indices };
        issuer.issue_link(&[selection], TicketId(1), None).err()
    });
    assert_eq!((too_many, most), (Some(GrantError::RangeCount(MAX_TICKET_RANGE_COUNT + 1)), None));
}
