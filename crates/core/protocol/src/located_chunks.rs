//! The encoding of a list of located chunks, which names a pack only where it changes.

use blindcast_format::{Leaf, LocatedChunk, PackRef, Proof};
use serde::{Deserialize, Deserializer, Serializer, de::Error};

pub(crate) fn serialize<S: Serializer>(
    chunks: &[LocatedChunk],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(chunks.iter().enumerate().map(|(index, chunk)| {
        let is_new = chunks[..index].last().is_none_or(|previous| previous.pack != chunk.pack);
        (&chunk.leaf, &chunk.proof, is_new.then_some(&chunk.pack), chunk.offset)
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<LocatedChunk>, D::Error> {
    let entries = Vec::<(Leaf, Proof, Option<PackRef>, u32)>::deserialize(deserializer)?;
    let mut current_pack = None;
    let create_chunk = |(leaf, proof, pack, offset): (Leaf, Proof, Option<PackRef>, u32)| {
        current_pack = pack.or(current_pack);
        let pack = current_pack.ok_or_else(|| D::Error::custom("the first chunk names no pack"))?;
        Ok(LocatedChunk { leaf, proof, pack, offset })
    };
    entries.into_iter().map(create_chunk).collect()
}

#[cfg(test)]
mod tests {
    use blindcast_format::{ChunkId, PackId, PackSerial, Segment, SegmentIndex, TrackIndex};
    use serde::Serialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Chunks(#[serde(with = "super")] Vec<LocatedChunk>);

    #[test]
    fn repeated_pack_is_encoded_once() {
        let create_chunk = |serial: u8| {
            let segment =
                Segment { start_ms: 0, duration_ms: 1, length: 1, chunk_id: ChunkId([0; 32]) };
            let pack =
                PackRef { serial: PackSerial(serial.into()), id: PackId([serial; 32]), length: 1 };
            let leaf = segment.to_leaf(TrackIndex(0), SegmentIndex(0));
            LocatedChunk { leaf, proof: Proof::default(), pack, offset: 0 }
        };
        let expected = Chunks([201, 201, 202, 202, 201].map(create_chunk).into());
        let bytes = postcard::to_vec(&expected).unwrap();
        assert_eq!(bytes.windows(32).filter(|id| *id == [201; 32]).count(), 2);
        assert_eq!(postcard::from_bytes::<Chunks>(&bytes).unwrap(), expected);
    }
}
