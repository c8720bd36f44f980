//! P3 with real bytes: a read returns the source's bytes or an explicit error, whoever lies.

use std::{sync::atomic::Ordering, time::Duration};

use blindcast_client_core::reader::{ReadError, ReaderEvent};
use blindcast_format::Slice;
use blindcast_protocol::{Message, locate::LocateMessage, transfer::TransferMessage};
use blindcast_sim::{AccessLink, ActorId};
use blindcast_testkit::{
    misbehavior::{Corruption, substitute_proofs},
    workload::SavedTitle,
};

use crate::fixture::{Cluster, TARGET};

#[derive(Clone, Copy, Debug)]
enum Tampering {
    Payload(Corruption),
    /// Answers with an earlier reply's valid payload and proof.
    Replay,
}

const TAMPERINGS: [Tampering; 4] = [
    Tampering::Payload(Corruption::Flip),
    Tampering::Payload(Corruption::Truncate),
    Tampering::Payload(Corruption::Swap),
    Tampering::Replay,
];

impl Cluster {
    /// Makes `hosts` alter the slices that they send.
    fn tamper_with_slices(&mut self, hosts: &[ActorId], tampering: Tampering) {
        for &host in hosts {
            let (altered_count, mut earlier) = (self.altered_count.clone(), None::<Slice>);
            self.world.intercept_sent(host, move |_, message| {
                if let Message::Transfer(TransferMessage::Data { slice, .. }) = message {
                    altered_count.fetch_add(1, Ordering::Relaxed);
                    match (tampering, earlier.replace(slice.clone())) {
                        (Tampering::Payload(corruption), _) => {
                            slice.payload = corruption.apply(&slice.payload)
                        }
                        (Tampering::Replay, Some(other)) if other.blocks != slice.blocks => {
                            *slice = Slice { blocks: slice.blocks, ..other }
                        }
                        (Tampering::Replay, _) => return false,
                    }
                }
                true
            });
        }
    }

    /// Makes the first `count` answers of the routers pass through `alter`.
    fn tamper_with_locations(&mut self, count: usize, alter: fn(&SavedTitle, &mut Message)) {
        for router in self.world.list_routers() {
            let (altered_count, title) = (self.altered_count.clone(), self.title.clone());
            self.world.intercept_sent(router, move |_, message| {
                if matches!(message, Message::Locate(LocateMessage::Located(_)))
                    && altered_count.fetch_add(1, Ordering::Relaxed) < count
                {
                    alter(&title, message);
                }
                true
            });
        }
    }

    /// Seeks to the target. Panics on wrong bytes, and if nothing was tampered with.
    fn seek(&mut self, is_relay_only: bool) -> Result<Duration, ReadError> {
        let reader = self.start_reader(AccessLink::new(40.0, 20.0), is_relay_only);
        self.world.run_for(Duration::from_secs(3));
        assert!(matches!(
            self.world.take_events(reader)[..],
            [(_, ReaderEvent::TitleOpened { .. })]
        ));
        self.start_seek(reader);
        let result = self.finish_seek(reader);
        assert!(self.altered_count.load(Ordering::Relaxed) > 0);
        result
    }
}

fn send_other_proofs(title: &SavedTitle, message: &mut Message) {
    substitute_proofs(&title.revision, message);
}

/// Relabels another segment's leaf as the requested one, so that only its proof is wrong.
fn send_relabeled_leaves(title: &SavedTitle, message: &mut Message) {
    substitute_proofs(&title.revision, message);
    let Message::Locate(LocateMessage::Located(located)) = message else { return };
    located.chunks.iter_mut().for_each(|chunk| chunk.leaf.segment = TARGET[0].1);
}

fn send_wrong_offsets(_: &SavedTitle, message: &mut Message) {
    let Message::Locate(LocateMessage::Located(located)) = message else { return };
    located.chunks.iter_mut().for_each(|chunk| chunk.offset -= 1);
}

#[test]
fn one_honest_holder_suffices_within_two_seconds() {
    for (tampering, is_relay_only) in
        TAMPERINGS.into_iter().flat_map(|tampering| [(tampering, false), (tampering, true)])
    {
        let mut cluster = Cluster::start();
        let dishonest = cluster.holders[1..].to_vec();
        cluster.tamper_with_slices(&dishonest, tampering);
        let result = cluster.seek(is_relay_only);
        assert!(
            matches!(result, Ok(latency) if latency.as_secs() < 2),
            "{tampering:?}: {result:?}"
        );
    }
}

/// damaged-replicas-fail-reads. No store takes the pack that repair merges.
#[test]
#[should_panic(expected = "the seek is late or fails")]
fn chunk_is_read_from_replicas_that_are_damaged_in_different_blocks() {
    for (is_relay_only, delay_ms) in (0..8).map(|index| (index % 2 == 0, index / 2 * 500)) {
        let mut cluster = Cluster::start_with_overrides(3, &["catalog.video_mbit_s=6".into()]);
        let (pack, _) = cluster.title.locate(TARGET[0]);
        cluster.tabs.iter().for_each(|tab| cluster.world.make_read_only(*tab));
        for (&holder, index) in cluster.holders.iter().zip(0..) {
            let blocks = pack.get_all_blocks().iter().filter(|block| block % 3 == index);
            cluster.world.damage_blocks(holder, pack.serial, &Vec::from_iter(blocks));
        }
        let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), is_relay_only);
        cluster.world.run_for(Duration::from_millis(delay_ms));
        cluster.start_seek(reader);
        let result = cluster.finish_seek(reader);
        let is_in_time = matches!(result, Ok(latency) if latency.as_secs() < 2);
        assert!(is_in_time, "the seek is late or fails: {result:?}");
    }
}

#[test]
fn three_dishonest_holders_cause_an_error() {
    for tampering in TAMPERINGS {
        let mut cluster = Cluster::start();
        // Tabs that reconstruct the pack are dishonest too.
        cluster.tamper_with_slices(&cluster.tabs.clone(), tampering);
        assert!(matches!(cluster.seek(false), Err(ReadError::Fetch(_))), "{tampering:?}");
    }
}

#[test]
fn relays_that_alter_slices_cause_an_error() {
    for tampering in TAMPERINGS {
        let mut cluster = Cluster::start();
        cluster.tamper_with_slices(&cluster.world.list_routers(), tampering);
        assert!(matches!(cluster.seek(true), Err(ReadError::Fetch(_))), "{tampering:?}");
    }
}

#[test]
fn wrong_answer_of_one_router_is_corrected_and_of_all_is_an_error() {
    for alter in [send_other_proofs, send_relabeled_leaves, send_wrong_offsets] {
        let mut cluster = Cluster::start();
        cluster.tamper_with_locations(1, alter);
        assert!(cluster.seek(false).is_ok_and(|latency| latency.as_secs() < 2));

        let mut cluster = Cluster::start();
        cluster.tamper_with_locations(usize::MAX, alter);
        assert!(matches!(cluster.seek(false), Err(ReadError::InvalidReply { .. })));
    }
}

/// The viewer has the video's tree while its blocks arrive, so only `verify_part` guards them.
#[test]
fn wrong_offset_releases_no_part_of_a_chunk_in_progress() {
    let mut cluster = Cluster::start();
    // A wrong offset of the audio, which has no tree, would end the attempt before any video arrives.
    cluster.tamper_with_locations(usize::MAX, |_, message| {
        if let Message::Locate(LocateMessage::Located(located)) = message {
            located.chunks[0].offset -= 1;
        }
    });
    let reader = cluster.start_reader(AccessLink::new(40.0, 100.0), false);
    // The channels of the reachability test expire, so routers relay the first blocks.
    cluster.world.run_for(Duration::from_secs(40));
    cluster.start_seek(reader);
    assert!(matches!(cluster.finish_seek(reader), Err(ReadError::InvalidReply { .. })));
}
