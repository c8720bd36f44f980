//! Child processes of ffmpeg and ffprobe.

use std::{
    ffi::{OsStr, OsString},
    fs::File,
    io::{BufReader, Read, Seek},
    path::Path,
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
};

use crate::MediaError;

/// Demuxers for sources. Playlist formats are absent, because they would open other files.
pub(crate) const FILM_FORMATS: &str = "mov,matroska,avi,mpegts,mpeg,mxf,flv,ogg,asf,dv";

/// Bytes of pipe buffer. With the default, context switches limit a remux.
#[cfg(target_os = "linux")]
const PIPE_CAPACITY: usize = 1 << 20;

/// Bytes of a child's standard error that are examined, from the end.
const MAX_DIAGNOSTICS_LENGTH: u64 = 1 << 20;

/// Returns `path` in a form that ffmpeg takes for neither an option nor a URL.
pub(crate) fn to_file_url(path: &Path) -> OsString {
    [OsStr::new("file:"), path.as_os_str()].join(OsStr::new(""))
}

pub(crate) struct Invocation {
    program: &'static str,
    command: Command,
}

impl Invocation {
    pub(crate) fn new_ffmpeg() -> Self {
        Self::new("ffmpeg").add_options("-nostdin -v error")
    }

    pub(crate) fn new_ffprobe() -> Self {
        Self::new("ffprobe").add_options("-v warning")
    }

    fn new(program: &'static str) -> Self {
        let mut command = Command::new(program);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        Self { program, command }
    }

    /// Adds space-separated arguments. Text from users goes through `add_argument`.
    pub(crate) fn add_options(mut self, options: &str) -> Self {
        self.command.args(options.split_whitespace());
        self
    }

    pub(crate) fn add_argument(mut self, option: &str, value: impl AsRef<OsStr>) -> Self {
        self.command.arg(option).arg(value);
        self
    }

    pub(crate) fn add_input(self, path: &Path, formats: &str) -> Self {
        self.add_options("-protocol_whitelist file")
            .add_argument("-format_whitelist", formats)
            .add_argument("-i", to_file_url(path))
    }

    pub(crate) fn add_output(self, path: &Path) -> Self {
        self.add_argument("-y", to_file_url(path))
    }

    pub(crate) fn set_stdin(mut self, file: File) -> Self {
        self.command.stdin(file);
        self
    }

    /// Starts the process. `action` completes the sentence "ffmpeg failed while ...".
    pub(crate) fn spawn(mut self, action: impl Into<String>) -> Result<Process, MediaError> {
        let Self { program, .. } = self;
        let stderr = tempfile::tempfile()?;
        let mut child = (self.command.stderr(stderr.try_clone()?).spawn())
            .map_err(|cause| MediaError::MissingProgram { program, cause })?;
        let stdout = child.stdout.take().expect("standard output is piped");
        #[cfg(target_os = "linux")]
        {
            // A refusal, at the user's limit of pipe memory, costs only speed.
            use rustix::pipe::fcntl_setpipe_size;
            let _ = fcntl_setpipe_size(&stdout, PIPE_CAPACITY);
            let _ = child.stdin.as_ref().map(|stdin| fcntl_setpipe_size(stdin, PIPE_CAPACITY));
        }
        Ok(Process {
            program,
            action: action.into(),
            child,
            stdout: BufReader::new(stdout),
            stderr,
        })
    }

    /// Runs the process to its end and returns its standard output.
    pub(crate) fn run(self, action: impl Into<String>) -> Result<Vec<u8>, MediaError> {
        let mut process = self.spawn(action)?;
        let mut output = Vec::new();
        process.stdout.read_to_end(&mut output)?;
        process.wait()?;
        Ok(output)
    }
}

/// A running child, which is killed on drop.
pub(crate) struct Process {
    program: &'static str,
    action: String,
    child: Child,
    pub(crate) stdout: BufReader<ChildStdout>,
    stderr: File,
}

impl Process {
    pub(crate) fn get_stdin(&mut self) -> Option<&mut ChildStdin> {
        self.child.stdin.as_mut()
    }

    /// Closes standard input, waits for a successful exit and returns standard error.
    pub(crate) fn wait(&mut self) -> Result<String, MediaError> {
        let status = self.child.wait()?;
        let length = self.stderr.stream_position()?;
        self.stderr.seek_relative(-(length.min(MAX_DIAGNOSTICS_LENGTH) as i64))?;
        let mut bytes = Vec::new();
        self.stderr.read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes).into_owned();
        if status.success() {
            return Ok(text);
        }
        let lines: Vec<_> = text.lines().map(strip_log_prefix).collect();
        let mut diagnostics = lines[lines.len().saturating_sub(4)..].join("; ");
        if diagnostics.is_empty() {
            diagnostics = status.to_string();
        }
        let action = self.action.clone();
        Err(MediaError::ProgramFailed { program: self.program, action, diagnostics })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Removes a prefix such as `[matroska,webm @ 0x55d0] `.
pub(crate) fn strip_log_prefix(line: &str) -> &str {
    let message = line.strip_prefix('[').and_then(|rest| rest.split_once("] "));
    message.map_or(line, |(_, message)| message).trim()
}
