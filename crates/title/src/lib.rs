//! A title as a viewer sees it. Sans-IO, and shared by the command line and the browser player.

mod metadata;

pub use metadata::{
    Chapter, METADATA_VERSION, Metadata, MetadataError, Timeline, Track, TrackKind,
};
