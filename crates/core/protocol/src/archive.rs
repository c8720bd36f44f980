//! The HTTP requests with which an archive node follows the catalog's committed log.
//!
//! The archive node does not decode the catalog. It stores a snapshot and the log segments after
//! it as files, and returns them to a router that is being restored. Each file ends with the
//! BLAKE3 hash of its other bytes. Both requests carry the archive token as their bearer token.

use std::{fmt, str::FromStr};

use blindcast_format::{ClusterId, Signable, Signed};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Answered with the next file, with 204 if there is none for a few seconds, with 409 if the
/// archive has entries that the cluster lacks, with 410 if it is retired, or with 428 to request
/// [`REPLAY_PATH`]. The number is the wire version.
pub const POLL_PATH: &str = "/archive/v3/poll";

/// The body is the archive's snapshot, followed by its later segments. If the 428 answer had the
/// position of a backup as its body, it is only the segments that continue that backup.
pub const REPLAY_PATH: &str = "/archive/v3/replay";

/// The request header with the signed [`ArchivePoll`].
pub const POLL_HEADER: &str = "blindcast-poll";

/// The response header with the [`FileLabel`].
pub const LABEL_HEADER: &str = "blindcast-label";

/// The response header that says that each of the poll's `former_keys` is in use elsewhere, or is
/// retired by a command that the archive has stored.
pub const FORMER_KEYS_HEADER: &str = "blindcast-former-keys-retired";

/// The response header with the latest [`PollId`] of another process that has polled with this key.
pub const OTHER_POLL_HEADER: &str = "blindcast-other-poll";

/// Bytes of the hash at the end of a file.
pub const CHECKSUM_LENGTH: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivePoll {
    /// Names the archive to the operator.
    pub name: String,
    /// The cluster whose packs the store holds, if it holds any.
    pub cluster: Option<ClusterId>,
    /// The last entry that the archive has stored durably.
    pub position: Option<LogPosition>,
    pub needs_snapshot: bool,
    /// A router has answered this position with 409. It stays refused once its entry is purged.
    pub has_conflicted: bool,
    /// A router has answered with 410, so another archive may have later commands.
    pub was_retired: bool,
    /// The last position of each key that the node's store had before it lost its identity.
    pub former_keys: Vec<Signed<PolledPosition>>,
    /// False if the store came to its location with its key, so the former stores may still exist.
    pub is_successor: bool,
    pub id: PollId,
}

/// Tells apart the polls of processes whose stores are copies of each other.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PollId {
    /// Unix time at which the process opened its store.
    pub start_time_us: u64,
    pub sequence: u64,
}

/// The `position` in the signer's latest poll.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolledPosition(pub Option<LogPosition>);

impl Signable for PolledPosition {
    const DOMAIN: &'static str = "blindcast v3 polled position";
}

impl Signable for ArchivePoll {
    const DOMAIN: &'static str = "blindcast v2 archive poll";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub cluster: ClusterId,
    /// Identifies the log of one bootstrap or restore.
    pub history: u64,
    pub index: u64,
    /// Tells apart the entries that a rolled-back cluster gave one index. `None` if it is purged.
    pub entry_hash: Option<u64>,
    /// The ID in the last `BeginTerm`. `None` in a log from before catalog schema 4.
    pub term_id: Option<u64>,
    /// The last command whose loss matters. `None` until a term has had one.
    pub last_command: Option<CommandPosition>,
    /// A router's MAC of the other fields, in the label of a file that it sends to an archive.
    pub mac: Option<[u8; 16]>,
}

/// Identifies a command, and with it every earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandPosition {
    pub term_id: u64,
    pub index: u64,
}

/// The encoding of the absent `term_id`, `last_command` and `mac`, which file names omit.
const NO_TERM_SUFFIX: &str = "000000";

impl LogPosition {
    /// Returns the form in file names. Without a term it is that of releases before 0.3.0.
    pub fn to_text(&self) -> String {
        let mut text = encode_text(self);
        if self.term_id.is_none() && self.last_command.is_none() && self.mac.is_none() {
            text.truncate(text.len() - NO_TERM_SUFFIX.len());
        }
        text
    }

    fn from_text(text: &str) -> Option<Self> {
        decode_text(text).or_else(|| decode_text(&format!("{text}{NO_TERM_SUFFIX}")))
    }

    pub fn has_same_history(&self, other: &Self) -> bool {
        (self.cluster, self.history) == (other.cluster, other.history)
    }
}

/// What a file contains. Its text form is part of the file's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileLabel {
    pub is_snapshot: bool,
    /// The file's last entry.
    pub position: LogPosition,
}

impl fmt::Display for FileLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let extension = if self.is_snapshot { "backup" } else { "log" };
        write!(formatter, "{}.{extension}", self.position.to_text())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("malformed catalog file label")]
pub struct LabelError;

impl FromStr for FileLabel {
    type Err = LabelError;

    fn from_str(text: &str) -> Result<Self, LabelError> {
        let (position, is_snapshot) = match text.split_once('.') {
            Some((position, "backup")) => (position, true),
            Some((position, "log")) => (position, false),
            _ => return Err(LabelError),
        };
        Ok(Self { is_snapshot, position: LogPosition::from_text(position).ok_or(LabelError)? })
    }
}

/// Returns the postcard encoding of `value` in hexadecimal.
pub fn encode_text(value: &impl Serialize) -> String {
    hex::encode(postcard::to_vec(value).expect("header values have an encoding"))
}

pub fn decode_text<T: DeserializeOwned>(text: &str) -> Option<T> {
    postcard::from_bytes(&hex::decode(text).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn label_without_a_term_keeps_its_text() {
        let text = format!("{}02030104.log", "01".repeat(16));
        let label: FileLabel = text.parse().unwrap();
        assert_eq!((label.position.entry_hash, label.position.term_id), (Some(4), None));
        assert_eq!(label.to_string(), text);

        let last_command = Some(CommandPosition { term_id: 0, index: 0 });
        let position = LogPosition { term_id: Some(0), last_command, ..label.position };
        let label = FileLabel { position, ..label };
        assert_eq!(label.to_string().parse::<FileLabel>().unwrap(), label);
    }
}
