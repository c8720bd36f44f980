//! One router process, and the faults of its disk.

use std::{
    fs,
    io::{self, Write},
    net::TcpStream,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use blindcast_router::RouterConfig;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{ChildGuard, create_command, wait_until};

pub(crate) struct Router {
    pub(crate) config_path: PathBuf,
    pub(crate) config: RouterConfig,
    pub(crate) log: PathBuf,
    pub(crate) pid: Pid,
    /// Set once the test has started the router itself.
    pub(crate) child: Option<ChildGuard>,
}

impl Router {
    pub(crate) fn send_signal(&self, signal: Signal) {
        kill_process(self.pid, signal).unwrap();
    }

    pub(crate) fn wait_for_exit(&mut self) {
        match &mut self.child {
            Some(child) => wait_until("the router exits", || child.0.try_wait().unwrap().is_some()),
            None => wait_until("the router exits", || {
                // Its files stay locked until its main thread is a zombie and the others are gone.
                let Ok(status) = fs::read_to_string(format!("/proc/{}/status", self.pid)) else {
                    return true;
                };
                status.contains("State:\tZ") && status.contains("Threads:\t1\n")
            }),
        }
    }

    pub(crate) fn stop(&mut self, signal: Signal) {
        self.send_signal(signal);
        self.wait_for_exit();
    }

    pub(crate) fn start(&mut self) {
        let log = fs::OpenOptions::new().create(true).append(true).open(&self.log).unwrap();
        self.spawn(create_command().stderr(log));
    }

    /// Starts the router from a shell, after the command `setup`.
    pub(crate) fn start_after(&mut self, setup: &str, stderr: Stdio) {
        let script = format!(r#"{setup}; exec "$0" "$@""#);
        let arguments = ["-c", &script, env!("CARGO_BIN_EXE_blindcast")];
        self.spawn(Command::new("sh").args(arguments).stderr(stderr));
    }

    fn spawn(&mut self, command: &mut Command) {
        command.args(["router", "--config-file"]).arg(&self.config_path).stdout(Stdio::null());
        let child = command.spawn().unwrap();
        self.pid = Pid::from_child(&child);
        self.child = Some(ChildGuard(child));
    }

    pub(crate) fn fetch_response(&self, path: &str) -> io::Result<String> {
        let mut stream = TcpStream::connect(self.config.listen_address)?;
        stream.set_read_timeout(Some(Duration::from_secs(10)))?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        io::read_to_string(stream)
    }

    /// Waits until the response to `GET path` contains `expected`.
    #[track_caller]
    pub(crate) fn wait_for_response(&self, path: &str, expected: &str) {
        wait_until(&format!("{path} says {expected:?}"), || {
            self.fetch_response(path).is_ok_and(|response| response.contains(expected))
        });
    }

    pub(crate) fn wipe(&self) {
        fs::remove_dir_all(&self.config.data_directory).unwrap();
    }

    pub(crate) fn read_disk(&self) -> Disk {
        let entries =
            fs::read_dir(&self.config.data_directory).unwrap().map(|entry| entry.unwrap().path());
        entries.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Like [`Self::read_disk`], and keeps the inodes alive for [`Self::roll_back_volume`].
    pub(crate) fn take_snapshot(&self) -> Disk {
        let disk = self.read_disk();
        for (path, _) in &disk {
            fs::hard_link(path, self.get_snapshot_path(path)).unwrap();
        }
        disk
    }

    fn get_snapshot_path(&self, path: &Path) -> PathBuf {
        self.config.data_directory.with_extension(path.file_name().unwrap())
    }

    /// Restores the files with their inodes and creation times, as a volume snapshot does.
    pub(crate) fn roll_back_volume(&self, disk: &Disk) {
        // The directory stays, or a router of another test could remove its rollback stamp as an orphan.
        for entry in fs::read_dir(&self.config.data_directory).unwrap() {
            fs::remove_file(entry.unwrap().path()).unwrap();
        }
        disk.iter().for_each(|(path, _)| fs::rename(self.get_snapshot_path(path), path).unwrap());
        self.write_disk(disk);
    }

    /// Returns the path of the router's rollback stamp.
    pub(crate) fn find_stamp_path(&self) -> Option<PathBuf> {
        let directory = self.config.data_directory.canonicalize().unwrap();
        let paths = fs::read_dir("/dev/shm").unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.to_string_lossy().contains("blindcast-witness-")).find(|path| {
            fs::read(path).is_ok_and(|bytes| bytes.ends_with(directory.as_os_str().as_bytes()))
        })
    }

    /// Removes the router's file in shared memory, as a reboot does.
    pub(crate) fn clear_shared_memory(&self) {
        fs::remove_file(self.find_stamp_path().expect("the router has a rollback stamp")).unwrap();
    }

    /// Writes the files back, over those that exist.
    pub(crate) fn write_disk(&self, disk: &Disk) {
        fs::create_dir_all(&self.config.data_directory).unwrap();
        disk.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

pub(crate) type Disk = Vec<(PathBuf, Vec<u8>)>;
