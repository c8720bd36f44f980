//! A seek with a layout reads only the head and the tail of its video chunk.

use std::time::Duration;

use blindcast_client_core::reader::{ReadMode, ReadOptions, ReadReport, ReaderEvent};
use blindcast_format::VerifiedPart;
use blindcast_protocol::{Message, locate::LocateMessage, seek_layout::SeekLayout};
use blindcast_sim::AccessLink;

use crate::fixture::{Cluster, TARGET};

const LAYOUT: SeekLayout = SeekLayout {
    chunk_index: 0,
    head_end: 30_000,
    tail_start: 50_000,
    urgent_ends: [20_000, 52_000],
};

/// Returns the released parts of the video, after checking their bytes against a whole read.
fn run_seek(is_tree_delivered: bool) -> (Vec<VerifiedPart>, ReadReport) {
    let mut cluster = Cluster::start();
    let reader = cluster.start_reader(AccessLink::new(40.0, 50.0), false);
    cluster.world.intercept_received(reader.host, move |_, message| {
        is_tree_delivered || !matches!(message, Message::Locate(LocateMessage::ChunkTree(_)))
    });
    let root = cluster.title.link.get_root();
    let [mut seek_events, mut download_events] = [ReadMode::Seek, ReadMode::Download].map(|mode| {
        let options = ReadOptions { layout: Some(LAYOUT), ..ReadOptions::new(mode) };
        cluster
            .world
            .call(reader, |reader, now| reader.read_with_options(now, root, &TARGET, options));
        cluster.world.run_for(Duration::from_secs(2));
        Vec::from_iter(cluster.world.take_events(reader).into_iter().map(|(_, event)| event))
    });
    let (
        Some(ReaderEvent::ReadCompleted { report, .. }),
        Some(ReaderEvent::ReadCompleted { chunks, .. }),
    ) = (seek_events.pop(), download_events.pop())
    else {
        panic!("a read did not complete within 2 s");
    };
    let mut parts = Vec::new();
    for event in seek_events {
        if let ReaderEvent::ReadProgressed { index: 0, part, .. } = event {
            let (offset, payload) = (part.get_offset() as usize, part.get_payload());
            assert!(chunks[0].get_payload().slice(offset..offset + payload.len()) == *payload);
            parts.push(part);
        }
    }
    (parts, report)
}

fn count_bytes(parts: &[VerifiedPart]) -> usize {
    parts.iter().map(|part| part.get_payload().len()).sum()
}

#[test]
fn skipped_bytes_are_not_transferred() {
    let (parts, report) = run_seek(true);
    let length = parts[0].get_leaf().length;
    let [head, tail] = LAYOUT.get_byte_ranges(length);
    assert_eq!(count_bytes(&parts), head.len() + tail.len());
    assert!(report.direct_bytes + report.relayed_bytes < length.into(), "{report:?}");
}

#[test]
fn chunk_without_a_tree_is_read_whole() {
    let (parts, _) = run_seek(false);
    assert_eq!(count_bytes(&parts), parts[0].get_leaf().length as usize);
}
