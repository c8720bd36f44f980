//! `docs/test-vectors.json` pins the stored formats. A difference here breaks saved titles.

use blindcast_format::{
    Epoch, ParityCode, ParityEncoder, SegmentIndex, TrackIndex, encode_pack, get_parity_pack_length,
};
use hex::encode;
use serde_json::{Value, json};

use crate::{Film, create_owner, get_title_id};

#[test]
fn matches_the_published_vectors() {
    let owner = create_owner();
    let film = Film::encrypt(&owner, Epoch(1));
    let (track, segment) = (TrackIndex(0), SegmentIndex(3));
    let track_key = film.issuer.title_key.derive_track_key("video");
    let range_key = track_key.derive_range_key(2..5);
    let (leaf, proof) = film.manifest.prove(track, segment).unwrap();
    let packs = [encode_pack(&film.ciphertexts[..2]), encode_pack(&film.ciphertexts[2..3])];
    let parity_length = get_parity_pack_length(packs.iter().map(|pack| pack.bytes.len() as u32));
    let encode_parity = |index| {
        let mut encoder =
            ParityEncoder::new(ParityCode { data_count: 2, parity_count: 2 }, index, parity_length);
        packs.iter().enumerate().for_each(|(row, pack)| encoder.add_row(row, &pack.bytes));
        encode(encoder.finish().bytes)
    };
    let mut header = film.issuer.header.get_signed().get_unverified().clone();
    header.description.parent = Some(film.manifest.get_root());
    header.description.key_salt = Some(header.description.source_fingerprint);
    let encoding = postcard::to_vec(&header).unwrap();
    assert_eq!(postcard::from_bytes(&encoding).ok().as_ref(), Some(&header));
    let actual = json!({
        "version_2": {
            "title_key": encode(owner.derive_revision_key(&header.description).expose_bytes()),
            "header": encode(encoding),
        },
        "root_secret": encode(owner.expose_bytes()),
        "recovery_code": *owner.to_recovery_code(),
        "owner_public_key": film.issuer.header.get_owner(),
        "title_id": get_title_id(&owner),
        "title_key": encode(film.issuer.title_key.expose_bytes()),
        "metadata_key": encode(film.issuer.title_key.derive_metadata_key().expose_bytes()),
        "track_key": encode(track_key.expose_bytes()),
        "initialization_key": encode(track_key.derive_initialization_key().expose_bytes()),
        "range_key": encode(range_key.expose_bytes()),
        "chunk_key": encode(range_key.derive_chunk_key(segment).expose_bytes()),
        "chunk": encode(&film.ciphertexts[3]),
        "chunk_id": leaf.chunk_id,
        "proof": proof.0.iter().map(encode).collect::<Vec<_>>(),
        "signed_header": encode(postcard::to_vec(film.issuer.header.get_signed()).unwrap()),
        "merkle_root": film.manifest.get_root(),
        "data_packs": packs.iter().map(|pack| encode(&pack.bytes)).collect::<Vec<_>>(),
        "data_pack_ids": packs.iter().map(|pack| pack.id).collect::<Vec<_>>(),
        "parity_packs": [encode_parity(0), encode_parity(1)],
        "link_fragment": film.issue_link(&[0], Some(&[1])).to_fragment(),
    });
    let expected: Value =
        serde_json::from_str(include_str!("../../../../../docs/test-vectors.json")).unwrap();
    assert!(actual == expected, "actual vectors:\n{actual:#}");
}
