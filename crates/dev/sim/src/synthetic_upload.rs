//! Uploads of generated titles, for tests that count packs.

use std::sync::Arc;

use blindcast_client_core::owner::{
    Source, SourceSegment, SourceTrack, UploadConfig, UploadEvent, Uploader,
};
use blindcast_format::{SegmentIndex, TrackIndex};

use crate::{AccessLink, NodeHandle, World};

/// Bytes. Each segment fills one pack.
const SEGMENT_LENGTH: u32 = 100_000;

/// Bytes that any pack of such an upload occupies at most.
pub const SYNTHETIC_PACK_LENGTH: u64 = 101_000;

impl World {
    /// Starts the upload of `pack_count` data packs. Its only event is `UploadEvent::Finished`.
    pub fn start_synthetic_upload(
        &mut self,
        access_link: AccessLink,
        config: UploadConfig,
        pack_count: u32,
    ) -> NodeHandle<Uploader> {
        self.spawn(
            access_link,
            move |now| Uploader::new(config.clone(), now),
            move |uploader, now, event| {
                match event {
                    UploadEvent::SourceRequired => {
                        uploader.set_source(now, create_source(pack_count))
                    }
                    UploadEvent::Job(job) => uploader.complete_job(now, job.run()),
                    UploadEvent::PackAcknowledged { .. } => {}
                    UploadEvent::Finished(_) => return Some(event),
                }
                None
            },
        )
    }
}

fn create_source(segment_count: u32) -> Source {
    let create_segment =
        |index| SourceSegment { start_ms: index * 2000, duration_ms: 2000, length: SEGMENT_LENGTH };
    let track = SourceTrack {
        name: "video".to_owned(),
        initialization: Vec::new(),
        range_lengths: vec![segment_count],
        segments: (0..segment_count).map(create_segment).collect(),
    };
    let read_segment = |_: TrackIndex, segment: SegmentIndex, buffer: &mut [u8]| {
        buffer.fill(segment.0 as u8);
        Ok(())
    };
    Source {
        metadata: Vec::new(),
        cut: Vec::new(),
        tracks: vec![track],
        reader: Arc::new(read_segment),
    }
}
