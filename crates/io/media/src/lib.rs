//! Packages a film with ffmpeg, and exports segments as ordinary files.
//!
//! A source is decoded from start to end first. A stream that this proves safe for browsers is
//! copied, every other one is encoded, and each resulting track is compared with the source.

mod audio;
mod audio_edits;
mod decode;
mod error;
mod export;
mod ffmpeg;
mod input;
mod inventory;
mod join;
mod mp4_text;
mod mpegts;
mod options;
mod package;
mod picture;
mod pool;
mod probe;
mod progress;
mod renditions;
mod scan;
mod source;
mod spool;
mod subrip;
mod subtitles;
mod truncation;
mod video;
mod work;

pub use error::MediaError;
pub use export::{Container, Export, ExportChapter, ExportRequest, ExportSubtitle};
pub use mpegts::{MpegTsConverter, add_mpegts_timestamp_map};
pub use options::{PackageOptions, Rendition, SubtitleEncoding, TrackFile, parse_encoding};
pub use package::{PackagedFilm, check_film, check_subtitles, package_film, package_tracks};
pub use progress::PackagingProgress;
pub use subtitles::{read_file_cues, read_stream_cues, read_subtitle_text};
pub use work::WorkDirectory;
