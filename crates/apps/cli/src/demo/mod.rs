//! `blindcast demo`: the main job from end to end, through the same commands that users run.

mod cluster;
mod film;

use std::{
    ffi::OsString,
    fmt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use self::cluster::{Cluster, PageUrls};
use crate::runtime::print_report;

const ROUTER_COUNT: usize = 3;
const TAB_COUNT: usize = 12;

/// All but one of a pack's replicas.
const KILLED_TAB_COUNT: usize = 2;

const REPAIR_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct DemoOptions {
    /// Film to upload [default: a one-minute film that ffmpeg generates]
    film: Option<PathBuf>,
    /// Stop the cluster at the end instead of serving its pages until interrupted
    #[arg(long = "exit")]
    should_exit: bool,
}

#[derive(Deserialize)]
struct Upload {
    title_id: String,
    link: String,
    chunk_count: u64,
}

#[derive(Deserialize)]
struct Status {
    packs: Vec<Pack>,
}

#[derive(Deserialize)]
struct Pack {
    is_parity: bool,
    holders: Vec<String>,
}

#[derive(Deserialize)]
struct Seek {
    segment_index: u32,
    latency_ms: f64,
}

#[derive(Deserialize)]
struct Publication {
    url: String,
}

#[derive(Deserialize)]
struct Vouchers {
    codes: Vec<String>,
}

#[derive(Serialize)]
struct DemoReport {
    title_id: String,
    seek_latency_ms: f64,
    repair_ms: u128,
    config: PathBuf,
    film_url: String,
    voucher: String,
    urls: Option<PageUrls>,
}

impl fmt::Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter)?;
        if let Some(PageUrls { volunteer, storefront, dashboard, studio }) = &self.urls {
            writeln!(formatter, "Watch the film  {}", self.film_url)?;
            writeln!(
                formatter,
                "Voucher code    {} (whole film; chapters are free)",
                self.voucher
            )?;
            writeln!(formatter, "Storefront      {storefront}")?;
            writeln!(formatter, "Volunteer       {volunteer}")?;
            writeln!(formatter, "Studio          {studio}")?;
            writeln!(formatter, "Dashboard       {dashboard}")?;
        } else {
            writeln!(formatter, "The pages are not built: run `cargo xtask build-web` first.")?;
        }
        write!(formatter, "Command line    export BLINDCAST_CONFIG={}", self.config.display())
    }
}

pub(crate) async fn run_demo(options: DemoOptions, is_json: bool) -> anyhow::Result<()> {
    // With --json, standard output holds only the final object.
    let print_step = |text: String| {
        if is_json {
            eprintln!("{text}");
            return Ok(());
        }
        blindcast_process::global::print_line(text)
    };
    let directory = tempfile::Builder::new().prefix("blindcast-demo-").tempdir()?;
    let film = match &options.film {
        Some(path) => film::describe_film(path, directory.path()).await?,
        None => {
            print_step("Generating a one-minute film with ffmpeg.".into())?;
            film::generate_film(directory.path()).await?
        }
    };
    let started_at = Instant::now();
    let cluster = Cluster::start(&directory.path().join("cluster"), film.length).await?;
    let elapsed_s = started_at.elapsed().as_secs_f64();
    print_step(format!(
        "Started {ROUTER_COUNT} routers and {TAB_COUNT} tabs in {elapsed_s:.1} s."
    ))?;

    let started_at = Instant::now();
    let upload: Upload = cluster.run_command(&["upload"], &film.upload_arguments).await?;
    let (title_id, elapsed_s) = (&*upload.title_id, started_at.elapsed().as_secs_f64());
    let packs = cluster.run_command::<Status>(&["status", title_id], &[]).await?.packs;
    print_step(format!(
        "Uploaded {} encrypted chunks in {elapsed_s:.1} s: {} packs, parity included, each on 3 tabs.",
        upload.chunk_count,
        packs.len()
    ))?;
    let seek = seek_film(&cluster, &upload.link, film.duration_s / 2.0, directory.path()).await?;
    print_step(format!("Seek to the middle: {seek}."))?;

    let first_pack = packs.iter().find(|pack| !pack.is_parity).context("the title has no pack")?;
    let killed: Vec<_> = first_pack.holders.iter().take(KILLED_TAB_COUNT).collect();
    killed.iter().try_for_each(|tab_id| cluster.kill_tab(tab_id))?;
    let killed_at = Instant::now();
    print_step(format!("Killed {} of the 3 tabs that hold the first scene.", killed.len()))?;
    let seek = seek_film(&cluster, &upload.link, 0.0, directory.path()).await?;
    print_step(format!("Seek to the first scene: {seek}."))?;
    let is_repaired =
        |pack: &Pack| pack.holders.iter().filter(|id| !killed.contains(id)).count() >= 3;
    while !cluster
        .run_command::<Status>(&["status", title_id], &[])
        .await?
        .packs
        .iter()
        .all(is_repaired)
    {
        ensure!(killed_at.elapsed() < REPAIR_TIMEOUT, "repair took over {REPAIR_TIMEOUT:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let repair_ms = killed_at.elapsed().as_millis();
    print_step(format!("Every pack was on 3 live tabs again within {repair_ms} ms."))?;

    let offers = ["--offer=film=3.50", "--offer=chapters=free", "--offer=subtitles=free"];
    let command = [&["publish", title_id][..], &offers].concat();
    let publication: Publication = cluster.run_command(&command, &film.publish_arguments).await?;
    let vouchers: Vouchers = cluster.run_command(&["voucher", title_id], &[]).await?;
    let report = DemoReport {
        title_id: title_id.into(),
        seek_latency_ms: seek.latency_ms,
        repair_ms,
        config: cluster.config_path.clone(),
        film_url: publication.url,
        voucher: vouchers.codes.concat(),
        urls: cluster.get_page_urls(),
    };
    if is_json || !options.should_exit {
        print_report(&report, is_json)?;
    }
    if !options.should_exit {
        print_step("\nPress Ctrl-C to stop the cluster and delete its data.".into())?;
        std::future::pending::<()>().await;
    }
    Ok(())
}

async fn seek_film(
    cluster: &Cluster,
    link: &str,
    time_s: f64,
    directory: &Path,
) -> anyhow::Result<Seek> {
    let command = ["seek", link, "--time", &time_s.to_string(), "--output"];
    cluster.run_command(&command, &[OsString::from(directory.join("segment.mp4"))]).await
}

impl fmt::Display for Seek {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "segment {} verified in {:.0} ms", self.segment_index, self.latency_ms)
    }
}
