//! Child processes of ffmpeg and ffprobe.

use std::{
    ffi::{OsStr, OsString},
    io::{self, BufRead, BufReader, Read, Write},
    os::fd::AsFd,
    path::Path,
    process::{Child, ChildStderr, ChildStdin, ChildStdout, Command, Stdio},
    sync::OnceLock,
    thread::JoinHandle,
};

use crate::MediaError;

/// Makes ffmpeg write one track in fragments of bounded size.
const FRAGMENT_OPTIONS: &str = "-map_metadata -1 -map_chapters -1 -fflags +bitexact -f mp4 \
    -movflags empty_moov+delay_moov+default_base_moof+skip_trailer -frag_duration 1000000 \
    -frag_size 4000000 -flush_packets 0";

/// Bytes of pipe buffer. With the default, context switches limit a remux.
#[cfg(target_os = "linux")]
const PIPE_CAPACITY: usize = 1 << 20;

/// Bytes of a child's standard error that are examined, from the end.
const MAX_DIAGNOSTICS_LENGTH: usize = 1 << 20;

/// Messages of failed writes. ffmpeg 5 can exit with status 0 after them.
const STORAGE_ERRORS: [&str; 3] = ["No space left on device", "quota exceeded", "File too large"];

/// Messages of other system errors, which say nothing about the source's content.
const SYSTEM_ERRORS: [&str; 9] = [
    "Input/output error",
    "Cannot allocate memory",
    "Too many open files",
    "Resource temporarily unavailable",
    "Read-only file system",
    "Stale file handle",
    "Permission denied",
    "No such file or directory",
    "Transport endpoint is not connected",
];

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

    /// Adds an output for `TrackPart::read`, in the directory given to `run_pipeline`.
    pub(crate) fn add_track_output(self, output_index: usize) -> Self {
        self.add_options(FRAGMENT_OPTIONS).add_output(output_index.to_string().as_ref())
    }

    /// Starts the process. `action` completes the sentence "ffmpeg failed while ...".
    pub(crate) fn spawn(mut self, action: impl Into<String>) -> Result<Process, MediaError> {
        let Self { program, .. } = self;
        let action = action.into();
        // A file would lose the messages when its disk is full.
        let spawned = self.command.stderr(Stdio::piped()).spawn();
        let mut child = spawned.map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => MediaError::MissingProgram { program, cause },
            _ => MediaError::SystemFailure {
                program,
                action: action.clone(),
                diagnostics: cause.to_string(),
            },
        })?;
        let stdout = child.stdout.take().expect("standard output is piped");
        let stderr = child.stderr.take().expect("standard error is piped");
        #[cfg(target_os = "linux")]
        {
            // A refusal, at the user's limit of pipe memory, costs only speed.
            use rustix::pipe::fcntl_setpipe_size;
            let _ = fcntl_setpipe_size(&stdout, PIPE_CAPACITY);
            let _ = child.stdin.as_ref().map(|stdin| fcntl_setpipe_size(stdin, PIPE_CAPACITY));
        }
        let stdout = BufReader::new(stdout);
        let mut process = Process { program, action, child, stdout, stderr_reader: None };
        process.stderr_reader = Some(std::thread::Builder::new().spawn(|| read_tail(stderr))?);
        Ok(process)
    }

    /// Runs the process to its end and returns its standard output.
    pub(crate) fn run(self, action: impl Into<String>) -> Result<Vec<u8>, MediaError> {
        self.spawn(action)?.collect_output(&[])
    }
}

/// Reads `stderr` to its end, and returns at least its last `MAX_DIAGNOSTICS_LENGTH` bytes.
fn read_tail(mut stderr: ChildStderr) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    while (&mut stderr).take(MAX_DIAGNOSTICS_LENGTH as u64).read_to_end(&mut bytes)? > 0 {
        bytes.drain(..bytes.len().saturating_sub(MAX_DIAGNOSTICS_LENGTH));
    }
    Ok(bytes)
}

/// Returns a name for the result of `pipeline`: a hash of the program versions, of `input_name` and
/// of all arguments but file names. The work directory identifies the content of each input.
pub(crate) fn compute_step_key<'a>(
    input_name: &str,
    pipeline: impl IntoIterator<Item = &'a Invocation>,
) -> Result<String, MediaError> {
    static FFMPEG_VERSION: OnceLock<Vec<u8>> = OnceLock::new();
    let version = match FFMPEG_VERSION.get() {
        Some(version) => version,
        None => {
            let text =
                Invocation::new_ffmpeg().add_options("-version").run("printing its version")?;
            FFMPEG_VERSION.get_or_init(|| text)
        }
    };
    let mut hasher = blake3::Hasher::new();
    hasher.update(env!("CARGO_PKG_VERSION").as_bytes()).update(version);
    hasher.update(input_name.as_bytes()).update(&[0]);
    let arguments = pipeline.into_iter().flat_map(|invocation| invocation.command.get_args());
    for argument in arguments.map(OsStr::as_encoded_bytes) {
        if !argument.starts_with(b"file:") {
            hasher.update(argument).update(&[0]);
        }
    }
    Ok(hasher.finalize().to_string())
}

/// Starts processes in `directory`, each reading the standard output of the previous one.
pub(crate) fn spawn_pipeline(
    pipeline: impl Iterator<Item = Invocation>,
    directory: &Path,
    action: &str,
) -> Result<Vec<Process>, MediaError> {
    let mut processes: Vec<Process> = Vec::new();
    for mut invocation in pipeline {
        if let Some(previous) = processes.last() {
            invocation.command.stdin(previous.stdout.get_ref().as_fd().try_clone_to_owned()?);
        }
        invocation.command.current_dir(directory);
        processes.push(invocation.spawn(action)?);
    }
    Ok(processes)
}

/// Runs the ffmpeg processes of [`spawn_pipeline`] to their end, and returns their messages.
/// `report_time` receives the microseconds that the last one has written, and at its end `i64::MAX`.
pub(crate) fn run_pipeline(
    mut pipeline: Vec<Invocation>,
    directory: &Path,
    action: &str,
    report_time: &mut dyn FnMut(i64),
) -> Result<String, MediaError> {
    let last = pipeline.pop().expect("a pipeline has a process").add_options("-progress pipe:1");
    let mut processes = spawn_pipeline(pipeline.into_iter().chain([last]), directory, action)?;
    let last = processes.last_mut().expect("a pipeline has a process");
    for line in (&mut last.stdout).lines() {
        if let Some(Ok(time)) = line?.strip_prefix("out_time_us=").map(str::parse) {
            report_time(time);
        }
    }
    let mut log = String::new();
    for process in &mut processes {
        // Its reader may have finished early.
        std::io::copy(&mut process.stdout, &mut std::io::sink())?;
        log += &process.wait()?;
    }
    report_time(i64::MAX);
    Ok(log)
}

/// A running child, which is killed on drop.
pub(crate) struct Process {
    program: &'static str,
    action: String,
    child: Child,
    pub(crate) stdout: BufReader<ChildStdout>,
    /// `None` once the process has been waited for.
    stderr_reader: Option<JoinHandle<io::Result<Vec<u8>>>>,
}

impl Process {
    pub(crate) fn get_stdin(&mut self) -> Option<&mut ChildStdin> {
        self.child.stdin.as_mut()
    }

    /// Writes `input`, waits for a successful exit and returns standard output.
    pub(crate) fn collect_output(mut self, input: &[u8]) -> Result<Vec<u8>, MediaError> {
        let (stdin, mut output) = (self.child.stdin.take(), Vec::new());
        std::thread::scope(|scope| {
            // A write fails only if the process has exited, whose status then has the cause.
            scope.spawn(move || stdin.map(|mut stdin| stdin.write_all(input)));
            self.stdout.read_to_end(&mut output)
        })?;
        self.wait().map(|_| output)
    }

    /// Closes standard input, waits for a successful exit and returns standard error.
    pub(crate) fn wait(&mut self) -> Result<String, MediaError> {
        let status = self.child.wait()?;
        let reader = self.stderr_reader.take();
        let bytes = reader.map(|reader| reader.join().expect("read_tail does not panic"));
        let text = String::from_utf8_lossy(&bytes.transpose()?.unwrap_or_default()).into_owned();
        let find_error = |messages: &[&str]| {
            text.lines().find(|line| messages.iter().any(|message| line.ends_with(message)))
        };
        // ffmpeg 5 logs a failure to finish a file, but can still exit with status 0.
        let is_write_error = |line: &str| {
            ["Error writing trailer", "Error closing file"]
                .iter()
                .any(|text| line.starts_with(text))
        };
        let storage_error = find_error(&STORAGE_ERRORS);
        if status.success() && storage_error.is_none() && !text.lines().any(is_write_error) {
            return Ok(text);
        }
        let (program, action) = (self.program, self.action.clone());
        // ffmpeg exits with 255 after a signal that it handles, and with 123 after several.
        let is_killed = matches!(status.code(), None | Some(123 | 255));
        let system_error = storage_error.or_else(|| find_error(&SYSTEM_ERRORS));
        if is_killed || system_error.is_some() {
            let diagnostics = system_error
                .map_or_else(|| status.to_string(), |line| strip_log_prefix(line).into());
            return Err(MediaError::SystemFailure { program, action, diagnostics });
        }
        if text.contains("No such filter: 'zscale'") {
            return Err(MediaError::MissingColorFilter);
        }
        let lines: Vec<_> = text.lines().map(strip_log_prefix).collect();
        let mut diagnostics = lines[lines.len().saturating_sub(4)..].join("; ");
        if diagnostics.is_empty() {
            diagnostics = status.to_string();
        }
        Err(MediaError::ProgramFailed { program, action, diagnostics })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Returns a binary search, as an ffmpeg expression, for the last of the sorted `cases` whose
/// threshold `variable` reaches. Its value is that case's expression.
pub(crate) fn create_lookup(variable: &str, cases: &[(i64, String)]) -> String {
    if let [(_, expression)] = cases {
        return expression.clone();
    }
    let (earlier, later) = cases.split_at(cases.len() / 2);
    let [below, above] = [earlier, later].map(|cases| create_lookup(variable, cases));
    format!("if(lt({variable},{}),{below},{above})", later[0].0)
}

/// Removes a prefix such as `[matroska,webm @ 0x55d0] `.
pub(crate) fn strip_log_prefix(line: &str) -> &str {
    let message = line.strip_prefix('[').and_then(|rest| rest.split_once("] "));
    message.map_or(line, |(_, message)| message).trim()
}
