//! A tab that has real router sessions, but completes each copy after a delay and moves no pack.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use blindcast_format::{PackSerial, SigningKey};
use blindcast_protocol::{
    Input, Message, Node, Output, PeerAddress, Priority, Timestamp,
    session::Role,
    storage::{
        ARCHIVE_INVENTORY_PART_LENGTH, Capacity, Connectivity, DecodingStatus, DeletionNonce,
        GatewayMessage, PADDING_MESSAGE_COUNT, Registration, StorageMessage, TabMessage, TabStatus,
    },
};
use blindcast_transfer::{Endpoint, EndpointConfig, EndpointEvent};
use tokio::sync::watch;

use crate::{
    catalog::{Contents, PACK_LENGTH},
    population::poll_output_without_udp,
};

const MEAN_COPY_DURATION: Duration = Duration::from_secs(4);
const SLOT_COUNT: u8 = 8;
const UPLINK_KBIT_S: u32 = 30_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Copy(PackSerial),
    Padding { length: u32 },
}

pub(crate) struct LoadTab {
    endpoint: Endpoint,
    contents: Arc<Contents>,
    quota_bytes: u64,
    archive_token: Option<[u8; 32]>,
    /// Divides the duration of copies.
    churn_factor: watch::Receiver<f64>,
    address: Option<PeerAddress>,
    counter: u64,
    uplink_kbit_s: Option<u32>,
    inventory: BTreeSet<PackSerial>,
    copies: BTreeMap<PackSerial, Timestamp>,
    timers: BTreeSet<(Timestamp, Timer)>,
}

impl LoadTab {
    pub(crate) fn new(
        router_urls: Vec<String>,
        identity_seed: [u8; 32],
        contents: Arc<Contents>,
        inventory: Vec<PackSerial>,
        quota_bytes: u64,
        churn_factor: watch::Receiver<f64>,
        now: Timestamp,
    ) -> Self {
        let identity = SigningKey::from_seed(&identity_seed);
        let config = EndpointConfig::new(router_urls, identity, Role::Tab, rand::random());
        Self {
            endpoint: Endpoint::new(
                EndpointConfig { is_relay_only: true, is_caching: false, ..config },
                now,
            ),
            contents,
            quota_bytes,
            archive_token: None,
            churn_factor,
            address: None,
            counter: 0,
            uplink_kbit_s: (!inventory.is_empty()).then_some(UPLINK_KBIT_S),
            inventory: inventory.into_iter().collect(),
            copies: BTreeMap::new(),
            timers: BTreeSet::new(),
        }
    }

    pub(crate) fn new_archive(
        router_urls: Vec<String>,
        pack_count: u64,
        index: u8,
        token: [u8; 32],
    ) -> Self {
        let (contents, serials) = (Arc::new(Contents::new()), (0..pack_count).map(PackSerial));
        let (factor, now) = (watch::channel(1.0).1, blindcast_native::get_time());
        let node = Self::new(router_urls, [index; _], contents, serials.collect(), 0, factor, now);
        Self { archive_token: Some(token), ..node }
    }

    fn send(&mut self, message: TabMessage) {
        if let Some(address) = self.address {
            self.endpoint.send_to_router(address.gateway, Priority::Control, message);
        }
    }

    fn get_capacity(&self) -> Capacity {
        let stored_bytes = self.inventory.len() as u64 * u64::from(PACK_LENGTH);
        Capacity {
            free_bytes: self.quota_bytes.saturating_sub(stored_bytes),
            slot_count: SLOT_COUNT,
            send_limit: SLOT_COUNT,
            excess_bytes: 0,
            max_free_bytes: None,
        }
    }

    fn get_status(&self) -> TabStatus {
        TabStatus {
            standby: self.address.and_then(|address| address.standby),
            capacity: self.get_capacity(),
            quota_bytes: self.quota_bytes,
            max_uplink_kbit_s: None,
            max_downlink_kbit_s: None,
            saturated_downlink_kbit_s: None,
            connectivity: Connectivity::Direct,
            is_serving: true,
        }
    }

    fn register(&mut self) {
        self.counter += 1;
        let mut serials = Vec::from_iter(self.inventory.iter().copied());
        let inventory = Vec::from_iter(serials.extract_if(.., |_| self.archive_token.is_none()));
        self.send(TabMessage::Register(Box::new(Registration {
            counter: self.counter,
            status: self.get_status(),
            uplink_kbit_s: self.uplink_kbit_s,
            archive_token: self.archive_token,
            inventory,
            proofs: Vec::new(),
        })));
        let parts = serials.chunks(ARCHIVE_INVENTORY_PART_LENGTH).chain([&[][..]]);
        for part in parts.filter(|_| !serials.is_empty()) {
            let (serials, is_last) = (part.to_vec(), part.is_empty());
            self.send(TabMessage::ArchiveInventory { serials, is_last });
        }
    }

    fn start_copy(&mut self, serial: PackSerial, end: Timestamp) {
        let end = *self.copies.entry(serial).or_insert(end);
        self.timers.insert((end, Timer::Copy(serial)));
    }

    fn handle_order(&mut self, now: Timestamp, order: GatewayMessage) {
        let copy_duration =
            MEAN_COPY_DURATION.mul_f64(rand::random_range(0.5..1.5) / *self.churn_factor.borrow());
        match order {
            GatewayMessage::Copy(order) => self.start_copy(order.pack.serial, now + copy_duration),
            GatewayMessage::Decode(order) => {
                let length =
                    order.blocks.to_byte_range(order.stripe.get_shard_length()).len() as u32;
                let targets =
                    order.stripe.list_packs().filter(|pack| order.targets.contains(&pack.serial));
                let status = DecodingStatus::Finished(
                    targets.map(|pack| blindcast_format::PackRef { length, ..*pack }).collect(),
                );
                self.send(TabMessage::Decoding { request: order.request, status });
            }
            GatewayMessage::CancelCopy { serial } => {
                if let Some(end) = self.copies.remove(&serial) {
                    self.timers.remove(&(end, Timer::Copy(serial)));
                    self.send(TabMessage::Status(self.get_status()));
                }
            }
            GatewayMessage::Delete { serial, .. } | GatewayMessage::Discard { serial } => {
                self.inventory.remove(&serial);
                self.send(TabMessage::Dropped { serial, capacity: self.get_capacity() });
            }
            GatewayMessage::IssueDeletionNonce { request, .. } => {
                self.send(TabMessage::DeletionNonce { request, nonce: DeletionNonce(0) });
            }
            GatewayMessage::MeasureUplink { length } => {
                let length = length / PADDING_MESSAGE_COUNT;
                let period =
                    Duration::from_micros(u64::from(length) * 8000 / u64::from(UPLINK_KBIT_S));
                let times = (1..=PADDING_MESSAGE_COUNT).map(|index| now + period * index);
                self.timers.extend(times.map(|time| (time, Timer::Padding { length })));
            }
            GatewayMessage::UplinkMeasured { kbit_s } => self.uplink_kbit_s = Some(kbit_s),
            GatewayMessage::StaleRegistration { counter } => {
                self.counter = counter;
                self.register();
            }
            _ => {}
        }
    }

    fn process_events(&mut self, now: Timestamp) {
        while let Some(event) = self.endpoint.poll_event() {
            let gateway = self.address.map(|address| address.gateway);
            match event {
                EndpointEvent::SessionsChanged { address } => {
                    if address.map(|address| address.gateway) == gateway {
                        self.address = address;
                        self.send(TabMessage::Status(self.get_status()));
                    } else {
                        self.send(TabMessage::Unregister);
                        self.address = address;
                        self.register();
                    }
                }
                EndpointEvent::ReadRequested { token, pack, blocks } => {
                    let slice = self.contents.read_slice(&pack, blocks);
                    let is_stored = self.inventory.contains(&pack.serial);
                    self.endpoint.complete_read(token, slice.filter(|_| is_stored));
                }
                EndpointEvent::Message {
                    router,
                    message: Message::Storage(StorageMessage::FromGateway(order)),
                } if Some(router) == gateway => self.handle_order(now, order),
                _ => {}
            }
        }
    }
}

impl Node for LoadTab {
    type Event = Infallible;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.endpoint.handle_input(now, input);
        self.process_events(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        while let Some(&(time, timer)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.remove(&(time, timer));
            match timer {
                Timer::Copy(serial) => {
                    self.copies.remove(&serial);
                    self.inventory.insert(serial);
                    self.send(TabMessage::Stored { serial, capacity: self.get_capacity() });
                }
                Timer::Padding { length } => {
                    self.send(TabMessage::Padding(vec![0; length as usize].into()))
                }
            }
        }
        self.endpoint.handle_timeout(now);
        self.process_events(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        poll_output_without_udp(&mut self.endpoint)
    }

    fn poll_event(&mut self) -> Option<Infallible> {
        None
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.timers
            .first()
            .map(|(time, _)| *time)
            .into_iter()
            .chain(self.endpoint.poll_timeout())
            .min()
    }
}
