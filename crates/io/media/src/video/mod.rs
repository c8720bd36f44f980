//! A film's video tracks: a copy where that is safe, and encodings at one or more sizes.

mod codecs;
mod copy;
mod encoder;
mod hdr;
mod timing;

pub(crate) use copy::copy_video;
pub(crate) use encoder::VideoEncoder;
