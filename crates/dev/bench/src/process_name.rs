//! The names of a benchmark's processes, in histories and in file names.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ProcessName {
    Router(usize),
    Edge(usize),
    Tab(usize),
    Archive(usize),
    /// Hosts several viewers.
    Viewers(usize),
    /// Uploads during the measured period.
    Device(usize),
    /// Uploads one title of the catalog.
    Uploader(usize),
    /// Reads one saved revision at the end.
    Verifier(usize),
    Announcer(usize),
}

impl ProcessName {
    fn to_parts(self) -> (&'static str, usize) {
        match self {
            Self::Router(index) => ("router", index),
            Self::Edge(index) => ("edge", index),
            Self::Tab(index) => ("tab", index),
            Self::Archive(index) => ("archive", index),
            Self::Viewers(index) => ("viewers", index),
            Self::Device(index) => ("device", index),
            Self::Uploader(index) => ("uploader", index),
            Self::Verifier(index) => ("verifier", index),
            Self::Announcer(index) => ("announcer", index),
        }
    }

    pub(crate) fn get_kind(self) -> &'static str {
        self.to_parts().0
    }
}

impl fmt::Display for ProcessName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, index) = self.to_parts();
        write!(formatter, "{kind}-{index}")
    }
}
