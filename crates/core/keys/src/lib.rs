//! Everything that involves a decryption key. Routers, tabs and archive nodes never link this crate.

mod cipher;
mod grant;
mod link;
mod passphrase;
mod release;
mod root;
mod secret;
mod source;
mod tree;

pub use cipher::{CIPHERTEXT_OVERHEAD, DecryptError, KnownPlaintext, PrefixDecryptor};
pub use grant::{Grant, GrantError, TrackSelection};
pub use link::{
    DEFAULT_LINK_BASE, DecodeError, DelegatedTitle, Link, LinkIssuer, decode_ticket, encode_ticket,
};
pub use passphrase::{PassphraseError, ProtectedSecret};
pub use release::ReleaseKey;
pub use root::{RecoveryCodeError, RootSecret};
pub use source::{SourceDigest, SourceHasher};
pub use tree::{ChunkKey, InitializationKey, MetadataKey, RangeKey, TitleKey, TrackKey};
