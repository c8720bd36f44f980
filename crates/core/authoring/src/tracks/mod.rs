//! Which track of a title each audio or subtitle stream of a video file becomes.
//!
//! A track never changes its name, because removals, labels, links and rentals refer to it. A stream
//! gets a saved track only on unambiguous evidence. The revision stores the result, so neither a
//! repair nor a later upload of the same file matches again. See `journal/track-identity.md`.

mod mapping;
mod matcher;
mod names;
mod saved;
#[cfg(test)]
mod tests;

pub use mapping::{MappedFilm, TrackMapping};
pub(crate) use mapping::{find_packaged_name, is_remapped};
pub use matcher::StreamAssignment;
pub(crate) use matcher::{ContentMatch, MatchRequest, match_streams};
pub(crate) use names::{get_audio_names, is_embedded, move_default_audio};
pub use names::{rename_added_tracks, resolve_file_name};
pub(crate) use saved::SavedTracks;
