//! The HTTP requests with which an archive node follows the catalog's committed log.
//!
//! The archive node does not decode the catalog. It stores a snapshot and the log segments after
//! it as files, and returns them to a router that is being restored. Each file ends with the
//! BLAKE3 hash of its other bytes. All requests carry the archive token as their bearer token.

use std::{fmt, str::FromStr};

use blindcast_format::{ClusterId, PublicKey, Signable, Signature, Signed, SigningKey};
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::WallTime;

/// Answered with the next file, with 204 if there is none for a few seconds, with 409 if the
/// archive has entries that the cluster lacks, with 410 if it is retired, or with 428 to request
/// [`REPLAY_PATH`]. The number is the wire version.
pub const POLL_PATH: &str = "/archive/v5/poll";

/// The body is the archive's snapshot, followed by its later segments. If the 428 answer had the
/// position of a backup as its body, it is only the segments that continue that backup.
pub const REPLAY_PATH: &str = "/archive/v5/replay";

/// Makes a pending restore wait for the sender, whose store's listing has not caught up. Other
/// routers do not have this path.
pub const POSTPONEMENT_PATH: &str = "/archive/v5/postponement";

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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    pub proof: PositionProof,
}

/// What shows that a router has committed a [`LogPosition`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PositionProof {
    /// Before 0.3.0.
    Absent,
    /// In 0.3.0: a MAC of the other fields under the cluster secret.
    Mac([u8; 16]),
    /// `head_time` is that of `last_command`. A file name has no space for the signer's key.
    Signature { head_time: WallTime, signature: Signature },
}

impl PositionProof {
    pub fn get_head_time(&self) -> WallTime {
        match *self {
            Self::Signature { head_time, .. } => head_time,
            Self::Absent | Self::Mac(_) => WallTime::default(),
        }
    }
}

/// A position without its proof, and its head's time.
#[derive(Serialize)]
struct PositionClaim(LogPosition, WallTime);

impl Signable for PositionClaim {
    const DOMAIN: &'static str = "blindcast v4 log position";
}

/// Identifies a command, and with it every earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandPosition {
    pub term_id: u64,
    pub index: u64,
}

/// The encoding of the absent `term_id`, `last_command` and `proof`, which file names omit.
const NO_TERM_SUFFIX: &str = "000000";

/// Starts the base64 form of a signed position, whose hexadecimal form would exceed a file name.
const SIGNED_PREFIX: &str = "v4";

impl LogPosition {
    /// Returns the form in file names. Without a signature it is that of the release that wrote it.
    pub fn to_text(&self) -> String {
        let bytes = postcard::to_vec(self).expect("positions have an encoding");
        let mut text = hex::encode(&bytes);
        match (self.term_id, self.last_command, self.proof) {
            (.., PositionProof::Signature { .. }) => {
                text = format!("{SIGNED_PREFIX}{}", BASE64URL_NOPAD.encode(&bytes));
            }
            (None, None, PositionProof::Absent) => text.truncate(text.len() - NO_TERM_SUFFIX.len()),
            _ => {}
        }
        text
    }

    fn from_text(text: &str) -> Option<Self> {
        match text.strip_prefix(SIGNED_PREFIX) {
            Some(text) => postcard::from_bytes(&BASE64URL_NOPAD.decode(text.as_bytes()).ok()?).ok(),
            None => decode_text(text).or_else(|| decode_text(&format!("{text}{NO_TERM_SUFFIX}"))),
        }
    }

    pub fn without_proof(self) -> Self {
        Self { proof: PositionProof::Absent, ..self }
    }

    pub fn with_signature(self, key: &SigningKey, head_time: WallTime) -> Self {
        let signature = key.sign(PositionClaim(self.without_proof(), head_time)).get_signature();
        Self { proof: PositionProof::Signature { head_time, signature }, ..self }
    }

    pub fn is_signed_by(&self, signer: PublicKey) -> bool {
        let PositionProof::Signature { head_time, signature } = self.proof else { return false };
        let claim = PositionClaim(self.without_proof(), head_time);
        Signed::from_parts(claim, signer, signature).verify().is_ok()
    }

    /// Returns the position of the last entry, with the history as its term.
    pub fn get_end(&self) -> CommandPosition {
        CommandPosition { term_id: self.history, index: self.index }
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

    #[test]
    fn label_with_a_mac_keeps_its_text() {
        let text = format!("{}0203010401050105060{}.log", "01".repeat(16), "1".repeat(33));
        let label: FileLabel = text.parse().unwrap();
        assert_eq!(label.position.proof, PositionProof::Mac([0x11; 16]));
        assert_eq!(label.to_string(), text);
    }

    #[test]
    fn signed_label_fits_a_file_name_and_covers_every_field() {
        let [key, other_key] = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let position = LogPosition {
            cluster: ClusterId([1; 16]),
            history: u64::MAX,
            index: u64::MAX,
            entry_hash: Some(u64::MAX),
            term_id: Some(u64::MAX),
            last_command: Some(CommandPosition { term_id: u64::MAX, index: u64::MAX }),
            proof: PositionProof::Absent,
        };
        let position = position.with_signature(&key, WallTime(u64::MAX));
        let label = FileLabel { is_snapshot: true, position };
        assert!(format!("catalog-000000000000-{label}#1").len() <= 255);
        assert_eq!(label.to_string().parse::<FileLabel>().unwrap(), label);

        assert!(position.is_signed_by(key.get_public_key()));
        assert!(!position.is_signed_by(other_key.get_public_key()));
        let PositionProof::Signature { signature, .. } = position.proof else { unreachable!() };
        let proof = PositionProof::Signature { head_time: WallTime(1), signature };
        for changed in [LogPosition { proof, ..position }, LogPosition { index: 1, ..position }] {
            assert!(!changed.is_signed_by(key.get_public_key()));
        }
    }
}
