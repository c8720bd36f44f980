//! Data formats that need no decryption key. Routers, tabs and clients all depend on this crate.

mod chunk_tree;
mod code;
mod description;
mod field;
mod header;
mod ids;
mod key_pair;
mod leaf;
mod manifest;
mod member_key;
mod merkle;
mod pack;
mod parity;
mod payload;
mod plan;
mod proof_run;
mod reconstruction;
mod revision;
mod sequence;
mod signature_cache;
mod signing;
mod slice;
mod stripe;
mod ticket;

pub use chunk_tree::{ChunkTree, PartMismatch, VerifiedPart, VerifiedTree};
pub use code::ParityCode;
pub use description::{Epoch, Fingerprint, RevisionDescription, TrackHeader};
pub use header::{
    HeaderError, MAX_HEADER_LENGTH, MAX_LEAF_COUNT, MAX_TRACK_COUNT, ProofError, RevisionHeader,
    SignedHeader, VerifiedHeader,
};
pub use ids::{
    ChunkId, ClusterId, MerkleRoot, PackId, PackRef, PackSerial, ParseIdError, PeerId, RentalId,
    SegmentIndex, TitleId, TrackIndex,
};
pub use leaf::{ChunkIdMismatch, Leaf, MAX_CHUNK_LENGTH, Segment, VerifiedChunk, VerifiedLeaf};
pub use manifest::{Manifest, ManifestError};
pub use member_key::MemberKeyError;
pub use merkle::Proof;
pub use pack::{
    EncodedPack, MAX_PACK_LENGTH, PackBuilder, PackEntry, PackError, decode_pack_header,
    encode_pack, encode_pack_header, get_pack_header_length, verify_pack,
};
pub use parity::ParityEncoder;
pub use payload::{Payload, VirtualPayload};
pub use plan::{ChunkShape, MAX_TARGET_PACK_LENGTH, PackPlan, PlannedChunk, plan_packs};
pub use reconstruction::{
    DecodedPart, Reconstruction, ReconstructionError, ShardBuilder, assemble_pack,
};
pub use revision::{ChunkLocation, LocatedChunk, Revision, RevisionError};
pub use sequence::deserialize_until_invalid;
pub use signature_cache::enable_signature_cache;
pub use signing::{PublicKey, Signable, Signature, SignatureError, Signed, SigningKey};
pub use slice::{
    BLOCK_LENGTH, BlockRange, PackTree, PackTreeBuilder, Slice, SliceError, VerifiedSlice,
};
pub use stripe::{Stripe, StripeGeometry, StripePlan, get_parity_pack_length, limit_pack_length};
pub use ticket::{
    Delegation, MAX_TICKET_RANGE_COUNT, MAX_TICKET_RENTAL_COUNT, SegmentRange, Ticket,
    TicketClaims, TicketError, TicketId, VerifiedTicket,
};
