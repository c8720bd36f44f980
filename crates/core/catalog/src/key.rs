//! The keys of tables, and their encoding.

use blindcast_format::{MerkleRoot, PackId, PackSerial, PublicKey, TitleId};
use blindcast_protocol::RouterId;

use crate::{CatalogNode, LeaseId};

/// A key with a fixed-length encoding whose byte order equals the key's order.
pub trait TableKey: Copy + Ord {
    const MIN: Self;

    fn encode(&self, output: &mut Vec<u8>);
    /// Consumes the key's bytes from `input`. Returns `None` if `input` is too short.
    fn decode(input: &mut &[u8]) -> Option<Self>;
}

impl TableKey for () {
    const MIN: Self = ();

    fn encode(&self, _: &mut Vec<u8>) {}

    fn decode(_: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}

impl<const LENGTH: usize> TableKey for [u8; LENGTH] {
    const MIN: Self = [0; LENGTH];

    fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        input.split_off(..LENGTH)?.try_into().ok()
    }
}

impl<A: TableKey, B: TableKey> TableKey for (A, B) {
    const MIN: Self = (A::MIN, B::MIN);

    fn encode(&self, output: &mut Vec<u8>) {
        self.0.encode(output);
        self.1.encode(output);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Some((A::decode(input)?, B::decode(input)?))
    }
}

impl TableKey for CatalogNode {
    const MIN: Self = Self::Router(RouterId::MIN);

    fn encode(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Router(id) => ([0], (id, [0; 30])).encode(output),
            Self::Archive(key) => ([1], key).encode(output),
        }
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        match <[u8; 1]>::decode(input)? {
            [0] => <(RouterId, [u8; 30])>::decode(input).map(|(id, _)| Self::Router(id)),
            [_] => TableKey::decode(input).map(Self::Archive),
        }
    }
}

macro_rules! implement_integer_keys {
    ($($integer:ty),*) => {$(
        impl TableKey for $integer {
            const MIN: Self = 0;

            fn encode(&self, output: &mut Vec<u8>) {
                self.to_be_bytes().encode(output);
            }

            fn decode(input: &mut &[u8]) -> Option<Self> {
                TableKey::decode(input).map(Self::from_be_bytes)
            }
        }
    )*};
}

macro_rules! implement_newtype_keys {
    ($($newtype:ty),*) => {$(
        impl TableKey for $newtype {
            const MIN: Self = Self(TableKey::MIN);

            fn encode(&self, output: &mut Vec<u8>) {
                self.0.encode(output);
            }

            fn decode(input: &mut &[u8]) -> Option<Self> {
                TableKey::decode(input).map(Self)
            }
        }
    )*};
}

implement_integer_keys!(u16, u64, u128);
implement_newtype_keys!(LeaseId, MerkleRoot, PackId, PackSerial, PublicKey, RouterId, TitleId);
