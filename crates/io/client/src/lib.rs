//! The owner's side on a native machine: configuration, the upload runner and commands.

mod access;
mod config;
mod deletion;
mod edit;
pub mod importing;
mod input;
mod keygen;
mod latest;
mod passphrase;
mod progress;
mod request;
mod request_session;
mod runner;
mod save;
mod source;
mod spool;
mod state;
mod titles;
mod upload;

use std::path::Path;

use blindcast_format::TitleId;

pub use crate::{
    access::fetch_screener_labels,
    config::ClientConfig,
    deletion::RentalCounter,
    keygen::generate_root_secret,
    passphrase::LockedSecret,
    request::{fetch_title, void_deletions},
    request_session::SharedSession,
    runner::{RunnerConfig, run_upload},
    spool::FileSpool,
    state::DeviceState,
    upload::SubtitleDownloader,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an owner's root secret, or restore it from its recovery code
    Keygen(keygen::KeygenOptions),
    /// Print the public key that an operator enrolls
    PublicKey,
    /// Become a member with an operator's invitation, and create a root secret if you have none
    Join { invitation: String },
    /// Set, change or remove the passphrase of your root secret
    Passphrase,
    /// Encrypt a film or any file, and save it on three tabs
    Upload(upload::UploadOptions),
    /// Rename a title, or add, replace or remove tracks, with no video file
    Edit(edit::EditOptions),
    /// Print a link to a title, or to some of its chapters or tracks
    Grant(access::GrantOptions),
    /// List the links to a title that have a label, from `grant` or Studio on any device
    Screeners { title_id: TitleId },
    /// Stop delivery for a link, or for all links of a delegate
    Revoke(access::RevokeOptions),
    /// List your titles
    List,
    /// Delete a title with all of its revisions
    Delete(deletion::DeleteOptions),
    /// Restore a title from the archive, within 30 days of its deletion
    Undelete(deletion::UndeleteOptions),
    /// Show the replica health of the cluster or of a title
    Status { title_id: Option<TitleId> },
    /// Prepare the cluster for a title's premiere
    Announce { title_id: TitleId },
}

/// The result of a command, for programs and for people.
struct Report {
    json: serde_json::Value,
    text: String,
}

/// Runs `command` and prints its result. `config_path` overrides the default configuration file.
pub fn run(
    command: Command,
    config_path: Option<&Path>,
    is_json: bool,
    count_rentals: RentalCounter,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<()> {
    let load_config = || ClientConfig::load(config_path);
    let report = match command {
        Command::Keygen(options) => keygen::create_key(options, config_path)?,
        Command::PublicKey => keygen::show_public_key(&load_config()?)?,
        Command::Join { invitation } => keygen::join_cluster(&invitation, config_path)?,
        Command::Passphrase => keygen::change_passphrase(config_path)?,
        Command::Upload(options) => {
            upload::upload_file(&load_config()?, options, download_subtitles)?
        }
        Command::Grant(options) => access::grant_link(&load_config()?, options)?,
        Command::Screeners { title_id } => access::list_screeners(&load_config()?, title_id)?,
        Command::Revoke(options) => access::revoke_access(&load_config()?, options)?,
        Command::List => titles::list_titles(&load_config()?)?,
        Command::Edit(options) => edit::edit_title(&load_config()?, options)?,
        Command::Delete(options) => {
            deletion::delete_title(&load_config()?, options, count_rentals)?
        }
        Command::Undelete(options) => deletion::undelete_title(&load_config()?, options)?,
        Command::Status { title_id } => titles::get_status(&load_config()?, title_id)?,
        Command::Announce { title_id } => titles::announce_title(&load_config()?, title_id)?,
    };
    let text = if is_json { report.json.to_string() } else { report.text };
    blindcast_process::global::print_line(text)
}
