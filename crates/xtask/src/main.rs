//! Build tasks, run as `cargo xtask TASK`.

mod command;
mod toolchain;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};
use clap::Parser;

use crate::{
    command::run_command,
    toolchain::{WASM_TARGET, ensure_wasm_compiler},
};

#[derive(Parser)]
enum Task {
    /// Build the wasm modules and every page into web/dist, installing what is missing.
    BuildWeb,
    /// Type-check packages for wasm32.
    CheckWasm {
        #[arg(required = true)]
        packages: Vec<String>,
    },
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::BuildWeb => build_web(),
        Task::CheckWasm { packages } => run_command(
            create_wasm_cargo_command("check")?
                .args(packages.iter().flat_map(|package| ["--package", package])),
        ),
    }
}

fn get_workspace_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn create_wasm_cargo_command(subcommand: &str) -> Result<Command> {
    let mut command = Command::new(env!("CARGO"));
    command
        .current_dir(get_workspace_directory())
        .env("RUSTC", ensure_wasm_compiler()?)
        .env("RUSTFLAGS", "-Ctarget-feature=+simd128")
        .args([subcommand, "--target", WASM_TARGET, "--target-dir", "target/wasm"]);
    Ok(command)
}

fn build_web() -> Result<()> {
    let web_directory = get_workspace_directory().join("web");
    install_npm_packages(&web_directory).context("the pages require Node.js 20.19 and npm")?;
    run_command(Command::new("node").arg(web_directory.join("build.js")))
}

/// Runs `npm ci` unless the installed packages are newer than the lock file.
fn install_npm_packages(web_directory: &Path) -> Result<()> {
    let get_modified_time = |path| fs::metadata(web_directory.join(path))?.modified();
    let lock_time = get_modified_time("package-lock.json")?;
    if get_modified_time("node_modules/.package-lock.json").is_ok_and(|time| time >= lock_time) {
        return Ok(());
    }
    run_command(Command::new("npm").current_dir(web_directory).args([
        "ci",
        "--ignore-scripts",
        "--no-audit",
        "--no-fund",
        "--loglevel=error",
    ]))
}
