//! Finds or installs a compiler that has the wasm32 standard library.

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};

use crate::command::{read_stdout, run_command};

pub(crate) const WASM_TARGET: &str = "wasm32-unknown-unknown";

/// Oldest conda-forge release that meets `rust-version` and has a wasm32 standard library.
const CONDA_RUST_VERSION: &str = "1.96.0";

/// Returns the path of a `rustc` that can build for [`WASM_TARGET`].
///
/// Prefers the default toolchain. If rustup cannot add the target, installs conda-forge's compiler
/// in the user's cache directory.
pub(crate) fn ensure_wasm_compiler() -> Result<PathBuf> {
    let default_compiler = PathBuf::from("rustc");
    if has_wasm_target(&default_compiler) {
        return Ok(default_compiler);
    }
    let cache_directory = get_cache_directory()?;
    fs::create_dir_all(&cache_directory)?;
    // Checkouts share the directory, and a partial installation must not be used.
    let lock_file = File::create(cache_directory.join("install.lock"))?;
    lock_file.lock()?;
    let prefix = cache_directory.join(format!("rust-{CONDA_RUST_VERSION}"));
    let conda_compiler = prefix.join("bin/rustc");
    if has_wasm_target(&conda_compiler) {
        return Ok(conda_compiler);
    }
    match run_command(Command::new("rustup").args(["target", "add", WASM_TARGET])) {
        Ok(()) => return Ok(default_compiler),
        Err(error) => eprintln!("{error:#}; installing conda-forge's compiler instead"),
    }
    install_conda_compiler(&prefix).with_context(|| {
        format!("no compiler for {WASM_TARGET}: install that target, or install micromamba")
    })?;
    Ok(conda_compiler)
}

fn has_wasm_target(compiler: &Path) -> bool {
    read_stdout(Command::new(compiler).args(["--print", "target-libdir", "--target", WASM_TARGET]))
        .is_ok_and(|directory| Path::new(directory.trim_end()).is_dir())
}

fn get_cache_directory() -> Result<PathBuf> {
    let base_directory = env::var_os("XDG_CACHE_HOME")
        .map(PathBuf::from)
        .or_else(|| Some(env::home_dir()?.join(".cache")))
        .context("neither XDG_CACHE_HOME nor HOME is set")?;
    Ok(base_directory.join("blindcast"))
}

fn install_conda_compiler(prefix: &Path) -> Result<()> {
    let host = read_stdout(Command::new("rustc").args(["--print", "host-tuple"]))?;
    let packages =
        ["rust".into(), format!("rust-std-{}", host.trim_end()), format!("rust-std-{WASM_TARGET}")];
    run_command(
        Command::new("micromamba")
            .args(["create", "--yes", "--quiet", "--no-deps", "--channel", "conda-forge"])
            .arg("--prefix")
            .arg(prefix)
            .args(packages.map(|package| format!("{package}={CONDA_RUST_VERSION}"))),
    )
}
