//! Broken promises.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;

const MAX_EXAMPLE_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// An acknowledgement names three distinct live tabs that hold the pack.
    P1,
    /// A saved chunk stays readable, and no deletion endangers it.
    P2,
    /// A read never returns wrong bytes.
    P3,
    /// A seek with a reachable replica succeeds within 2 s.
    P4,
    /// Routers and tabs see no key and no plaintext.
    P5,
    /// Concurrent uploads leave one replica set per chunk and no orphans.
    P6,
    /// Repair restores three replicas.
    P7,
    /// A revoked link, or that of a deleted title, stops reading within 60 s.
    Withdrawal,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct Entry {
    count: u64,
    examples: Vec<String>,
}

/// The number of violations of each promise, with the first few descriptions.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[serde(transparent)]
pub struct Violations {
    entries: BTreeMap<Promise, Entry>,
    #[serde(skip)]
    time: Option<Duration>,
}

impl Violations {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_count(&self, promise: Promise) -> u64 {
        self.entries.get(&promise).map_or(0, |entry| entry.count)
    }

    /// Returns each violated promise with its count and examples.
    pub fn iter(&self) -> impl Iterator<Item = (Promise, u64, &[String])> {
        self.entries.iter().map(|(promise, entry)| (*promise, entry.count, &entry.examples[..]))
    }

    /// Sets the offset into the measured period that later descriptions start with.
    pub(crate) fn set_time(&mut self, time: Option<Duration>) {
        self.time = time;
    }

    pub(crate) fn add(&mut self, promise: Promise, description: String) {
        let entry = self.entries.entry(promise).or_default();
        entry.count += 1;
        if entry.examples.len() < MAX_EXAMPLE_COUNT {
            entry.examples.push(match self.time {
                Some(time) => format!("at {:.3} s: {description}", time.as_secs_f64()),
                None => description,
            });
        }
    }
}
