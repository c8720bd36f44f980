//! The commands that need only a link: `seek`, `download` and `play`.

mod bulk;
mod download;
mod journal;
mod output;
mod play;
mod seek;
mod session;

pub(crate) use download::{DownloadOptions, run_download};
pub(crate) use play::{PlayOptions, run_play};
pub(crate) use seek::{SeekOptions, run_seek};
pub(crate) use session::download_subtitles;
