//! The progress bar of an upload. It appears only on a terminal.

use std::{fs::File, io::Read};

use blindcast_client_core::owner::{UploadProgress, UploadStage};
use blindcast_media::PackagingProgress;
use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};

const BYTES_TEMPLATE: &str = "{msg:10} [{bar:30}] {decimal_bytes}/{decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left";
const PERCENT_TEMPLATE: &str = "{msg:10} [{bar:30}] {percent}%, {eta} left";
const PACKAGING_TEMPLATE: &str = "{msg:10} [{bar:30}] {percent}%{prefix}";
const RATIO_STEP_COUNT: u64 = 1000;

#[derive(Clone)]
pub(crate) struct ProgressDisplay(ProgressBar);

impl ProgressDisplay {
    pub(crate) fn new() -> Self {
        Self(ProgressBar::no_length().with_finish(ProgressFinish::AndClear))
    }

    fn update_bar(&self, label: &'static str, template: &str, position: u64, length: u64) {
        if self.0.message() != label {
            let style = ProgressStyle::with_template(template).expect("the templates are valid");
            self.0.set_style(style.progress_chars("=> "));
            self.0.reset();
            self.0.set_message(label);
        }
        self.0.set_length(length);
        self.0.set_position(position);
    }

    pub(crate) fn wrap_file<'a>(&self, file: &'a File, length: u64) -> impl Read + use<'a> {
        self.update_bar("Reading", BYTES_TEMPLATE, 0, length);
        self.0.wrap_read(file)
    }

    pub(crate) fn show_packaging(&self, progress: PackagingProgress) {
        let position = (progress.ratio * RATIO_STEP_COUNT as f64) as u64;
        let remaining = progress.remaining.map(|time| format!(", {:#} left", HumanDuration(time)));
        self.0.set_prefix(remaining.unwrap_or_default());
        self.update_bar(progress.stage, PACKAGING_TEMPLATE, position, RATIO_STEP_COUNT);
    }

    pub(crate) fn show_upload(&self, progress: UploadProgress) {
        let (label, template) = match progress.stage {
            _ if progress.total_bytes == 0 => return,
            UploadStage::Preparing | UploadStage::Hashing => ("Comparing", BYTES_TEMPLATE),
            UploadStage::Sending => ("Sending", BYTES_TEMPLATE),
            UploadStage::Confirming => ("Confirming", PERCENT_TEMPLATE),
            UploadStage::AwaitingReturn => ("Waiting for lost packs", PERCENT_TEMPLATE),
            UploadStage::Archiving => ("Archiving", PERCENT_TEMPLATE),
        };
        self.update_bar(label, template, progress.completed_bytes, progress.total_bytes);
    }

    pub(crate) fn print_note(&self, note: &str) {
        self.0.suspend(|| eprintln!("{note}"));
    }

    pub(crate) fn clear(&self) {
        self.0.finish_and_clear();
    }
}
