//! A device that uploads one generated title.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use blindcast_client_core::owner::{
    Job, JobResult, OwnerClientConfig, UploadConfig, UploadEvent, Uploader,
};
use blindcast_format::{PackRef, PackSerial, PeerId, StripeGeometry};
use blindcast_protocol::{Input, Node, Output, Timestamp};

use super::{SavedTitle, describe_saved_packs, describe_saved_stripes, source::create_source};
use crate::{
    Event, EventKind, TitleContent,
    history::{ConfirmedPack, UploadOutcome},
    scenario::Storage,
};

/// Short enough for the packs of an aborted upload to be collected within the settling period.
pub const LEASE_DURATION: Duration = Duration::from_secs(45);

#[derive(Debug)]
pub enum DeviceEvent {
    History(Event),
    /// Answer with `complete_job(now, job.run())`, on another thread if time is real.
    Job(Job),
    /// The last event.
    Finished(Result<Box<SavedTitle>, String>),
}

pub struct Device {
    uploader: Uploader,
    /// Index in the plan, or `None` for an upload of the initial catalog.
    index: Option<usize>,
    content: TitleContent,
    started_at: Timestamp,
    /// The time and the holders of each pack's latest acknowledgement.
    acknowledgements: BTreeMap<PackSerial, (Timestamp, Vec<PeerId>)>,
    events: VecDeque<DeviceEvent>,
}

impl Device {
    pub fn new(
        index: Option<usize>,
        content: TitleContent,
        storage: &Storage,
        client: OwnerClientConfig,
        now: Timestamp,
    ) -> Self {
        let (owner, title_id) = (content.get_owner(), content.get_title_id());
        let source_fingerprint = content.compute_source_fingerprint();
        let config = UploadConfig {
            lease_duration: LEASE_DURATION,
            geometry: get_geometry(storage),
            target_pack_length: storage.get_pack_length(),
            ..UploadConfig::new(client, owner, title_id, source_fingerprint)
        };
        let uploader = Uploader::new(config, now);
        let mut device = Self {
            uploader,
            index,
            content,
            started_at: now,
            acknowledgements: BTreeMap::new(),
            events: VecDeque::new(),
        };
        device.advance(now);
        device
    }

    pub fn complete_job(&mut self, now: Timestamp, result: JobResult) {
        self.uploader.complete_job(now, result);
        self.advance(now);
    }

    /// Returns the event to record if the device is killed now.
    pub fn describe_abort(&self) -> Option<EventKind> {
        self.describe_end(UploadOutcome::Aborted)
    }

    fn describe_end(&self, outcome: UploadOutcome) -> Option<EventKind> {
        self.index.map(|device| EventKind::UploadFinished {
            device,
            started_at: self.started_at,
            outcome,
        })
    }

    fn record(&mut self, time: Timestamp, kind: Option<EventKind>) {
        self.events.extend(kind.map(|kind| DeviceEvent::History(Event { time, kind })));
    }

    fn advance(&mut self, now: Timestamp) {
        while let Some(event) = self.uploader.poll_event() {
            match event {
                UploadEvent::SourceRequired => {
                    self.uploader.set_source(now, create_source(&self.content))
                }
                UploadEvent::Job(job) => self.events.push_back(DeviceEvent::Job(job)),
                UploadEvent::PackAcknowledged { pack, holders } => {
                    self.acknowledgements.insert(pack.serial, (now, holders.clone()));
                    self.record(
                        now,
                        Some(EventKind::PackAcknowledged {
                            device: self.index,
                            pack: pack.serial,
                            holders,
                        }),
                    );
                }
                UploadEvent::Finished(Ok(saved)) => {
                    self.record(
                        now,
                        Some(EventKind::RevisionSaved {
                            packs: describe_saved_packs(&saved.revision, true),
                            stripes: describe_saved_stripes(&saved.revision),
                        }),
                    );
                    let describe_pack = |pack: &PackRef| {
                        let acknowledgement = self.acknowledgements.remove(&pack.serial);
                        let (acknowledged_at, holders) =
                            acknowledgement.unwrap_or((now, Vec::new()));
                        ConfirmedPack { serial: pack.serial, acknowledged_at, holders }
                    };
                    let packs = saved.revision.list_used_packs();
                    let packs = packs.iter().map(|(pack, _)| pack).map(describe_pack).collect();
                    self.record(now, Some(EventKind::UploadConfirmed { packs }));
                    self.record(now, self.describe_end(UploadOutcome::Saved));
                    let title = SavedTitle::new(self.content.clone(), saved.revision);
                    self.events.push_back(DeviceEvent::Finished(Ok(Box::new(title))));
                }
                UploadEvent::Finished(Err(error)) => {
                    self.record(
                        now,
                        self.describe_end(UploadOutcome::Failed { reason: error.to_string() }),
                    );
                    self.events.push_back(DeviceEvent::Finished(Err(error.to_string())));
                }
            }
        }
    }
}

impl Node for Device {
    type Event = DeviceEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.uploader.handle_input(now, input);
        self.advance(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.uploader.handle_timeout(now);
        self.advance(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.uploader.poll_output()
    }

    fn poll_event(&mut self) -> Option<DeviceEvent> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.uploader.poll_timeout()
    }
}

/// Returns the scenario's stripe geometry, or `None` if it keeps the product's default.
pub fn get_geometry(storage: &Storage) -> Option<StripeGeometry> {
    let default = StripeGeometry::recommend(storage.get_archive_count() > 0);
    let max_data_count =
        storage.stripe_data_count.map_or(default.max_data_count, |count| count as u16);
    let geometry = match storage.stripe_parity_count {
        _ if !storage.parity => StripeGeometry::DISABLED,
        Some(count) => StripeGeometry {
            max_data_count,
            min_parity_count: count as u16,
            ..StripeGeometry::DISABLED
        },
        None => StripeGeometry { max_data_count, ..default },
    };
    (geometry != default).then_some(geometry)
}
