//! The runtime and the output of the commands that this crate implements.

use std::fmt::Display;

use serde::Serialize;

/// Threads for the sessions of a large download.
const MAX_WORKER_THREAD_COUNT: usize = 4;

#[derive(Debug)]
pub(crate) struct Interrupted;

impl Display for Interrupted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("interrupted by a signal")
    }
}

impl std::error::Error for Interrupted {}

/// Runs `future` until it ends or a signal arrives. A signal drops it, which removes its files.
pub(crate) fn run_interruptibly<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_WORKER_THREAD_COUNT))
        .max_blocking_threads(2 * MAX_WORKER_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let termination = blindcast_native::listen_for_termination()?;
        tokio::select! {
            biased;
            () = termination => Err(Interrupted.into()),
            result = future => result,
        }
    });
    runtime.shutdown_background();
    result
}

/// Like `run_interruptibly`, for a server whose normal end is a signal.
pub(crate) fn run_until_signal(
    future: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    run_interruptibly(future)
        .or_else(|error| if error.is::<Interrupted>() { Ok(()) } else { Err(error) })
}

pub(crate) fn print_report(
    report: &(impl Serialize + Display),
    is_json: bool,
) -> anyhow::Result<()> {
    let text = if is_json { serde_json::to_string(report)? } else { report.to_string() };
    blindcast_process::global::print_line(text)
}
