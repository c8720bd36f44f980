//! What each key opens, the text encodings, and the published test vectors.

mod grants;
mod prefixes;
mod text;
mod vectors;

use blindcast_format::{
    ChunkId, Epoch, Manifest, Payload, RevisionDescription, Segment, SegmentIndex, TicketId,
    TitleId, TrackHeader, TrackIndex,
};
use blindcast_keys::{Link, LinkIssuer, RootSecret, TrackSelection};

/// Names and segment counts per chapter.
const TRACKS: [(&str, [u32; 3]); 4] = [
    ("video", [2, 3, 1]),
    ("audio", [2, 3, 1]),
    ("subtitle:en", [1, 1, 1]),
    ("subtitle:fr", [1, 1, 1]),
];

struct Film {
    issuer: LinkIssuer,
    manifest: Manifest,
    /// By leaf index.
    ciphertexts: Vec<Vec<u8>>,
}

fn create_owner() -> RootSecret {
    RootSecret::from_bytes(std::array::from_fn(|index| index as u8))
}

fn get_title_id(owner: &RootSecret) -> TitleId {
    owner.create_source_hasher().update(b"filmsource").finish().to_title_id()
}

fn create_plaintext(name: &str, segment: u32) -> Vec<u8> {
    format!("{name} {segment}").into_bytes()
}

impl Film {
    fn encrypt(owner: &RootSecret, epoch: Epoch) -> Self {
        let title_id = get_title_id(owner);
        let title_key = owner.derive_title_key(title_id, epoch, None);
        let (mut tracks, mut segments, mut ciphertexts) = (Vec::new(), Vec::new(), Vec::new());
        for (name, range_lengths) in TRACKS {
            let track_key = title_key.derive_track_key(name);
            let initialization =
                track_key.derive_initialization_key().encrypt(name.as_bytes()).into();
            let track = TrackHeader { range_lengths: range_lengths.into(), initialization };
            for index in 0..track.get_segment_count() {
                let segment = SegmentIndex(index);
                let key = track_key
                    .derive_range_key(track.find_range(segment).unwrap())
                    .derive_chunk_key(segment);
                let ciphertext = key.encrypt(segment, &create_plaintext(name, index));
                let chunk_id = ChunkId(blake3::hash(&ciphertext).into());
                let length = ciphertext.len() as u32;
                segments.push(Segment {
                    start_ms: 2000 * index,
                    duration_ms: 2000,
                    length,
                    chunk_id,
                });
                ciphertexts.push(ciphertext);
            }
            tracks.push(track);
        }
        let description = RevisionDescription {
            title_id,
            parent: None,
            epoch,
            key_salt: None,
            source_fingerprint: owner.compute_fingerprint(title_id, b"source"),
            cut_fingerprint: owner.compute_fingerprint(title_id, b"cut"),
            tracks,
            metadata: title_key.derive_metadata_key().encrypt(b"metadata").into(),
        };
        let manifest = Manifest::sign(&owner.derive_signing_key(), description, segments).unwrap();
        Self {
            issuer: LinkIssuer::for_owner(owner, manifest.get_header().clone()),
            manifest,
            ciphertexts,
        }
    }

    fn issue_link(&self, tracks: &[u16], range_indices: Option<&[usize]>) -> Link {
        let select_track = |track: &u16| TrackSelection {
            track: TrackIndex(*track),
            name: TRACKS[usize::from(*track)].0.into(),
            range_indices: range_indices.map(Into::into),
        };
        let selections: Vec<_> = tracks.iter().map(select_track).collect();
        self.issuer.issue_link(&selections, TicketId(7), Some(2_000_000_000)).unwrap()
    }

    /// Returns the tracks and segments that `link` decrypts through its interface.
    fn list_decrypted(&self, link: &Link) -> Vec<(u16, u32)> {
        let header = self.manifest.get_header();
        let decrypt_leaf = |(leaf_index, ciphertext): (usize, &Vec<u8>)| {
            let (track, segment) = header.get_position(leaf_index);
            let leaf = self.manifest.get_leaf(track, segment).unwrap();
            let chunk = leaf.verify_chunk(Payload::Bytes(ciphertext.clone().into())).unwrap();
            let plaintext = link.grant.decrypt_chunk(header, &chunk).ok()?;
            assert_eq!(plaintext, create_plaintext(TRACKS[usize::from(track.0)].0, segment.0));
            Some((track.0, segment.0))
        };
        self.ciphertexts.iter().enumerate().filter_map(decrypt_leaf).collect()
    }
}
