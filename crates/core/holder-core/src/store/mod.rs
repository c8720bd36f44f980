//! Formats and checks that the disk, browser and archive stores share.
//!
//! A store is a flat set of files: [`IDENTITY_NAME`], [`CLUSTER_NAME`] and one record per pack.
//! A volunteer adds [`USAGE_NAME`] and [`PROOFS_NAME`].
//! Each file starts with its type and [`STORE_VERSION`], and is self-verifying, so
//! an interrupted write is detected without a journal.

mod metadata;
mod preamble;
mod record;

pub use metadata::{
    CLUSTER_NAME, IDENTITY_NAME, PROOFS_NAME, USAGE_NAME, decode_cluster, decode_identity,
    decode_proofs, decode_usage, encode_cluster, encode_identity, encode_proofs, encode_usage,
    is_from_other_release,
};
pub use preamble::{FormatError, STORE_VERSION};
pub use record::{
    RecordError, SlicePlan, create_partial_record, create_record_prefix, format_record_name,
    get_pack_range, get_record_length, parse_record_name, recompute_record_prefix, verify_record,
};
