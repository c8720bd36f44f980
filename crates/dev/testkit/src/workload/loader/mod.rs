//! Decides what a viewer reads and when, and fills the buffer of its [`Playback`].

mod sequential;
mod stream;

use blindcast_client_core::reader::ReaderEvent;
use blindcast_protocol::Timestamp;

use self::{sequential::SequentialLoader, stream::StreamLoader};
use super::{SavedTitle, playback::Playback, reads::RecordingSource};
use crate::plan::ViewerPlan;

/// The caller moves the playhead to `now` before each call.
pub(super) trait Loader: Send {
    /// Begins a seek, which replaces the previous playback.
    fn start(&mut self, now: Timestamp, source: &mut RecordingSource<'_>, playback: &mut Playback);

    /// Ignores the events of other reads.
    fn handle_event(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &mut Playback,
        event: &ReaderEvent,
    );

    /// Does the work that is due at [`Self::poll_timeout`].
    fn handle_timeout(
        &mut self,
        now: Timestamp,
        source: &mut RecordingSource<'_>,
        playback: &mut Playback,
    );

    fn poll_timeout(&self, playback: &Playback) -> Option<Timestamp>;

    /// Returns when the viewer has nothing more to read, once that is known.
    fn get_end_time(&self, playback: &Playback) -> Option<Timestamp>;

    fn stop(&mut self, source: &mut RecordingSource<'_>);
}

/// A viewer with a buffer or a choice of renditions runs the browser player's stream.
pub(super) fn create_loader(plan: &ViewerPlan, title: &SavedTitle) -> Box<dyn Loader> {
    if plan.buffer_duration.is_some() || title.content.iter_video_tracks().count() > 1 {
        Box::new(StreamLoader::new(title, plan.buffer_duration))
    } else {
        Box::new(SequentialLoader::new(title))
    }
}
