//! A cluster with one title of real bytes, and readers that seek in it.

use std::{
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use blindcast_client_core::owner::OwnerClientConfig;
use blindcast_client_core::reader::{
    ChunkPosition, EndpointConfig, ReadError, ReadMode, Reader, ReaderEvent,
};
use blindcast_format::{SegmentIndex, SigningKey};
use blindcast_protocol::{Node, session::Role};
use blindcast_sim::{AccessLink, ActorId, NodeHandle, World, WorldConfig};
use blindcast_testkit::{
    Scenario, TitleContent,
    content::{AUDIO_TRACK, VIDEO_TRACK},
    workload::{Device, DeviceEvent, SavedTitle},
};

pub(crate) const TARGET: [ChunkPosition; 2] =
    [(VIDEO_TRACK, SegmentIndex(3)), (AUDIO_TRACK, SegmentIndex(3))];
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) title: Arc<SavedTitle>,
    pub(crate) tabs: Vec<ActorId>,
    /// The tabs that hold the target.
    pub(crate) holders: Vec<ActorId>,
    pub(crate) altered_count: Arc<AtomicUsize>,
    reader_count: u8,
}

impl Cluster {
    pub(crate) fn start() -> Self {
        Self::start_with_routers(3)
    }

    pub(crate) fn start_with_routers(router_count: usize) -> Self {
        Self::start_with_overrides(router_count, &[])
    }

    /// `overrides` apply to the scenario that describes the title.
    pub(crate) fn start_with_overrides(router_count: usize, overrides: &[String]) -> Self {
        Self::start_world(WorldConfig::new(1, router_count), overrides)
    }

    pub(crate) fn start_world(config: WorldConfig, overrides: &[String]) -> Self {
        Self::start_with_tab_links(config, overrides, 8, AccessLink::new(40.0, 20.0))
    }

    pub(crate) fn start_with_tab_links(
        config: WorldConfig,
        overrides: &[String],
        tab_count: usize,
        link: AccessLink,
    ) -> Self {
        let scenario =
            Scenario::parse(include_str!("../../../../../scenarios/smoke.toml"), overrides)
                .unwrap();
        let content = TitleContent::new(&scenario, 0, 16.0);
        let mut world = World::new(config);
        let tabs = world.start_tabs(tab_count, link, 64 << 20);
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
        Self {
            world,
            title: title.into(),
            tabs,
            holders,
            altered_count: Arc::default(),
            reader_count: 0,
        }
    }

    pub(crate) fn list_video_positions(&self) -> Vec<ChunkPosition> {
        let segment_count =
            self.title.revision.get_header().get_leaf_range(VIDEO_TRACK).len() as u32;
        (0..segment_count).map(|index| (VIDEO_TRACK, SegmentIndex(index))).collect()
    }

    pub(crate) fn create_endpoint_config(
        &mut self,
        role: Role,
        is_relay_only: bool,
    ) -> EndpointConfig {
        self.reader_count += 1;
        let seed = self.reader_count + 1;
        let (urls, identity) = (self.world.get_router_urls(), SigningKey::from_seed(&[seed; 32]));
        EndpointConfig { is_relay_only, ..EndpointConfig::new(urls, identity, role, seed.into()) }
    }

    /// Starts a reader that opens the title.
    pub(crate) fn start_reader(
        &mut self,
        link: AccessLink,
        is_relay_only: bool,
    ) -> NodeHandle<Reader> {
        let config = self.create_endpoint_config(Role::Client, is_relay_only);
        self.start_reader_with_config(link, config)
    }

    pub(crate) fn start_reader_with_config(
        &mut self,
        link: AccessLink,
        config: EndpointConfig,
    ) -> NodeHandle<Reader> {
        let reader = self.world.spawn(
            link,
            move |now| Reader::new(config.clone(), now),
            |_, _, event| Some(event),
        );
        self.world
            .call(reader, |reader, now| reader.open_title(now, self.title.link.ticket.clone()));
        reader
    }

    pub(crate) fn start_seek(&mut self, reader: NodeHandle<Reader>) {
        self.world.call(reader, |reader, now| {
            reader.read(now, self.title.link.get_root(), &TARGET, ReadMode::Seek)
        });
    }

    /// Returns the seek's latency. Panics on wrong bytes.
    pub(crate) fn finish_seek(
        &mut self,
        reader: NodeHandle<Reader>,
    ) -> Result<Duration, ReadError> {
        self.finish_read(reader, &TARGET)
    }

    pub(crate) fn finish_read(
        &mut self,
        reader: NodeHandle<impl Node<Event = ReaderEvent> + Send + 'static>,
        positions: &[ChunkPosition],
    ) -> Result<Duration, ReadError> {
        let mut expected_chunks = vec![None; positions.len()];
        let event = self.world.run_until(TIMEOUT, |world| {
            let mut events = world.take_events(reader).into_iter().map(|(_, event)| event);
            events.find(|event| {
                if let ReaderEvent::ReadProgressed { index, part, .. } = event {
                    assert!(
                        self.title.is_expected_part(
                            positions[*index],
                            part,
                            &mut expected_chunks[*index]
                        ),
                        "P3 (a wrong part was released)"
                    );
                }
                !matches!(
                    event,
                    ReaderEvent::TitleOpened { .. } | ReaderEvent::ReadProgressed { .. }
                )
            })
        });
        match event {
            Some(ReaderEvent::ReadCompleted { chunks, report, .. }) => {
                assert_eq!(self.title.list_wrong_reads(positions, &chunks), []);
                Ok(report.completed)
            }
            Some(ReaderEvent::ReadFailed { error, .. }) => Err(error),
            other => panic!("expected the end of the read, actual {other:?}"),
        }
    }
}
