//! The `import` command, which uploads and publishes each row of a catalog.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use blindcast_client::{ClientConfig, SubtitleDownloader, fetch_title, upload_film};
use blindcast_format::TitleId;
use blindcast_listing::{DetailChanges, ListingChanges};
use blindcast_media::{PackageOptions, TrackFile};
use blindcast_process::files::write_file;
use reqwest::Url;
use serde_json::json;

use super::{
    catalog_file::{CatalogOptions, CatalogRow, read_catalog},
    client::StorefrontClient,
    commands::{PublishOptions, Report, URL_VARIABLE, publish_title},
};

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
    storefront: Url,
    download_subtitles: SubtitleDownloader,
    /// The owner's and the storefront's keys. Steps that were done for others do not count.
    identity: String,
    progress_path: PathBuf,
    /// The title of each finished step, by its kind and the hash of its inputs, and of each saved revision.
    finished_steps: BTreeMap<String, TitleId>,
}

/// Returns a text that changes with the file, without reading it.
fn describe_file(path: &Path) -> io::Result<String> {
    let metadata = fs::metadata(path)?;
    Ok(format!("{:?} {} {:?}", path.canonicalize()?, metadata.len(), metadata.modified()?))
}

impl Importer {
    /// Runs `step` unless an earlier run has finished it with the same `inputs`. Returns its title.
    fn run_step(
        &mut self,
        kind: &str,
        inputs: &str,
        step: impl FnOnce(&mut Self) -> anyhow::Result<TitleId>,
    ) -> anyhow::Result<TitleId> {
        let key =
            format!("{kind} {}", blake3::hash(format!("{} {inputs}", self.identity).as_bytes()));
        if let Some(title_id) = self.finished_steps.get(&key) {
            return Ok(*title_id);
        }
        let title_id = step(self)?;
        // An earlier state of the row must be applied again if it returns.
        self.finished_steps.retain(|other, id| *id != title_id || !other.starts_with(kind));
        self.finished_steps.insert(key, title_id);
        self.save_progress().map(|()| title_id)
    }

    fn save_progress(&self) -> anyhow::Result<()> {
        write_file(&self.progress_path, &serde_json::to_vec(&self.finished_steps)?)
    }

    fn upload_title(&mut self, file: &Path, package: &PackageOptions) -> anyhow::Result<TitleId> {
        let upload = |revision_of| {
            upload_film(&self.config, file, package.clone(), revision_of, self.download_subtitles)
        };
        let format_key = |root| format!("revision {root}");
        let (title_id, mut root) = upload(None)?;
        if package.subtitles.is_empty() {
            return Ok(title_id);
        }
        let latest_root = fetch_title(&self.config, title_id)?.header.get_root();
        // Files that an earlier revision has only confirm it. Replace only what an import has saved.
        if root != latest_root {
            if self.finished_steps.contains_key(&format_key(latest_root)) {
                (_, root) = upload(Some(title_id))?;
            } else {
                eprintln!("A later revision keeps its subtitles; `edit {title_id}` replaces them.");
            }
        }
        self.finished_steps.insert(format_key(root), title_id);
        Ok(title_id)
    }

    /// `description` must change with `changes`.
    fn import_title(
        &mut self,
        (file, package): (&Path, &PackageOptions),
        (changes, poster): (ListingChanges, Option<&PathBuf>),
        description: &str,
    ) -> anyhow::Result<TitleId> {
        let mut inputs = describe_file(file)?;
        for TrackFile { language, path } in &package.subtitles {
            inputs += &format!(" {language} {}", describe_file(path)?);
        }
        let title_id =
            self.run_step("upload", &inputs, |importer| importer.upload_title(file, package))?;
        inputs +=
            &format!(" {description} {:?}", poster.map(|path| describe_file(path)).transpose()?);
        self.run_step("publish", &inputs, |importer| {
            let options = PublishOptions::for_latest_revision(
                title_id,
                importer.storefront.clone(),
                changes,
                poster.cloned(),
            );
            publish_title(options, &importer.config).map(|_| title_id)
        })
    }

    fn import_row(&mut self, row: &CatalogRow) -> anyhow::Result<TitleId> {
        let listing = (row.changes.clone(), row.poster.as_ref());
        let title_id =
            self.import_title((&row.file, &row.package), listing, &format!("{:?}", row.cells))?;
        if let Some(file) = &row.trailer {
            let details =
                DetailChanges { trailer_of: Some(title_id.to_string()), ..Default::default() };
            let changes =
                ListingChanges { name: row.changes.name.clone(), details, ..Default::default() };
            let description = format!("{title_id} {:?}", changes.name);
            self.import_title((file, &PackageOptions::default()), (changes, None), &description)
                .context("the film is published, but not its trailer")?;
        }
        Ok(title_id)
    }
}

pub(crate) fn import_catalog(
    options: ImportOptions,
    config_path: Option<&Path>,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<Report> {
    let rows = read_catalog(&options.catalog)?;
    if options.check {
        return Ok(Report {
            json: json!({ "row_count": rows.len() }),
            text: format!("Valid rows: {}", rows.len()),
        });
    }
    let config = ClientConfig::load(config_path)?;
    let client = StorefrontClient::connect(&config, options.storefront)?;
    let progress_path = options.catalog.file.with_added_extension("progress");
    // Without it, each file is hashed again and found to be saved.
    let finished_steps =
        fs::read(&progress_path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    let mut importer = Importer {
        identity: format!(
            "{} {}",
            config.get_owner()?.derive_signing_key().get_public_key(),
            client.public_key
        ),
        storefront: client.url,
        finished_steps: finished_steps.unwrap_or_default(),
        config,
        download_subtitles,
        progress_path,
    };
    importer.save_progress()?;
    let (mut titles, mut errors) = (Vec::new(), Vec::new());
    for (index, row) in rows.iter().enumerate() {
        eprintln!(
            "[{}/{}] {:?}",
            index + 1,
            rows.len(),
            row.changes.name.as_ref().unwrap_or(&row.cells["file"])
        );
        match importer.import_row(row) {
            Ok(title_id) => titles.push(json!({ "row": row.number, "title_id": title_id })),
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
    let text = format!("Films published at {}: {}", importer.storefront, titles.len());
    Ok(Report { json: json!({ "titles": titles }), text })
}
