//! The kinds of work on a router's core thread and its workers, and the CPU time of each.
//!
//! The `full_index` example measures the costs on real routers, and `sim` charges them. Both
//! classify work with this module (journal/router-cpu-model.md).

use std::{collections::BTreeMap, time::Duration};

use blindcast_protocol::{
    Input, Message, Output,
    locate::{LocateMessage, ReadMode},
    mesh::MeshMessage,
    session::SessionMessage,
    storage::{StorageMessage, TabMessage},
    transfer::{Probe, TransferMessage},
};
use serde::{Deserialize, Serialize};

macro_rules! define_work_kinds {
    ($($(#[$attribute:meta])* $variant:ident,)*) => {
        /// A kind without a stated unit has only a fixed cost.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum WorkKind {
            $($(#[$attribute])* $variant,)*
        }

        impl WorkKind {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];
        }
    };
}

define_work_kinds! {
    /// The driver's work for any input: waking, reading and decoding. The unit is a KiB of payload.
    Receive,
    /// The driver's work for a sent message. The unit is a KiB of payload.
    Send,
    /// The unit is a millisecond since the previous timeout, which covers periodic tasks.
    Timeout,
    Accept,
    Close,
    Hello,
    Ping,
    Signal,
    Open,
    FindProbeTargets,
    LocateSeek,
    /// A `Locate` in any other mode.
    LocatePlayback,
    Read,
    /// The unit is a KiB of payload.
    Data,
    Storage,
    /// The unit is a directory update or a request from another router.
    MeshBatch,
    /// Any other input.
    Other,
    /// The workers' time for a session: TCP, TLS, the upgrade, signatures and closing.
    WorkerSession,
    /// Their time for a message in either direction. The unit is a KiB of payload.
    WorkerMessage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Work {
    pub kind: WorkKind,
    pub unit_count: f64,
}

impl Work {
    /// Returns the driver's work for `input`.
    pub fn for_reception(input: &Input) -> Self {
        let unit_count = match input {
            Input::Received { message, .. } => get_payload_kib(message),
            _ => 0.0,
        };
        Self { kind: WorkKind::Receive, unit_count }
    }

    /// Returns the state machine's work for `input`.
    pub fn for_input(input: &Input) -> Self {
        let (kind, unit_count) = match input {
            Input::Accepted { early_open: Some(_), .. } => (WorkKind::Open, 0.0),
            Input::Accepted { .. } | Input::RangeAccepted { .. } => (WorkKind::Accept, 0.0),
            Input::Closed { .. } => (WorkKind::Close, 0.0),
            Input::Opened { .. } | Input::Probed { .. } | Input::Described { .. } => {
                (WorkKind::Other, 0.0)
            }
            Input::Received { message, .. } => classify_message(message),
        };
        Self { kind, unit_count }
    }

    /// Returns `None` for an output that sends nothing. Its time counts for what caused it.
    pub fn for_output(output: &Output) -> Option<Self> {
        let Output::Send { message, .. } = output else { return None };
        Some(Self { kind: WorkKind::Send, unit_count: get_payload_kib(message) })
    }

    /// `interval` is the time since the previous timeout.
    pub fn for_timeout(interval: Duration) -> Self {
        Self { kind: WorkKind::Timeout, unit_count: interval.as_secs_f64() * 1e3 }
    }
}

fn classify_message(message: &Message) -> (WorkKind, f64) {
    let kind = match message {
        Message::Transfer(TransferMessage::Data { .. }) => {
            return (WorkKind::Data, get_payload_kib(message));
        }
        Message::Mesh(MeshMessage::Batch(batch)) => {
            return (WorkKind::MeshBatch, (batch.updates.len() + batch.requests.len()) as f64);
        }
        Message::Session(SessionMessage::Hello(_)) => WorkKind::Hello,
        Message::Session(SessionMessage::Ping { .. } | SessionMessage::Pong { .. }) => {
            WorkKind::Ping
        }
        Message::Signal(_) => WorkKind::Signal,
        Message::Locate(LocateMessage::Open { .. }) => WorkKind::Open,
        Message::Locate(LocateMessage::FindProbeTargets) => WorkKind::FindProbeTargets,
        Message::Locate(LocateMessage::Locate(locate)) => match locate.mode {
            ReadMode::Seek => WorkKind::LocateSeek,
            _ => WorkKind::LocatePlayback,
        },
        Message::Transfer(TransferMessage::Read(_)) => WorkKind::Read,
        Message::Storage(_) => WorkKind::Storage,
        _ => WorkKind::Other,
    };
    (kind, 0.0)
}

/// Counts pack bytes and padding. Other messages are short.
fn get_payload_kib(message: &Message) -> f64 {
    let length = match message {
        Message::Session(SessionMessage::Padding(bytes))
        | Message::Transfer(TransferMessage::Probe(Probe::End(bytes)))
        | Message::Storage(StorageMessage::FromTab(TabMessage::Padding(bytes))) => bytes.len(),
        _ => message.get_payload_length().unwrap_or(0),
    };
    length as f64 / 1024.0
}

/// Microseconds of CPU time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cost {
    pub fixed_us: f64,
    #[serde(default)]
    pub unit_us: f64,
}

/// The work of one kind in one interval, and the CPU time that it took.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkTotals {
    pub count: f64,
    pub unit_count: f64,
    pub cpu_us: f64,
}

impl Cost {
    pub fn get_cpu_us(self, count: f64, unit_count: f64) -> f64 {
        self.fixed_us * count + self.unit_us * unit_count
    }

    /// Returns the non-negative least-squares fit to `samples`. The busiest intervals weigh most,
    /// so it gives the costs under load, where one wake-up serves many messages.
    pub fn fit_samples(samples: &[WorkTotals]) -> Self {
        let sum = |get_term: &dyn Fn(&WorkTotals) -> f64| samples.iter().map(get_term).sum::<f64>();
        let count_squares = sum(&|sample| sample.count * sample.count);
        let unit_squares = sum(&|sample| sample.unit_count * sample.unit_count);
        let products = sum(&|sample| sample.count * sample.unit_count);
        let count_moment = sum(&|sample| sample.count * sample.cpu_us);
        let unit_moment = sum(&|sample| sample.unit_count * sample.cpu_us);
        let determinant = count_squares * unit_squares - products * products;
        let candidates = [
            (count_moment / count_squares, 0.0),
            (0.0, unit_moment / unit_squares),
            (
                (count_moment * unit_squares - unit_moment * products) / determinant,
                (unit_moment * count_squares - count_moment * products) / determinant,
            ),
        ];
        let compute_error = |cost: &Self| {
            sum(&|sample| {
                (cost.get_cpu_us(sample.count, sample.unit_count) - sample.cpu_us).powi(2)
            })
        };
        (candidates.into_iter())
            .filter(|costs| {
                [costs.0, costs.1].iter().all(|cost| (0.0..f64::INFINITY).contains(cost))
            })
            .map(|(fixed_us, unit_us)| Self { fixed_us, unit_us })
            .min_by(|left, right| compute_error(left).total_cmp(&compute_error(right)))
            .unwrap_or_default()
    }
}

/// The cost of each kind, in the order of [`WorkKind::ALL`].
#[derive(Clone, Debug, PartialEq)]
pub struct CostTable(Vec<Cost>);

impl CostTable {
    /// Parses TOML with one [`Cost`] under the name of each kind.
    pub fn parse(text: &str) -> Result<Self, String> {
        let costs: BTreeMap<WorkKind, Cost> =
            toml::from_str(text).map_err(|error| error.to_string())?;
        let get_cost = |kind| costs.get(kind).copied().ok_or(format!("no cost for {kind:?}"));
        WorkKind::ALL.iter().map(get_cost).collect::<Result<_, _>>().map(Self)
    }

    pub fn get_cost(&self, kind: WorkKind) -> Cost {
        self.0[kind as usize]
    }

    pub fn get_cpu_us(&self, work: Work) -> f64 {
        self.get_cost(work.kind).get_cpu_us(1.0, work.unit_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fit_rows(rows: &[(f64, f64, f64)]) -> Cost {
        let create_sample = |&(count, unit_count, cpu_us)| WorkTotals { count, unit_count, cpu_us };
        Cost::fit_samples(&Vec::from_iter(rows.iter().map(create_sample)))
    }

    #[test]
    fn fit_separates_fixed_and_unit_costs_and_yields_no_negative_one() {
        let actual = fit_rows(&[(10.0, 0.0, 40.0), (2.0, 32.0, 24.0), (4.0, 8.0, 20.0)]);
        assert_eq!(actual, Cost { fixed_us: 4.0, unit_us: 0.5 });
        assert_eq!(fit_rows(&[(3.0, 0.0, 21.0)]), Cost { fixed_us: 7.0, unit_us: 0.0 });
        let actual = fit_rows(&[(1.0, 0.0, 10.0), (1.0, 8.0, 6.0)]);
        assert_eq!(actual, Cost { fixed_us: 8.0, unit_us: 0.0 });
    }

    #[test]
    fn table_must_have_every_kind() {
        assert_eq!(CostTable::parse("receive = { fixed_us = 1 }"), Err("no cost for Send".into()));
    }
}
