//! The `import` command, which uploads and publishes each row of a catalog.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use blindcast_authoring::summary::read_metadata;
use blindcast_client::{
    ClientConfig, SubtitleDownloader, fetch_title,
    importing::{
        EncodingCheck, ExpectedTitle, add_subtitles, find_status, has_deletion_record,
        has_other_subtitles, identify_film, save_or_repair_film,
    },
};
use blindcast_format::{MerkleRoot, TitleId};
use blindcast_listing::{Action, OfferChange, Scope};
use blindcast_media::{PackageOptions, read_subtitle_text};
use blindcast_protocol::{health::TitleState, owner::Status};
use reqwest::Url;
use serde_json::{Value, json};

use super::{
    catalog_file::{CatalogOptions, CatalogRow, Cells, parse_changes, read_catalog},
    client::StorefrontClient,
    commands::{PublishOptions, Report, TitleOptions, URL_VARIABLE, list_items, publish_title},
    import_comparison::list_differing_columns,
    import_progress::{Progress, StepMatch, TitleRecord},
};
use crate::store::DATA_LOSS_REASON;

#[derive(clap::Args)]
pub struct ImportOptions {
    #[command(flatten)]
    catalog: CatalogOptions,
    /// Only check the rows
    #[arg(long)]
    check: bool,
    /// URL of the storefront [default: storefront_url in the client configuration]
    #[arg(long, value_name = "URL", env = URL_VARIABLE)]
    storefront: Option<Url>,
}

struct Importer {
    config: ClientConfig,
    client: StorefrontClient,
    download_subtitles: SubtitleDownloader,
    progress: Progress,
}

/// The film or the trailer of a row.
struct ImportedTitle<'a> {
    id: TitleId,
    file: &'a Path,
    package: &'a PackageOptions,
    /// Those of the listing, with the hash of the poster in place of its path.
    cells: Cells,
    poster: Option<&'a PathBuf>,
    /// The hash of each subtitle file's text, by language.
    subtitles: BTreeMap<String, String>,
    /// The named encodings, by language.
    encodings: BTreeMap<String, String>,
    /// See [`Progress::match_steps`].
    step_description: String,
}

impl<'a> ImportedTitle<'a> {
    fn from_film(id: TitleId, row: &'a CatalogRow) -> anyhow::Result<Self> {
        let CatalogRow { file, package, poster, .. } = row;
        let mut cells = row.cells.clone();
        cells.retain(|column, _| !["file", "subtitles", "trailer"].contains(column));
        if let Some(path) = poster {
            cells.insert("poster", blake3::hash(&fs::read(path)?).to_string());
        }
        let mut subtitles = BTreeMap::new();
        for file in &package.subtitles {
            let hash = blake3::hash(read_subtitle_text(file, package)?.as_bytes());
            subtitles.insert(file.language.clone(), hash.to_string());
        }
        let (poster, step_description) = (poster.as_ref(), format!("{:?}", row.cells));
        let encodings = package.list_subtitle_encodings();
        Ok(Self { id, file, package, cells, poster, subtitles, encodings, step_description })
    }

    fn create_recorded_cells(&self) -> BTreeMap<String, String> {
        self.cells.iter().map(|(column, text)| (column.to_string(), text.clone())).collect()
    }

    /// Returns the cells that differ from `record`. A price means nothing without its currency.
    fn list_changed_cells(&self, record: &TitleRecord) -> Cells {
        let is_changed = |column: &str| {
            let recorded = record.cells.as_ref().and_then(|cells| cells.get(column));
            self.cells.get(column).is_some_and(|text| Some(text) != recorded)
        };
        let mut cells = self.cells.clone();
        cells.retain(|column, _| match *column {
            "currency" => ["currency", "price", "chapter_price"].into_iter().any(is_changed),
            "price" | "chapter_price" => is_changed(column) || is_changed("currency"),
            _ => is_changed(column),
        });
        cells
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    OnSale,
    /// The owner has deleted or unpublished the title since its import.
    Withdrawn,
}

fn is_unreadable(state: Option<TitleState>) -> bool {
    state.is_some_and(TitleState::is_unreadable)
}

/// Fails if the storefront cannot deliver the revision on sale, unless a repair may change that.
fn check_sale(
    id: TitleId,
    published_root: Option<MerkleRoot>,
    roots: &[MerkleRoot],
    denial: Option<&str>,
) -> anyhow::Result<()> {
    ensure!(
        published_root.is_none_or(|root| roots.contains(&root)),
        "its revision on sale was deleted, or a restore has lost it: repeat the changes that title \
         {id} lacks, and run `publish {id} --latest`"
    );
    match denial.filter(|denial| *denial != DATA_LOSS_REASON) {
        Some(denial) => bail!("the storefront cannot sell it: {denial}"),
        None => Ok(()),
    }
}

/// Returns the revision that is on sale, or that this import is to put there.
fn get_base_root(
    title: &ImportedTitle,
    record: &TitleRecord,
    published_root: Option<MerkleRoot>,
) -> anyhow::Result<MerkleRoot> {
    let pending_root = record.saved_root.filter(|_| record.is_release_pending);
    (pending_root.or(published_root).or(record.saved_root))
        .with_context(|| format!("run `publish {}` first", title.id))
}

impl Importer {
    fn upload_title(
        &self,
        title: &ImportedTitle,
        is_saved: bool,
    ) -> anyhow::Result<(MerkleRoot, bool)> {
        let (package, expected) =
            (title.package.clone(), ExpectedTitle { id: title.id, is_saved, base_root: None });
        save_or_repair_film(&self.config, title.file, package, expected, self.download_subtitles)
    }

    /// Restores what the row's files can. Fails if the title's latest revision then lacks packs, or
    /// if the one on sale may.
    fn repair_title(
        &self,
        title: &ImportedTitle,
        published_root: Option<MerkleRoot>,
    ) -> anyhow::Result<()> {
        let result = self.upload_title(title, true);
        let (Status { state, latest_state, .. }, _) =
            find_status(&self.config, title.id)?.context("the title has been deleted")?;
        let latest_root = fetch_title(&self.config, title.id)?.header.get_root();
        let is_latest_on_sale = published_root.is_none_or(|root| root == latest_root);
        match result {
            Err(error)
                if latest_state.is_some() && !is_unreadable(latest_state) && is_latest_on_sale =>
            {
                eprintln!("The latest revision is whole, but {error:#}");
            }
            Err(error) => return Err(error),
            Ok(_) => ensure!(
                !is_unreadable(if is_latest_on_sale { latest_state } else { state }),
                "title {} has lost packs of a revision from another file: repeat the command that saved that",
                title.id
            ),
        }
        Ok(())
    }

    fn match_steps(&self, title: &ImportedTitle) -> anyhow::Result<Option<StepMatch>> {
        let subtitles = title.package.subtitles.iter();
        let subtitles = subtitles.map(|file| (Some(&*file.language), &*file.path));
        let files = Vec::from_iter([(None, title.file)].into_iter().chain(subtitles));
        self.progress.match_steps(title.id, &files, (&title.step_description, title.poster))
    }

    /// Returns the columns of `cells` whose values `listing` lacks.
    fn compare_with_listing(
        &self,
        cells: &Cells,
        listing: &Value,
    ) -> anyhow::Result<Vec<&'static str>> {
        let poster_path = listing["poster_url"].as_str().filter(|_| cells.contains_key("poster"));
        let poster_hash = poster_path.map(|path| self.client.fetch_hash(path)).transpose()?;
        list_differing_columns(cells, listing, poster_hash.as_deref())
    }

    /// Marks what a restore of the storefront has lost as unpublished. Fails if the owner has changed
    /// the listing since that restore, because the change may have been meant to replace it.
    fn remove_lost_publications(
        &self,
        title: &ImportedTitle,
        record: &mut TitleRecord,
        summary: &Value,
        has_unreleased_revision: bool,
    ) -> anyhow::Result<()> {
        let times_ms =
            BTreeSet::from_iter(list_items(summary, "change_times_ms").filter_map(Value::as_u64));
        let (mut lost_columns, mut is_changed_since) = (BTreeSet::new(), false);
        for (column, time_ms) in &record.publication_times {
            if !times_ms.contains(time_ms) {
                lost_columns.insert(column.clone());
                is_changed_since |= times_ms.last() > Some(time_ms);
            }
        }
        let (mut cells, changed_cells) = (title.cells.clone(), title.list_changed_cells(record));
        cells.retain(|column, _| {
            lost_columns.contains(*column) && !changed_cells.contains_key(column)
        });
        let mut columns = self.compare_with_listing(&cells, &summary["listing"])?;
        columns.extend(
            lost_columns
                .contains("subtitles")
                .then_some("subtitles")
                .filter(|_| has_unreleased_revision),
        );
        ensure!(
            columns.is_empty() || !is_changed_since,
            "a restore of the storefront has lost its [{}], and its listing has been changed since: \
             copy the listing's values into the row, or apply the row's with `publish {}`, and for \
             subtitles with --latest",
            columns.join(", "),
            title.id
        );
        record.is_release_pending |= columns.contains(&"subtitles");
        record
            .cells
            .iter_mut()
            .for_each(|cells| cells.retain(|column, _| !columns.contains(&&**column)));
        record.publication_times.retain(|column, _| !lost_columns.contains(column));
        Ok(())
    }

    /// Returns the record of a title that release 0.4.0 has published. Its steps identify neither
    /// the files nor the cells of a row whose paths or modification times have changed. A cell that
    /// then differs from `listing` may be the row's change or the owner's, so the row fails.
    fn convert_steps(
        &self,
        title: &ImportedTitle,
        steps: StepMatch,
        listing: &Value,
    ) -> anyhow::Result<TitleRecord> {
        if !steps.has_same_files {
            ensure!(
                self.upload_title(title, true)?.1,
                "an earlier release imported it with other subtitles or encodings, and did not record \
                 which: import it once with those, or remove the row for one run to apply all its cells"
            );
        }
        if !steps.has_same_cells {
            let columns = self.compare_with_listing(&title.cells, listing)?;
            ensure!(
                columns.is_empty(),
                "its listing differs in [{}], and the earlier release that imported it did not record \
                 which has changed: copy the listing's values into the row, or apply the row's with \
                 `publish {}`",
                columns.join(", "),
                title.id
            );
        }
        Ok(TitleRecord {
            cells: Some(title.create_recorded_cells()),
            subtitles: title.subtitles.clone(),
            ..TitleRecord::default()
        })
    }

    /// Saves the streams that were read in another encoding again, and removes such files from `record`.
    fn correct_encodings(
        &mut self,
        title: &ImportedTitle,
        record: &mut TitleRecord,
        published_root: Option<MerkleRoot>,
    ) -> anyhow::Result<()> {
        let changed = (title.encodings.iter())
            .filter(|(language, name)| record.stream_encodings.get(*language) != Some(name));
        let languages = BTreeSet::from_iter(changed.map(|(language, _)| &**language));
        if !languages.is_empty() {
            let check = EncodingCheck {
                config: &self.config,
                download_subtitles: self.download_subtitles,
                title_id: title.id,
                file: title.file,
                package: title.package,
                languages,
                base_root: get_base_root(title, record, published_root)?,
                imported_roots: self.progress.list_earlier_roots(title.id),
            };
            let misread = check.find_misread_subtitles()?;
            if misread.has_stream {
                let package = PackageOptions { subtitles: Vec::new(), ..title.package.clone() };
                let base = ExpectedTitle {
                    id: title.id,
                    is_saved: true,
                    base_root: Some(check.base_root),
                };
                let (root, _) = save_or_repair_film(
                    &self.config,
                    title.file,
                    package,
                    base,
                    self.download_subtitles,
                )?;
                (record.saved_root, record.is_release_pending) = (Some(root), true);
            }
            record.subtitles.retain(|language, _| !misread.file_languages.contains(language));
        }
        record.stream_encodings.clone_from(&title.encodings);
        self.progress.save_record(title.id, record)
    }

    /// Removes the files whose revision a restore of the catalog has lost from `record`, unless the
    /// owner has changed their track since.
    fn remove_lost_subtitles(
        &self,
        title: &ImportedTitle,
        record: &mut TitleRecord,
        (roots, published_root): (&[MerkleRoot], Option<MerkleRoot>),
    ) -> anyhow::Result<()> {
        for (language, saved_roots) in record.subtitle_roots.clone() {
            let restored_root = saved_roots.iter().rfind(|root| roots.contains(root));
            if restored_root == saved_roots.last() {
                continue;
            }
            // `undelete` replaces all roots and keeps the tracks. A restore loses only the last ones.
            if let Some(&restored_root) = restored_root {
                let roots = [restored_root, get_base_root(title, record, published_root)?];
                if has_other_subtitles(
                    &self.config,
                    title.id,
                    roots,
                    &language,
                    self.download_subtitles,
                )? {
                    eprintln!(
                        "subtitle:{language}: keeps the text that was saved after the restore"
                    );
                } else {
                    record.subtitles.remove(&language);
                }
            }
            record.subtitle_roots.remove(&language);
        }
        Ok(())
    }

    /// Saves the subtitle files and encodings that differ from `record`.
    fn save_subtitles(
        &mut self,
        title: &ImportedTitle,
        record: &mut TitleRecord,
        (roots, published_root): (&[MerkleRoot], Option<MerkleRoot>),
    ) -> anyhow::Result<()> {
        self.remove_lost_subtitles(title, record, (roots, published_root))?;
        if record.stream_encodings != title.encodings {
            self.correct_encodings(title, record, published_root)?;
        }
        let mut package = title.package.clone();
        (package.subtitles).retain(|file| {
            record.subtitles.get(&file.language) != title.subtitles.get(&file.language)
        });
        if !package.subtitles.is_empty() {
            let base_root = get_base_root(title, record, published_root)?;
            let root = add_subtitles(&self.config, title.id, base_root, package.clone())?;
            (record.saved_root, record.is_release_pending) = (Some(root), true);
            let languages = package.subtitles.into_iter().map(|file| file.language);
            let roots = [roots, &[root]].concat();
            record.subtitle_roots.extend(languages.map(|language| (language, roots.clone())));
        }
        record.subtitles.clone_from(&title.subtitles);
        self.progress.save_record(title.id, record)
    }

    /// Returns the offers that make the subtitles free that the latest revision adds to `listing`. The
    /// owner's price for all subtitles, or for an earlier track of that name, has precedence.
    fn list_subtitle_offers(
        &self,
        id: TitleId,
        listing: &Value,
    ) -> anyhow::Result<Vec<OfferChange>> {
        if !listing["subtitle_default"].is_null() {
            return Ok(Vec::new());
        }
        let metadata = read_metadata(&fetch_title(&self.config, id)?)?;
        let is_new = |name: &String| {
            list_items(listing, "subtitle_scopes").all(|scope| scope != name)
                && listing["absent_subtitles"].get(name).is_none()
        };
        let names = Scope::list_subtitles(&metadata).map(|scope| scope.to_string()).filter(is_new);
        names.map(|name| format!("{name}=free").parse().map_err(anyhow::Error::msg)).collect()
    }

    fn publish_changes(
        &mut self,
        title: &ImportedTitle,
        record: &mut TitleRecord,
        listing: &Value,
    ) -> anyhow::Result<()> {
        let cells = title.list_changed_cells(record);
        if !cells.is_empty() || record.is_release_pending || record.cells.is_none() {
            let poster = title.poster.filter(|_| cells.contains_key("poster")).cloned();
            let mut changes = parse_changes(&cells)?;
            if record.is_release_pending && !listing.is_null() {
                changes.offers.extend(self.list_subtitle_offers(title.id, listing)?);
            }
            let options = PublishOptions::for_import(
                TitleOptions { title_id: title.id, storefront: Some(self.client.url.clone()) },
                (changes, poster),
                record.saved_root,
                record.is_release_pending,
            );
            let time_ms = serde_json::from_value(
                publish_title(options, &self.config)?.json["changed_ms"].take(),
            )?;
            let columns =
                cells.keys().copied().chain(record.is_release_pending.then_some("subtitles"));
            record.publication_times.extend(columns.map(|column| (column.to_owned(), time_ms)));
        }
        (record.cells, record.is_release_pending) = (Some(title.create_recorded_cells()), false);
        self.progress.save_record(title.id, record)
    }

    /// Saves a title that the catalog lacks. `cells` are those that have been published.
    fn save_title(
        &mut self,
        title: &ImportedTitle,
        cells: Option<BTreeMap<String, String>>,
        is_release_pending: bool,
    ) -> anyhow::Result<TitleRecord> {
        let record = TitleRecord {
            cells,
            stream_encodings: title.encodings.clone(),
            subtitles: title.subtitles.clone(),
            saved_root: Some(self.upload_title(title, false)?.0),
            is_release_pending,
            ..TitleRecord::default()
        };
        self.progress.save_record(title.id, &record).map(|()| record)
    }

    fn import_title(&mut self, title: &ImportedTitle) -> anyhow::Result<Outcome> {
        let (id, mut stored) = (title.id, self.progress.find_record(title.id));
        let steps = if stored.is_none() { self.match_steps(title)? } else { None };
        let was_published =
            steps.is_some() || stored.as_ref().is_some_and(|record| record.cells.is_some());
        let mut summary = self.client.send_action(id, Action::GetSummary)?;
        let published_root: Option<MerkleRoot> =
            serde_json::from_value(summary["merkle_root"].take())?;
        let mut live = find_status(&self.config, id)?;
        if live.is_none() {
            if was_published
                && (stored.as_ref().is_some_and(|record| record.is_deleted)
                    || summary["has_deletion_record"] == true
                    || has_deletion_record(&self.config, id, published_root)?)
            {
                eprintln!("Title {id} has been deleted since its import, and stays so.");
                if let Some(record) = stored {
                    self.progress.save_record(id, &TitleRecord { is_deleted: true, ..record })?;
                }
                return Ok(Outcome::Withdrawn);
            }
            if was_published {
                eprintln!("A restore has lost title {id}. If you had deleted it, delete it again.");
            }
            // The row's file must not replace another revision that the owner has put on sale.
            let mut own_roots = self.progress.list_earlier_roots(id);
            own_roots.extend(stored.as_ref().and_then(|record| record.saved_root));
            let is_released =
                !was_published || published_root.is_none_or(|root| own_roots.contains(&root));
            let has_same_cells = steps.as_ref().is_some_and(|steps| steps.has_same_cells);
            let cells = (stored.and_then(|record| record.cells))
                .or_else(|| has_same_cells.then(|| title.create_recorded_cells()));
            stored = Some(self.save_title(title, cells, is_released)?);
            (live, summary["denial"]) = (find_status(&self.config, id)?, Value::Null);
        }
        let (status, roots) = live.context("the title has been deleted")?;
        let is_withdrawn =
            was_published && published_root.is_some() && summary["is_listed"] == false;
        let mut repair = Ok(());
        if is_unreadable(status.state) {
            repair = self.repair_title(title, published_root);
        }
        if is_withdrawn {
            eprintln!(
                "Title {id} has been unpublished, so its row applies only after `publish {id}`."
            );
            return repair.map(|()| Outcome::Withdrawn);
        }
        let mut record = match (stored, steps.filter(|_| published_root.is_some())) {
            (Some(record), _) => record,
            (None, Some(steps)) => self.convert_steps(title, steps, &summary["listing"])?,
            (None, None) => TitleRecord {
                saved_root: Some(self.upload_title(title, true)?.0),
                ..TitleRecord::default()
            },
        };
        record.is_deleted = false;
        if record.saved_root.take_if(|root| !roots.contains(root)).is_some() {
            record.is_release_pending = false;
            record.stream_encodings.clear();
        }
        if published_root.is_none() {
            record.cells = None;
        } else {
            let find_index = |root| roots.iter().position(|other| Some(*other) == root);
            let is_unreleased = find_index(record.saved_root) > find_index(published_root);
            self.remove_lost_publications(title, &mut record, &summary, is_unreleased)?;
        }
        if published_root.is_some() && record.is_release_pending {
            // The owner may have published the pending revision, or a later one.
            record.is_release_pending =
                ![record.saved_root, roots.last().copied()].contains(&published_root);
        }
        self.progress.save_record(id, &record)?;
        if !record.is_release_pending {
            check_sale(id, published_root, &roots, summary["denial"].as_str())?;
        }
        // A price must not wait for subtitles or a repair.
        let subtitles = self.save_subtitles(title, &mut record, (&roots, published_root));
        self.publish_changes(title, &mut record, &summary["listing"])?;
        repair.and(subtitles.context("its subtitles are not saved")).map(|()| Outcome::OnSale)
    }

    fn import_row(
        &mut self,
        row: &CatalogRow,
        title_ids: &BTreeMap<&PathBuf, TitleId>,
    ) -> anyhow::Result<Outcome> {
        let film_id = title_ids[&row.file];
        let outcome = self.import_title(&ImportedTitle::from_film(film_id, row)?)?;
        if let Some(file) = row.trailer.as_ref().filter(|_| outcome == Outcome::OnSale) {
            let name = row.cells.get("name");
            let mut cells = Cells::from([("trailer_of", film_id.to_string())]);
            cells.extend(name.map(|name| ("name", name.clone())));
            let trailer = ImportedTitle {
                id: title_ids[file],
                file,
                package: &PackageOptions::default(),
                cells,
                poster: None,
                subtitles: BTreeMap::new(),
                encodings: BTreeMap::new(),
                step_description: format!("{film_id} {name:?}"),
            };
            self.import_title(&trailer).context("the film is published, but not its trailer")?;
        }
        Ok(outcome)
    }
}

pub(crate) fn import_catalog(
    options: ImportOptions,
    config_path: Option<&Path>,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<Report> {
    let mut progress = Progress::open(&options.catalog.file)?;
    let find_title = |path: &Path| progress.find_checked_title(path).filter(|_| !options.check);
    let rows = read_catalog(&options.catalog, find_title)?;
    if options.check {
        return Ok(Report {
            json: json!({ "row_count": rows.len() }),
            text: format!("Valid rows: {}", rows.len()),
        });
    }
    let config = ClientConfig::load(config_path)?;
    let client = StorefrontClient::connect(&config, options.storefront)?;
    let owner_key = config.get_owner()?.derive_signing_key().get_public_key();
    progress.select_identity(format!("{owner_key} {}", client.public_key))?;
    let title_ids =
        progress.identify_videos(rows.iter().flat_map(CatalogRow::list_videos), |path| {
            eprintln!("Reading {path:?}");
            identify_film(&config, path)
        })?;
    let mut importer = Importer { config, client, download_subtitles, progress };
    let (mut titles, mut withdrawn_titles, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for (index, row) in rows.iter().enumerate() {
        let name = row.cells.get("name").unwrap_or(&row.cells["file"]);
        eprintln!("[{}/{}] {name:?}", index + 1, rows.len());
        let entry = json!({ "row": row.number, "title_id": title_ids[&row.file] });
        match importer.import_row(row, &title_ids) {
            Ok(Outcome::OnSale) => titles.push(entry),
            Ok(Outcome::Withdrawn) => withdrawn_titles.push(entry),
            Err(error) => {
                errors.push(format!("row {}: {error:#}", row.number));
                eprintln!("It failed: {error:#}");
            }
        }
    }
    ensure!(
        errors.is_empty(),
        "{} of {} rows are published; the same command tries the others again:\n{}",
        titles.len(),
        rows.len(),
        errors.join("\n")
    );
    let mut text = format!("Films published at {}: {}", importer.client.url, titles.len());
    if !withdrawn_titles.is_empty() {
        text += &format!("\nFilms that stay deleted or unpublished: {}", withdrawn_titles.len());
    }
    Ok(Report { json: json!({ "titles": titles, "withdrawn_titles": withdrawn_titles }), text })
}
