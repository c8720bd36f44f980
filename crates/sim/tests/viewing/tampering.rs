//! P3 with real bytes: a read returns the source's bytes or an explicit error, whoever lies.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use blindcast_format::{SegmentIndex, SigningKey, Slice};
use blindcast_harness::{
    Scenario, TitleContent,
    content::{AUDIO_TRACK, VIDEO_TRACK},
    misbehavior::{Corruption, substitute_proofs},
    workload::{Device, DeviceEvent, SavedTitle},
};
use blindcast_owner::OwnerClientConfig;
use blindcast_protocol::{
    Message, locate::LocateMessage, session::Role, transfer::TransferMessage,
};
use blindcast_reader::{ChunkPosition, EndpointConfig, ReadError, ReadMode, Reader, ReaderEvent};
use blindcast_sim::{AccessLink, ActorId, World, WorldConfig};

const TARGET: [ChunkPosition; 2] = [(VIDEO_TRACK, SegmentIndex(3)), (AUDIO_TRACK, SegmentIndex(3))];
const TIMEOUT: Duration = Duration::from_secs(120);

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

struct Cluster {
    world: World,
    title: Arc<SavedTitle>,
    tabs: Vec<ActorId>,
    /// The tabs that hold the target.
    holders: Vec<ActorId>,
    altered_count: Arc<AtomicUsize>,
}

impl Cluster {
    fn start() -> Self {
        let scenario = Scenario::parse(include_str!("../../../scenarios/smoke.toml"), &[]).unwrap();
        let content = TitleContent::new(&scenario, 0, 16.0);
        let mut world = World::new(WorldConfig::new(1, 3));
        let link = AccessLink::new(40.0, 20.0);
        let tabs = world.start_tabs(8, link, 64 << 20);
        world.enroll_owner(content.get_owner().derive_signing_key().get_public_key());
        world.run_for(Duration::from_secs(15));
        let client = OwnerClientConfig {
            router_urls: world.get_router_urls(),
            seed: [1; 32],
            is_relay_only: false,
        };
        let device = world.spawn(
            link,
            move |now| Device::new(None, content.clone(), &scenario.storage, client.clone(), now),
            |device, now, event| match event {
                DeviceEvent::Job(job) => {
                    device.complete_job(now, job.run());
                    None
                }
                DeviceEvent::History(_) => None,
                finished @ DeviceEvent::Finished(_) => Some(finished),
            },
        );
        let Some((_, DeviceEvent::Finished(Ok(title)))) =
            world.run_until(TIMEOUT, |world| world.take_events(device).pop())
        else {
            panic!("the upload failed")
        };
        let (pack, _) = title.locate(TARGET[0]);
        let holders: Vec<_> = tabs
            .iter()
            .copied()
            .filter(|tab| world.list_stored_packs(*tab).contains(&pack))
            .collect();
        assert_eq!(holders.len(), 3);
        Self { world, title: title.into(), tabs, holders, altered_count: Arc::default() }
    }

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
        let config = EndpointConfig::new(
            self.world.get_router_urls(),
            SigningKey::from_seed(&[2; 32]),
            Role::Client,
            2,
        );
        let config = EndpointConfig { is_relay_only, ..config };
        let reader = self.world.spawn(
            AccessLink::new(40.0, 20.0),
            move |now| Reader::new(config.clone(), now),
            |_, _, event| Some(event),
        );
        self.world
            .call(reader, |reader, now| reader.open_title(now, self.title.link.ticket.clone()));
        self.world.run_for(Duration::from_secs(3));
        assert!(matches!(
            self.world.take_events(reader)[..],
            [(_, ReaderEvent::TitleOpened { .. })]
        ));
        self.world.call(reader, |reader, now| {
            reader.read(now, self.title.link.get_root(), &TARGET, ReadMode::Seek)
        });
        let result = self.world.run_until(TIMEOUT, |world| world.take_events(reader).pop());
        assert!(self.altered_count.load(Ordering::Relaxed) > 0);
        match result {
            Some((_, ReaderEvent::ReadCompleted { chunks, report, .. })) => {
                assert_eq!(self.title.list_wrong_reads(&TARGET, &chunks), []);
                Ok(report.completed)
            }
            Some((_, ReaderEvent::ReadFailed { error, .. })) => Err(error),
            other => panic!("expected the end of the read, actual {other:?}"),
        }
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
