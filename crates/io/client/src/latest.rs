//! A title's latest revision, which the next one keeps except for what a command names.

use anyhow::{Context, bail};
use blindcast_authoring::{
    outcome::NOT_SAVED,
    revision::{MAX_ATTEMPT_COUNT, open_latest},
    summary::extract_summary,
};
use blindcast_client_core::owner::{
    BaseRevision, SHORT_TIMEOUT, STALL_TIMEOUT, SavedUpload, UploadError,
};
use blindcast_format::TitleId;
use blindcast_protocol::owner::{Request, RequestError};
use blindcast_title::Metadata;

use crate::{ClientConfig, request::execute_request_with_timeout, request_session::Timeouts};

#[derive(Clone, Default, clap::Args)]
pub(crate) struct TrackRemovals {
    /// Remove a track, such as subtitle:fr, audio:2 or video:480p
    #[arg(long = "remove-track", value_name = "NAME")]
    pub(crate) names: Vec<String>,
}

/// Calls `save` with the latest revision of `title` and its metadata, again if that is outdated.
pub(crate) fn save_on_latest(
    config: &ClientConfig,
    title: TitleId,
    mut save: impl FnMut(BaseRevision, Option<Metadata>) -> anyhow::Result<SavedUpload>,
) -> anyhow::Result<SavedUpload> {
    for attempt in 0..MAX_ATTEMPT_COUNT {
        let (base, metadata) = fetch_latest(config, title).context(NOT_SAVED)?;
        if attempt > 0 && base.root.is_none() {
            return Err(UploadError::TitleDeleted).context(NOT_SAVED);
        }
        match save(base, metadata) {
            Err(error) if matches!(error.downcast_ref(), Some(UploadError::BaseChanged)) => {}
            result => return result,
        }
    }
    bail!("{NOT_SAVED}: title {title} changed {MAX_ATTEMPT_COUNT} times during it")
}

fn fetch_latest(
    config: &ClientConfig,
    title: TitleId,
) -> anyhow::Result<(BaseRevision, Option<Metadata>)> {
    let timeouts = Timeouts { unanswered: SHORT_TIMEOUT, answered: STALL_TIMEOUT };
    let response = execute_request_with_timeout(config, Request::GetTitle { title }, timeouts);
    match response.and_then(|response| extract_summary(response, title)) {
        Err(error) if error.downcast_ref() == Some(&RequestError::TitleNotFound(title)) => {
            Ok(Default::default())
        }
        summary => {
            let state = config.state.open_title(title)?.value;
            let (base, metadata) = open_latest(config.get_owner()?, &summary?, &state)?;
            Ok((base, Some(metadata)))
        }
    }
}
