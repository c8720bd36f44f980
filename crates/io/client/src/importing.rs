//! What `import` does with a title. It saves a revision only on top of one that it knows.

use std::path::Path;

use blindcast_authoring::{
    identity::InputKind,
    summary::{create_mismatch_error, read_metadata},
};
use blindcast_format::{MerkleRoot, TitleId};
use blindcast_media::PackageOptions;
use blindcast_protocol::owner::{Request, RequestError, Response, Status};

use crate::{
    ClientConfig, SubtitleDownloader,
    edit::{EditOptions, edit_title},
    input::InputFile,
    progress::ProgressDisplay,
    request::{execute_request, fetch_summary, fetch_title},
    upload::{UploadOptions, save_file},
};

/// Returns the ID of the title whose first file is the film at `path`.
pub fn identify_film(config: &ClientConfig, path: &Path) -> anyhow::Result<TitleId> {
    let input =
        InputFile::open(path, config.get_owner()?, InputKind::Film, &ProgressDisplay::new())?;
    input.check_version()?;
    Ok(input.content.digest.to_title_id())
}

/// Returns the health of `title`, or `None` if it has no live revision.
pub fn find_status(config: &ClientConfig, title: TitleId) -> anyhow::Result<Option<Status>> {
    match fetch_summary(config, title) {
        Err(error) if error.downcast_ref() == Some(&RequestError::TitleNotFound(title)) => Ok(None),
        Err(error) => Err(error),
        Ok(_) => match execute_request(config, Request::GetStatus { title: Some(title) })? {
            Response::Status(status) => Ok(Some(status)),
            _ => Err(create_mismatch_error()),
        },
    }
}

/// Returns whether the catalog records the deletion of `title`, which has no live revision. A catalog
/// that was restored from before the title's upload does not.
pub fn has_deletion_record(config: &ClientConfig, title: TitleId) -> anyhow::Result<bool> {
    match execute_request(config, Request::PrepareUpload { title })? {
        Response::UploadContext(context) => Ok(context.parent.is_some()),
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

/// Saves `file` again if the title's latest revision has read a stream of it in another encoding than
/// `package` names, and `is_changed` accepts that stream's language. Returns the new root.
pub fn correct_encodings(
    config: &ClientConfig,
    file: &Path,
    package: &PackageOptions,
    title: ExpectedTitle,
    is_changed: impl Fn(&str) -> bool,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<Option<MerkleRoot>> {
    let origin = read_metadata(&fetch_title(config, title.id)?)?.origin.unwrap_or_default();
    let named = package.list_subtitle_encodings();
    let is_outdated = |(language, name): (&String, &String)| {
        is_changed(language) && named.get(language).is_some_and(|other| other != name)
    };
    if !origin.subtitle_encodings.iter().any(is_outdated) {
        return Ok(None);
    }
    let package = PackageOptions { subtitles: Vec::new(), ..package.clone() };
    Ok(Some(save_or_repair_film(config, file, package, title, download_subtitles)?.0))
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
