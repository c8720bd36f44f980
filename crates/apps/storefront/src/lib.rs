//! The storefront holds delegated title keys and turns entitlements into links.
//!
//! It is the only server that can decrypt a film, so it shares no process, disk or origin with a
//! router.

mod access;
mod authority;
mod backup;
mod clock;
mod cluster;
mod error;
mod failed_reads;
mod http;
mod language;
mod mail;
mod maintenance;
mod metrics;
mod owner;
mod payments;
mod popular_titles;
mod poster;
mod reconciliation;
mod refunding;
mod release;
mod revision;
mod revocation_queue;
mod server;
mod site;
mod state;
mod statement;
mod store;
mod stripe;
mod territories;
mod webhook;

use std::path::Path;

use blindcast_client::{ClientConfig, SubtitleDownloader};

use crate::owner::commands;
pub use crate::owner::commands::count_running_paid_rentals;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the storefront until SIGTERM
    Storefront(Box<server::ServerOptions>),
    /// Save a verified copy of the storefront's database, on its machine
    StorefrontBackup(backup::BackupOptions),
    /// Replace the storefronts' PostgreSQL database by a backup, on one of their machines
    StorefrontRestore(backup::RestoreOptions),
    /// Move a stopped storefront's SQLite database to PostgreSQL, on its machine
    StorefrontMove(backup::MoveOptions),
    /// Offer a title in the storefront, or change the named parts of its listing
    Publish(Box<commands::PublishOptions>),
    /// Upload and publish the films of a CSV file, or resume that
    Import(owner::import::ImportOptions),
    /// Withdraw a title's offers; current rentals continue
    Unpublish(commands::TitleOptions),
    /// Create single-use voucher codes for an offer
    Voucher(commands::VoucherOptions),
    /// Propose, agree to or list passes, which open a collection of several members' films
    #[command(subcommand)]
    Pass(owner::passes::PassCommand),
    /// Give other members the rights to a title and a share of its earnings, or use such rights
    #[command(subcommand)]
    CoProducer(owner::co_producers::CoProducerCommand),
    /// List a title's rentals, or revoke one
    Rentals(commands::RentalOptions),
    /// Print the plays, completions and drop-off of a title's rentals and screeners as CSV
    Audience(commands::TitleOptions),
    /// Print each member's earnings of a month as CSV, on the storefront's machine
    Statement(statement::StatementOptions),
}

pub fn run(
    command: Command,
    config_path: Option<&Path>,
    is_json: bool,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<()> {
    let report = match command {
        Command::Storefront(options) => return server::run_server(*options, config_path),
        Command::StorefrontBackup(options) => backup::create_backup(options)?,
        Command::StorefrontRestore(options) => backup::restore_backup(options)?,
        Command::StorefrontMove(options) => backup::move_storefront(options)?,
        Command::Publish(options) => {
            commands::publish_title(*options, &ClientConfig::load(config_path)?)?
        }
        Command::Import(options) => {
            owner::import::import_catalog(options, config_path, download_subtitles)?
        }
        Command::Unpublish(options) => commands::unpublish_title(options, config_path)?,
        Command::Voucher(options) => commands::create_vouchers(options, config_path)?,
        Command::Pass(command) => owner::passes::manage_passes(command, config_path)?,
        Command::CoProducer(command) => {
            owner::co_producers::manage_co_producers(command, config_path)?
        }
        Command::Audience(title) => owner::audience::report_audience(title, config_path)?,
        Command::Rentals(options) => commands::manage_rentals(options, config_path)?,
        Command::Statement(options) => statement::create_statement(options)?,
    };
    let text = if is_json { report.json.to_string() } else { report.text };
    blindcast_process::global::print_line(text)
}
