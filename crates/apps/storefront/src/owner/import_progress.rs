//! The progress file of `import`, which records what each row was when it was last imported.
//!
//! A row's identity is its film's title, which follows from the file's content. Paths and modification
//! times only spare the hashing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use blindcast_format::{MerkleRoot, TitleId};
use blindcast_process::files::{read_json, write_json};
use serde::{Deserialize, Serialize};

/// What `import` has applied to one title.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TitleRecord {
    /// The published cells by column, with the hash of the poster. `None` before the first publication.
    pub(super) cells: Option<BTreeMap<String, String>>,
    /// The hash of the text of each saved subtitle file, by language.
    pub(super) subtitles: BTreeMap<String, String>,
    /// By language code, the encodings that were named for the film's own subtitle streams.
    #[serde(default)]
    pub(super) stream_encodings: BTreeMap<String, String>,
    /// The last revision that `import` saved, or found to be that of the row's file.
    pub(super) saved_root: Option<MerkleRoot>,
    /// Whether `import` has yet to put that revision on sale.
    pub(super) is_release_pending: bool,
    /// By language, the title's revisions up to the edit in which `import` saved that file.
    #[serde(default)]
    pub(super) subtitle_roots: BTreeMap<String, Vec<MerkleRoot>>,
    /// By column, the storefront's `changed_ms` with which `import` last published it. That of `subtitles`
    /// is of the last release of a revision.
    #[serde(default)]
    pub(super) publication_times: BTreeMap<String, u64>,
    /// Whether the last import found the title deleted.
    #[serde(default)]
    pub(super) is_deleted: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct CatalogRecord {
    /// By the path, length and modification time of a video file.
    title_ids: BTreeMap<String, TitleId>,
    titles: BTreeMap<TitleId, TitleRecord>,
}

#[derive(Default, Serialize, Deserialize)]
struct ProgressFile {
    /// By the owner's and the storefront's keys.
    #[serde(default)]
    catalogs: BTreeMap<String, CatalogRecord>,
    /// All that release 0.4.0 recorded: the title of each step, by its kind and the hash of its inputs.
    #[serde(flatten)]
    steps: BTreeMap<String, TitleId>,
}

pub(super) struct Progress {
    path: PathBuf,
    identity: String,
    file: ProgressFile,
}

/// Which steps that release 0.4.0 recorded for a title have the row's present inputs.
pub(super) struct StepMatch {
    pub(super) has_same_files: bool,
    pub(super) has_same_cells: bool,
}

/// Returns a text that changes with the file `path`, without reading it. `name` stands for the path.
fn describe_file(name: &Path, path: &Path) -> io::Result<String> {
    let metadata = fs::metadata(path)?;
    Ok(format!("{name:?} {} {:?}", metadata.len(), metadata.modified()?))
}

impl Progress {
    /// Reads the records of the catalog file at `catalog_path`.
    pub(super) fn open(catalog_path: &Path) -> anyhow::Result<Self> {
        let path = catalog_path.with_added_extension("progress");
        let file = path.exists().then(|| read_json(&path)).transpose().with_context(|| {
            format!("cannot use {path:?}; if you delete it, every row is published again")
        })?;
        Ok(Self { path, identity: String::new(), file: file.unwrap_or_default() })
    }

    /// Selects the records of one owner and storefront. Fails unless the file can be written.
    pub(super) fn select_identity(&mut self, identity: String) -> anyhow::Result<()> {
        self.identity = identity;
        self.save_file()
    }

    /// Returns the key of the video at `path`, which a move of the catalog's directory keeps.
    fn describe_video(&self, path: &Path) -> io::Result<String> {
        let directory = self.path.parent().unwrap_or(&self.path);
        describe_file(path.strip_prefix(directory).unwrap_or(path), path)
    }

    /// Returns the title of the video at `path`, if the first identity's last run has read it.
    pub(super) fn find_checked_title(&self, path: &Path) -> Option<TitleId> {
        let catalog = self.file.catalogs.values().next()?;
        catalog.title_ids.get(&self.describe_video(path).ok()?).copied()
    }

    fn save_file(&self) -> anyhow::Result<()> {
        write_json(&self.path, &self.file)
    }

    fn get_catalog(&mut self) -> &mut CatalogRecord {
        self.file.catalogs.entry(self.identity.clone()).or_default()
    }

    /// Returns the title of each of `videos`, and forgets every other title, so that a row which
    /// returns to it is a new row. `identify_film` hashes a file that is new, moved or modified.
    pub(super) fn identify_videos<'a>(
        &mut self,
        videos: impl Iterator<Item = &'a PathBuf>,
        identify_film: impl Fn(&Path) -> anyhow::Result<TitleId>,
    ) -> anyhow::Result<BTreeMap<&'a PathBuf, TitleId>> {
        let (mut title_ids, mut keys) = (BTreeMap::new(), BTreeSet::new());
        for path in videos {
            let key = self.describe_video(path)?;
            if !self.get_catalog().title_ids.contains_key(&key) {
                let title_id = identify_film(path)?;
                self.get_catalog().title_ids.insert(key.clone(), title_id);
                self.save_file()?;
            }
            title_ids.insert(path, self.get_catalog().title_ids[&key]);
            keys.insert(key);
        }
        let used_ids = BTreeSet::from_iter(title_ids.values());
        self.get_catalog().title_ids.retain(|key, _| keys.contains(key));
        self.get_catalog().titles.retain(|title_id, _| used_ids.contains(title_id));
        self.file.steps.retain(|_, title_id| used_ids.contains(title_id));
        self.save_file().map(|()| title_ids)
    }

    pub(super) fn find_record(&mut self, title_id: TitleId) -> Option<TitleRecord> {
        self.get_catalog().titles.get(&title_id).cloned()
    }

    pub(super) fn save_record(
        &mut self,
        title_id: TitleId,
        record: &TitleRecord,
    ) -> anyhow::Result<()> {
        self.get_catalog().titles.insert(title_id, record.clone());
        self.save_file()
    }

    /// Returns the revisions with subtitle files that release 0.4.0 has saved for `title_id`.
    pub(super) fn list_earlier_roots(&self, title_id: TitleId) -> Vec<MerkleRoot> {
        let steps = self.file.steps.iter().filter(|(_, id)| **id == title_id);
        steps.filter_map(|(key, _)| key.strip_prefix("revision ")?.parse().ok()).collect()
    }

    /// Returns `None` unless release 0.4.0 has published `title_id`. Its inputs were each file, after
    /// its language if it has subtitles, and then a description of the cells and the poster.
    pub(super) fn match_steps(
        &self,
        title_id: TitleId,
        files: &[(Option<&str>, &Path)],
        (description, poster): (&str, Option<&PathBuf>),
    ) -> anyhow::Result<Option<StepMatch>> {
        let mut steps = self.file.steps.iter();
        if !steps.any(|(key, id)| *id == title_id && key.starts_with("publish")) {
            return Ok(None);
        }
        let describe_path = |path: &Path| describe_file(&path.canonicalize()?, path);
        let has_step = |kind: &str, inputs: &str| {
            let hash = blake3::hash(format!("{}{inputs}", self.identity).as_bytes());
            self.file.steps.contains_key(&format!("{kind} {hash}"))
        };
        let mut inputs = String::new();
        for (language, path) in files {
            inputs.extend(language.map(|language| format!(" {language}")));
            inputs += &format!(" {}", describe_path(path)?);
        }
        let has_same_files = has_step("upload", &inputs);
        let poster = poster.map(|path| describe_path(path)).transpose()?;
        let has_same_cells = has_step("publish", &format!("{inputs} {description} {poster:?}"));
        Ok(Some(StepMatch { has_same_files, has_same_cells }))
    }
}
