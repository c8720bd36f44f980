//! Which subtitles of a title were read in another encoding than its row now names.
//!
//! From `INVENTORY_VERSION` on, a revision records the encodings of its streams, and `import` the text
//! of its files. For an earlier one, only the saved text shows them.

use std::{collections::BTreeSet, path::Path};

use anyhow::Context;
use blindcast_authoring::{summary::read_saved_metadata, tracks::resolve_file_name};
use blindcast_format::{MerkleRoot, TitleId, VerifiedHeader};
use blindcast_media::{PackageOptions, read_file_cues, read_stream_cues};
use blindcast_packaging::{
    INVENTORY_VERSION,
    language::convert_to_bcp47,
    subtitles::{Cue, parse_segment},
};
use blindcast_title::Metadata;

use super::fetch_upload_context;
use crate::{ClientConfig, SubtitleDownloader, upload::download_subtitle_track};

pub struct EncodingCheck<'a> {
    pub config: &'a ClientConfig,
    pub download_subtitles: SubtitleDownloader,
    pub title_id: TitleId,
    pub file: &'a Path,
    pub package: &'a PackageOptions,
    /// The language codes whose named encoding has not been applied.
    pub languages: BTreeSet<&'a str>,
    /// The revision that is on sale.
    pub base_root: MerkleRoot,
    /// The revisions that release 0.4.0 recorded as its own. It did not record a title's first.
    pub imported_roots: Vec<MerkleRoot>,
}

#[derive(Default)]
pub struct MisreadSubtitles {
    pub has_stream: bool,
    pub file_languages: Vec<String>,
}

struct SavedRevision<'a> {
    header: &'a VerifiedHeader,
    metadata: Metadata,
}

fn collect_texts(cues: Vec<Cue>) -> BTreeSet<String> {
    cues.into_iter().map(|cue| cue.text).collect()
}

impl EncodingCheck<'_> {
    pub fn find_misread_subtitles(&self) -> anyhow::Result<MisreadSubtitles> {
        let revisions = fetch_upload_context(self.config, self.title_id)?.revisions;
        let open_revision = |roots: &[MerkleRoot]| {
            let saved = revisions.iter().rfind(|saved| roots.contains(&saved.get_root()));
            let header =
                saved.or(revisions.first()).context("the title has been deleted")?.get_header();
            let metadata = read_saved_metadata(self.config.get_owner()?, header)?;
            anyhow::Ok(SavedRevision { header, metadata })
        };
        let (imported, base) =
            (open_revision(&self.imported_roots)?, open_revision(&[self.base_root])?);
        let mut misread = MisreadSubtitles {
            has_stream: self.has_misread_stream(&imported, &base)?,
            ..Default::default()
        };
        if imported.metadata.packaging_version >= INVENTORY_VERSION {
            return Ok(misread);
        }
        for file in
            self.package.subtitles.iter().filter(|file| self.languages.contains(&*file.language))
        {
            let name = format!("subtitle:{}", file.language);
            let name = resolve_file_name(&name, &imported.metadata.tracks, &[]);
            let expected = collect_texts(read_file_cues(file, self.package)?);
            if self.is_misread(&imported, &base, &name, &expected)? {
                misread.file_languages.push(file.language.clone());
            }
        }
        Ok(misread)
    }

    fn has_misread_stream(
        &self,
        imported: &SavedRevision,
        base: &SavedRevision,
    ) -> anyhow::Result<bool> {
        if base.metadata.packaging_version >= INVENTORY_VERSION {
            let named = self.package.list_subtitle_encodings();
            let mut recorded =
                base.metadata.origin.iter().flat_map(|origin| &origin.subtitle_encodings);
            return Ok(recorded.any(|(language, name)| {
                self.languages.contains(&**language) && named.get(language) != Some(name)
            }));
        }
        let Some(origin) = &imported.metadata.origin else { return Ok(false) };
        let has_language = |language: &&str| {
            let tag = (*language != "und").then(|| convert_to_bcp47(language));
            imported.metadata.tracks.iter().filter(move |track| track.language == tag)
        };
        let mut names = BTreeSet::from_iter(
            self.languages.iter().flat_map(has_language).map(|track| &track.name),
        );
        names.retain(|name| {
            origin.subtitle_streams.contains(*name) && !origin.overridden_tracks.contains(*name)
        });
        if names.is_empty() {
            return Ok(false);
        }
        let expected = collect_texts(read_stream_cues(self.file, self.package)?);
        names.into_iter().try_fold(false, |is_found, name| {
            Ok(self.is_misread(imported, base, name, &expected)? || is_found)
        })
    }

    /// Returns whether the track `name` has a cue that is not `expected`, and has not been edited since.
    fn is_misread(
        &self,
        imported: &SavedRevision,
        base: &SavedRevision,
        name: &str,
        expected: &BTreeSet<String>,
    ) -> anyhow::Result<bool> {
        if [imported, base].iter().any(|saved| saved.metadata.find_track(name).is_none()) {
            return Ok(false);
        }
        let fetch_texts = |saved: &SavedRevision| {
            let document =
                download_subtitle_track(self.config, saved.header, name, self.download_subtitles)
                    .with_context(|| format!("cannot read {name} to check its encoding"))?;
            anyhow::Ok(collect_texts(parse_segment(document.as_bytes())?))
        };
        let current = fetch_texts(base)?;
        if current.is_subset(expected) {
            return Ok(false);
        }
        let is_edited = current != fetch_texts(imported)?;
        if is_edited {
            eprintln!("{name}: keeps its text, which has been edited since its import");
        }
        Ok(!is_edited)
    }
}
