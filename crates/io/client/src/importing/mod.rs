//! What `import` does with a title. It saves a revision only on top of one that it knows.

mod encodings;

use std::path::Path;

use anyhow::Context;
use blindcast_authoring::{
    identity::InputKind,
    summary::{create_mismatch_error, read_saved_metadata},
    tracks::resolve_file_name,
};
use blindcast_format::{MerkleRoot, TitleId};
use blindcast_media::PackageOptions;
use blindcast_packaging::subtitles::parse_segment;
use blindcast_protocol::owner::{Request, RequestError, Response, Status, UploadContext};

pub use self::encodings::{EncodingCheck, MisreadSubtitles};
use crate::{
    ClientConfig, SubtitleDownloader,
    edit::{EditOptions, edit_title},
    input::InputFile,
    progress::ProgressDisplay,
    request::{execute_request, fetch_summary},
    upload::{UploadOptions, download_subtitle_track, save_file},
};

/// Returns the ID of the title whose first file is the film at `path`.
pub fn identify_film(config: &ClientConfig, path: &Path) -> anyhow::Result<TitleId> {
    let input =
        InputFile::open(path, config.get_owner()?, InputKind::Film, &ProgressDisplay::new())?;
    input.check_version()?;
    Ok(input.content.digest.to_title_id())
}

/// Returns the health and the roots of `title`, or `None` if it has no live revision.
pub fn find_status(
    config: &ClientConfig,
    title: TitleId,
) -> anyhow::Result<Option<(Status, Vec<MerkleRoot>)>> {
    match fetch_summary(config, title) {
        Err(error) if error.downcast_ref() == Some(&RequestError::TitleNotFound(title)) => Ok(None),
        Err(error) => Err(error),
        Ok(summary) => match execute_request(config, Request::GetStatus { title: Some(title) })? {
            Response::Status(status) => Ok(Some((status, summary.roots))),
            _ => Err(create_mismatch_error()),
        },
    }
}

/// Returns whether `title`, which has no live revision, is known to have been deleted. A catalog that
/// was restored from before its upload has no record of that, but this device may have deleted the
/// revision `published_root`.
pub fn has_deletion_record(
    config: &ClientConfig,
    title: TitleId,
    published_root: Option<MerkleRoot>,
) -> anyhow::Result<bool> {
    let state = config.state.open_title(title)?.value;
    Ok(published_root.is_some_and(|root| state.has_deleted(root))
        || fetch_upload_context(config, title)?.parent.is_some())
}

/// Returns whether the two revisions `roots` differ in the track of the subtitle file of `language`.
pub fn has_other_subtitles(
    config: &ClientConfig,
    title: TitleId,
    roots: [MerkleRoot; 2],
    language: &str,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<bool> {
    let revisions = fetch_upload_context(config, title)?.revisions;
    let [first, second] = roots.map(|root| {
        let saved = revisions.iter().find(|saved| saved.get_root() == root);
        let saved = saved.context("the title has been deleted")?;
        let metadata = read_saved_metadata(config.get_owner()?, saved.get_header())?;
        let name = resolve_file_name(&format!("subtitle:{language}"), &metadata.tracks, &[]);
        // An export with other keyframes copies the cues into other chunks.
        let fetch_cues = |_| {
            let document =
                download_subtitle_track(config, saved.get_header(), &name, download_subtitles)?;
            anyhow::Ok(parse_segment(document.as_bytes())?)
        };
        metadata.find_track(&name).map(fetch_cues).transpose()
    });
    Ok(first? != second?)
}

fn fetch_upload_context(config: &ClientConfig, title: TitleId) -> anyhow::Result<UploadContext> {
    match execute_request(config, Request::PrepareUpload { title })? {
        Response::UploadContext(context) => Ok(*context),
        _ => Err(create_mismatch_error()),
    }
}

/// The title of a file that has been hashed before.
#[derive(Clone, Copy)]
pub struct ExpectedTitle {
    pub id: TitleId,
    pub is_saved: bool,
    /// The only revision that a new one from this file may follow. Without it, none is added.
    pub base_root: Option<MerkleRoot>,
}

/// Saves `file` as a new title, or else confirms and repairs its title or adds the revision that
/// `expected_title` allows. Returns the root of the revision from `file`, and whether that was saved with `package`.
pub fn save_or_repair_film(
    config: &ClientConfig,
    file: &Path,
    package: PackageOptions,
    expected_title: ExpectedTitle,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<(MerkleRoot, bool)> {
    let options = UploadOptions::for_import(file, package, expected_title);
    let (saved, has_same_files) = save_file(config, options, download_subtitles)?;
    Ok((saved.revision.get_root(), has_same_files))
}

/// Applies the subtitle files of `package` to the revision `base_root`, and returns the result's root.
/// Fails if another revision has followed that one.
pub fn add_subtitles(
    config: &ClientConfig,
    title_id: TitleId,
    base_root: MerkleRoot,
    package: PackageOptions,
) -> anyhow::Result<MerkleRoot> {
    let mut report = edit_title(config, EditOptions::for_import(title_id, base_root, package))?;
    Ok(serde_json::from_value(report.json["merkle_root"].take())?)
}
