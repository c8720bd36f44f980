//! Packages generated sources and examines the results with ffmpeg.

mod audio;
mod downloads;
mod environment;
mod failures;
mod notes;
mod picture;
mod resumption;
mod streams;
mod subtitles;
mod support;
mod timing;
mod uhd;
mod versions;
