//! What a member can add to the catalog within its quota.

use blindcast_catalog::{MAX_RESERVATION_PACK_COUNT, RETENTION_PERIOD, schema::SCHEMA_VERSION};
use blindcast_format::MAX_LEAF_COUNT;
use blindcast_protocol::session::CredentialId;

use super::*;

impl Fixture {
    fn raise_schema_version(&self) {
        self.apply(Command::RaiseSchemaVersion { version: SCHEMA_VERSION }).unwrap();
    }

    /// Commits a revision with 64 MiB of segments, which are all the first byte of `pack`.
    fn commit_tiny_chunks(&self, pack: PackRef) -> Result<Outcome, Rejection> {
        let Revision { manifest, packs, stripes, .. } = self.create_revision(&[pack]);
        let mut description = manifest.get_header().get_description().clone();
        description.tracks[0].range_lengths = vec![MAX_LEAF_COUNT];
        let segments = manifest.get_segments().repeat(MAX_LEAF_COUNT as usize);
        let locations = vec![ChunkLocation::default(); segments.len()];
        let manifest = Manifest::sign(&self.key, description, segments).unwrap();
        self.apply(self.create_commit(1, Revision { manifest, packs, locations, stripes }))
    }
}

#[track_caller]
fn assert_limit<T: std::fmt::Debug>(result: Result<T, Rejection>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected) && message.contains("exceeds the limit"), "{message}");
}

#[test]
fn revisions_of_tiny_chunks_are_limited_for_a_member_until_their_purge() {
    let fixture = Fixture::new();
    fixture.raise_schema_version();
    fixture.enroll(fixture.owner, 10);
    let pack = fixture.reserve(1, &[1]).unwrap()[0];
    (0..3).for_each(|_| _ = fixture.commit_tiny_chunks(pack).unwrap());
    fixture.apply(fixture.create_deletion(fixture.owner)).unwrap();
    let pack = fixture.reserve(1, &[1]).unwrap()[0];
    assert_limit(fixture.commit_tiny_chunks(pack), "your live and deleted titles");
    fixture.advance_clock(2 * RETENTION_PERIOD);
    let pack = fixture.reserve(1, &[1]).unwrap()[0];
    fixture.commit_tiny_chunks(pack).unwrap();
}

#[test]
fn title_of_an_earlier_release_over_the_limit_stays_and_gains_no_revision() {
    let fixture = Fixture::new();
    let pack = fixture.reserve(1, &[1]).unwrap()[0];
    (0..4).for_each(|_| _ = fixture.commit_tiny_chunks(pack).unwrap());
    fixture.raise_schema_version();
    assert_eq!(fixture.reserve(1, &[1]), Ok(vec![pack]));
    assert_limit(fixture.commit(1, &[pack]), "the title's revisions");
    assert_eq!(fixture.catalog.get_title(TITLE).unwrap().revisions.len(), 4);
}

#[test]
fn tiny_packs_are_limited_until_they_are_removed() {
    let fixture = Fixture::new();
    fixture.raise_schema_version();
    let reserve_packs = |lease, numbers: std::ops::Range<usize>| {
        let create_pack = |number: usize| {
            let mut id = PackId([0; 32]);
            id.0[..4].copy_from_slice(&(number as u32).to_le_bytes());
            PackReservation { id, length: 1, is_parity: false }
        };
        fixture.reserve_packs(lease, numbers.map(create_pack).collect())
    };
    let count = MAX_RESERVATION_PACK_COUNT;
    reserve_packs(1, 0..count).unwrap();
    assert_limit(reserve_packs(2, count..count + 1), "pack count");
    reserve_packs(2, 0..1).unwrap();
    fixture.release(1);
    reserve_packs(2, count..count + 1).unwrap();
}

#[test]
fn revocations_and_links_have_separate_limits_that_a_higher_quota_raises() {
    let fixture = Fixture::new();
    fixture.raise_schema_version();
    fixture.save_revision(&[1]);
    let owner = fixture.owner;
    let create_command = |kind, id: u64| {
        let target = match kind {
            0 => RevocationTarget::DelegatedTicket(OPERATOR, TicketId(id)),
            1 => RevocationTarget::Ticket(TicketId(id)),
            _ => {
                let mut digest = [0; 32];
                digest[..8].copy_from_slice(&id.to_le_bytes());
                return Command::RegisterCredential(CredentialId { owner, digest });
            }
        };
        Command::Revoke { requester: owner, title: TITLE, target }
    };
    for kind in 0..3 {
        let id = (0..100_000).find(|id| fixture.apply(create_command(kind, *id)).is_err());
        assert!(id >= Some(65_536), "kind {kind} ends at {id:?}");
        assert_limit(fixture.apply(create_command(kind, id.unwrap())), "the owner's");
        fixture.apply(create_command(kind, 0)).unwrap();
    }
    let target = RevocationTarget::Ticket(TicketId(u64::MAX));
    fixture.apply(Command::Revoke { requester: OPERATOR, title: TITLE, target }).unwrap();
    fixture.enroll(owner, 1 << 30);
    (0..3).for_each(|kind| _ = fixture.apply(create_command(kind, 100_000)).unwrap());
}

#[test]
fn ticket_notes_count_as_manifests_until_their_title_is_deleted() {
    let fixture = Fixture::new();
    fixture.raise_schema_version();
    fixture.save_revision(&[1]);
    let get_free_length = || fixture.catalog.get_free_manifest_length(fixture.owner).unwrap();
    let (owner, initial_length) = (fixture.owner, get_free_length());
    for length in [4000, 1000] {
        let (ticket, ciphertext) = (TicketId(1), vec![0; length]);
        fixture.apply(Command::SaveTicketNote { owner, title: TITLE, ticket, ciphertext }).unwrap();
        assert_eq!(initial_length - get_free_length(), length as u64 + 64);
    }
    fixture.apply(fixture.create_deletion(owner)).unwrap();
    assert_eq!(get_free_length(), initial_length);
}
