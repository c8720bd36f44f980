//! Input files, and the checks that what is saved is what was hashed.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use blindcast_authoring::identity::{BLOCK_LENGTH, HashedInput, InputHasher, InputKind};
use blindcast_keys::RootSecret;
use blindcast_media::PackageOptions;

use crate::progress::ProgressDisplay;

/// The inode number and change time of a file. Unlike the modification time, no program sets them.
pub(crate) type FileVersion = (u64, i64, i64);

/// An open regular file that has been hashed.
pub(crate) struct InputFile {
    pub(crate) path: PathBuf,
    pub(crate) content: HashedInput,
    pub(crate) version: FileVersion,
    file: File,
}

impl InputFile {
    pub(crate) fn open(
        path: &Path,
        owner: &RootSecret,
        kind: InputKind,
        display: &ProgressDisplay,
    ) -> anyhow::Result<Self> {
        let describe_failure = || format!("cannot read {}", path.display());
        // Opening a named pipe would block, so the type is checked first.
        let is_file = fs::metadata(path).with_context(describe_failure)?.is_file();
        ensure!(is_file, "{} is not a regular file", path.display());
        let file = File::open(path).with_context(describe_failure)?;
        let metadata = file.metadata()?;
        let mut reader = display.wrap_file(&file, metadata.len());
        let mut hasher = InputHasher::new(owner, kind);
        let mut block = Vec::with_capacity(BLOCK_LENGTH as usize);
        let content = loop {
            block.clear();
            let reading = reader.by_ref().take(BLOCK_LENGTH).read_to_end(&mut block);
            reading.with_context(describe_failure)?;
            if let Some(content) = hasher.add_block(&block) {
                break content;
            }
        };
        drop(reader);
        Ok(Self { path: path.into(), content, version: get_version(&metadata), file })
    }

    /// Fills `buffer` with a whole block, and fails unless it is the one that was hashed.
    pub(crate) fn read_block(&self, index: usize, buffer: &mut [u8]) -> io::Result<()> {
        if self.file.metadata()?.len() == self.content.length {
            self.file.read_exact_at(buffer, index as u64 * BLOCK_LENGTH)?;
            if self.content.has_block(index, buffer) {
                return Ok(());
            }
        }
        Err(self.create_change_error())
    }

    /// Fails if the file has been written since it was opened.
    pub(crate) fn check_version(&self) -> io::Result<()> {
        let is_same = get_version(&fs::metadata(&self.path)?) == self.version;
        if is_same { Ok(()) } else { Err(self.create_change_error()) }
    }

    /// Fails if another program may have read other bytes than those that were hashed. The version
    /// shows a change that was undone, and the hashes one that the file system did not record.
    pub(crate) fn check_unchanged(&self) -> io::Result<()> {
        let mut buffer = vec![0; BLOCK_LENGTH as usize];
        for (index, length) in self.content.list_block_lengths().enumerate() {
            self.read_block(index, &mut buffer[..length as usize])?;
        }
        self.check_version()
    }

    fn create_change_error(&self) -> io::Error {
        io::Error::other(format!("{} changed during the upload", self.path.display()))
    }
}

fn get_version(metadata: &fs::Metadata) -> FileVersion {
    (metadata.ino(), metadata.ctime(), metadata.ctime_nsec())
}

/// The subtitle and audio files of a command, with their languages, in language order.
pub(crate) struct TrackFiles(pub(crate) Vec<(String, InputFile)>);

impl TrackFiles {
    pub(crate) fn open(
        options: &PackageOptions,
        owner: &RootSecret,
        display: &ProgressDisplay,
    ) -> anyhow::Result<Self> {
        let mut files = Vec::new();
        for (tracks, kind) in
            [(&options.subtitles, InputKind::Subtitles), (&options.audio, InputKind::Audio)]
        {
            for track in tracks {
                files.push((
                    track.language.clone(),
                    InputFile::open(&track.path, owner, kind, display)?,
                ));
            }
        }
        files.sort_by(|(first, _), (second, _)| first.cmp(second));
        Ok(Self(files))
    }

    pub(crate) fn list_digests(&self) -> Vec<(&str, [u8; 32])> {
        self.0.iter().map(|(language, file)| (&**language, file.content.digest.0)).collect()
    }

    pub(crate) fn check_unchanged(&self) -> io::Result<()> {
        self.0.iter().try_for_each(|(_, file)| file.check_unchanged())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_an_overwrite_that_keeps_the_length_and_modification_time() {
        let temporary = tempfile::NamedTempFile::new().unwrap();
        let (file, owner) = (temporary.as_file(), RootSecret::from_bytes([1; 32]));
        file.set_len(2 * BLOCK_LENGTH + 5).unwrap();
        let input =
            InputFile::open(temporary.path(), &owner, InputKind::Raw, &ProgressDisplay::new())
                .unwrap();
        input.check_unchanged().unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        let overwrite_byte = |value| {
            file.write_all_at(&[value], BLOCK_LENGTH + 7).unwrap();
            file.set_modified(modified).unwrap();
        };
        overwrite_byte(1);
        let mut buffer = vec![0; BLOCK_LENGTH as usize];
        input.read_block(0, &mut buffer).unwrap();
        assert!(input.read_block(1, &mut buffer).is_err());

        // The change time has the resolution of the kernel's tick.
        while get_version(&file.metadata().unwrap()) == input.version {
            overwrite_byte(1);
        }
        overwrite_byte(0);
        assert!(input.check_unchanged().is_err(), "ffmpeg may have read the undone change");
    }
}
