//! Build tasks, run as `cargo xtask TASK`.

mod command;
mod toolchain;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use wasm_bindgen_cli_support::Bindgen;

use crate::{
    command::{read_stdout, run_command},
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
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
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
    install_npm_packages(&web_directory)
        .context("the pages require Node.js 18 or later and npm")?;
    ensure_tab_has_no_keys()?;
    for feature in ["tab", "viewer", "studio"] {
        build_wasm_module(feature, &web_directory.join("generated"))?;
    }
    run_command(Command::new("node").arg(web_directory.join("build.js")))
}

fn select_wasm_feature(feature: &str) -> [&str; 5] {
    ["--package", "blindcast-wasm", "--no-default-features", "--features", feature]
}

fn ensure_tab_has_no_keys() -> Result<()> {
    let packages = read_stdout(
        Command::new(env!("CARGO"))
            .current_dir(get_workspace_directory())
            .args(["tree", "--edges", "normal", "--prefix", "none", "--target", WASM_TARGET])
            .args(select_wasm_feature("tab")),
    )?;
    let has_keys = packages.lines().any(|line| line.starts_with("blindcast-keys "));
    ensure!(!has_keys, "the volunteer's wasm module depends on blindcast-keys");
    Ok(())
}

/// Writes `FEATURE.js`, `FEATURE.d.ts` and `FEATURE_bg.wasm` to `output_directory`.
fn build_wasm_module(feature: &str, output_directory: &Path) -> Result<()> {
    let profile = if feature == "viewer" { "viewer" } else { "release" };
    run_command(
        create_wasm_cargo_command("build")?
            .args(["--profile", profile])
            .args(select_wasm_feature(feature)),
    )?;
    let module_path = format!("target/wasm/{WASM_TARGET}/{profile}/blindcast_wasm.wasm");
    Bindgen::new()
        .input_path(get_workspace_directory().join(module_path))
        .out_name(feature)
        .web(true)?
        .typescript(true)
        .remove_name_section(true)
        .generate(output_directory)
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
