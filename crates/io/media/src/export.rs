//! Streams segments through ffmpeg into an ordinary MP4 or Matroska file.

use std::{fmt::Write, ops::Range, path::Path};

use blindcast_packaging::{
    MuxTrack, Muxer, PackagingError, language::convert_to_container_code, rescale,
};
use tempfile::TempDir;

use crate::{
    MediaError,
    ffmpeg::{Invocation, Process, strip_log_prefix},
    subrip::convert_document,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Container {
    Mp4,
    Matroska,
}

pub struct ExportSubtitle<'a> {
    /// WebVTT, in the output's time.
    pub document: String,
    pub language: Option<&'a str>,
    pub label: &'a str,
}

pub struct ExportChapter<'a> {
    pub title: &'a str,
    /// In the output's time.
    pub times_ms: Range<u64>,
}

pub struct ExportRequest<'a> {
    pub output_path: &'a Path,
    pub container: Container,
    pub name: &'a str,
    /// Film time at the output's time 0.
    pub start_ms: u64,
    pub tracks: &'a [MuxTrack<'a>],
    pub subtitles: &'a [ExportSubtitle<'a>],
    pub chapters: &'a [ExportChapter<'a>],
}

/// A file being written. Dropping it stops ffmpeg; the caller removes the incomplete file.
pub struct Export {
    process: Process,
    muxer: Muxer,
    _input_directory: TempDir,
}

impl Export {
    pub fn start(request: &ExportRequest) -> Result<Self, MediaError> {
        let muxer = Muxer::new(request.tracks, request.start_ms)?;
        // These files are plaintext, so they lie in the output's private directory.
        let directory =
            tempfile::tempdir_in(request.output_path.parent().unwrap_or(Path::new(".")))?;
        let metadata_path = directory.path().join("metadata");
        // Matroska has no edit list, so all streams and the chapters are delayed by the audio's lead.
        let is_matroska = request.container == Container::Matroska;
        let delay_ms = if is_matroska { rescale(muxer.get_lead(), 1, 1000) as u64 } else { 0 };
        std::fs::write(&metadata_path, write_metadata(request, delay_ms))?;
        // With an input thread, ffmpeg 5 sleeps for 10 ms whenever its short queue is empty.
        let mut invocation = Invocation::new_ffmpeg()
            .add_options("-copyts -thread_queue_size 0 -f mp4 -i pipe:0 -f ffmetadata")
            .add_input(&metadata_path, "ffmetadata");
        for (index, subtitle) in request.subtitles.iter().enumerate() {
            let path = directory.path().join(index.to_string());
            std::fs::write(&path, convert_document(&subtitle.document, request.container)?)?;
            invocation = invocation.add_options("-f srt").add_input(&path, "srt");
        }
        invocation = invocation.add_options("-map 0 -map_metadata:g 1 -map_chapters 1 -c copy");
        // ffmpeg 5 reads Opus packets without durations, and would cut the last one off.
        invocation = invocation.add_argument(
            "-bsf:a",
            r"setts=duration=if(DURATION+not(N)\,DURATION\,PTS-PREV_INPTS)",
        );
        for (index, subtitle) in request.subtitles.iter().enumerate() {
            let option = format!("-metadata:s:s:{index}");
            let language = convert_to_container_code(subtitle.language);
            invocation = invocation
                .add_options(&format!("-map {} {option} language={language}", index + 2))
                .add_argument(&option, format!("title={}", subtitle.label.replace('\0', "")));
        }
        let process = invocation
            .add_options(&format!("-output_ts_offset {delay_ms}ms"))
            .add_options(match request.container {
                // In the default time base, a pause of 36 minutes overflows a sample's duration.
                Container::Mp4 => "-c:s mov_text -time_base:s 1/1000 -f mp4",
                Container::Matroska => "-f matroska",
            })
            .add_output(request.output_path)
            .spawn("writing the output file")?;
        let mut export = Self { process, muxer, _input_directory: directory };
        let stdin = export.process.get_stdin().expect("standard input is piped");
        let result = export.muxer.write_header(stdin);
        export.explain_failure(result).map(|()| export)
    }

    /// Writes the next segment of the track at `track_index`. The caller interleaves tracks by time.
    pub fn write_segment(&mut self, track_index: usize, segment: &[u8]) -> Result<(), MediaError> {
        let stdin = self.process.get_stdin().expect("standard input is open until `finish`");
        let result = self.muxer.write_segment(stdin, track_index, segment);
        self.explain_failure(result)
    }

    /// Replaces a broken pipe with the reason why ffmpeg stopped, such as a full disk.
    fn explain_failure(&mut self, result: Result<(), PackagingError>) -> Result<(), MediaError> {
        if let Err(PackagingError::Io(_)) = result {
            self.process.wait()?;
        }
        Ok(result?)
    }

    pub fn finish(mut self) -> Result<(), MediaError> {
        // After an error of its own, a muxer alters or drops data, and ffmpeg still exits with 0.
        let is_muxer_error =
            |line: &&str| line.starts_with("[mp4 @") || line.starts_with("[matroska @");
        match self.process.wait()?.lines().find(is_muxer_error) {
            Some(line) => Err(MediaError::ProgramFailed {
                program: "ffmpeg",
                action: "writing the output file".into(),
                diagnostics: strip_log_prefix(line).into(),
            }),
            None => Ok(()),
        }
    }
}

/// Writes the name and the chapters in ffmpeg's metadata format.
fn write_metadata(request: &ExportRequest, delay_ms: u64) -> String {
    let escape = |text: &str| -> String {
        let printable = text.replace(char::is_control, " ");
        let prefix = |letter| "=;#\\".contains(letter).then_some('\\');
        // The trailing space keeps a final backslash from escaping the line break.
        let suffix = text.ends_with('\\').then_some(' ');
        printable.chars().flat_map(|c| prefix(c).into_iter().chain([c])).chain(suffix).collect()
    };
    let mut text = format!(";FFMETADATA1\ntitle={}\n", escape(request.name));
    for ExportChapter { title, times_ms: Range { start, end } } in request.chapters {
        let (title, end) = (escape(title), end + delay_ms);
        let start = if *start == 0 { 0 } else { start + delay_ms };
        let _ =
            write!(text, "[CHAPTER]\nTIMEBASE=1/1000\nSTART={start}\nEND={end}\ntitle={title}\n");
    }
    text
}
