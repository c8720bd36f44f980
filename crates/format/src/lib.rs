//! Data formats that need no decryption key. Routers, tabs and clients all depend on this crate.

mod ids;
mod payload;
mod signing;
mod slice;

pub use ids::{
    ChunkId, ClusterId, MerkleRoot, PackId, PackRef, PackSerial, ParseIdError, PeerId,
    SegmentIndex, TitleId, TrackIndex,
};
pub use payload::Payload;
pub use signing::{PublicKey, Signable, SignatureError, Signed, SigningKey};
pub use slice::{BLOCK_LENGTH, BlockRange, PackTree, Slice, SliceError, VerifiedSlice};
