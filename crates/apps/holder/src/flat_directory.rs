//! A local object store whose listing ignores whatever else is on the volume.
//!
//! The listing of `LocalFileSystem` is recursive, and fails at an unreadable `lost+found`, a loop of
//! symbolic links or a name that is not UTF-8.

use std::{fmt, fs, io, ops::Range, path::PathBuf};

use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    local::LocalFileSystem, path::Path,
};
use tokio::{sync::mpsc, task::spawn_blocking};

/// Entries that the listing thread may read ahead.
const LISTING_BUFFER_COUNT: usize = 1024;

#[derive(Debug)]
pub(crate) struct FlatDirectory {
    path: PathBuf,
    files: LocalFileSystem,
}

impl FlatDirectory {
    pub(crate) fn open(path: &std::path::Path) -> Result<Self> {
        let files = LocalFileSystem::new_with_prefix(path)?.with_fsync(true);
        Ok(Self { path: path.to_owned(), files })
    }
}

/// A file whose size cannot be read is listed as empty, so that its first read reports the error.
fn describe_file(entry: fs::DirEntry) -> Option<ObjectMeta> {
    Some(ObjectMeta {
        location: Path::parse(entry.file_name().to_str()?).ok()?,
        size: fs::metadata(entry.path()).map_or(0, |metadata| metadata.len()),
        last_modified: Default::default(),
        e_tag: None,
        version: None,
    })
}

impl fmt::Display for FlatDirectory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.display().fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for FlatDirectory {
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        if prefix.is_some() {
            return self.files.list(prefix);
        }
        let (path, (sender, mut receiver)) =
            (self.path.clone(), mpsc::channel(LISTING_BUFFER_COUNT));
        spawn_blocking(move || {
            let send = |file: io::Result<ObjectMeta>| {
                let convert =
                    |error: io::Error| Error::Generic { store: "directory", source: error.into() };
                sender.blocking_send(file.map_err(convert)).is_ok()
            };
            match fs::read_dir(path) {
                Ok(entries) => {
                    entries.filter_map(|entry| entry.map(describe_file).transpose()).all(send)
                }
                Err(error) => send(Err(error)),
            }
        });
        stream::poll_fn(move |task| receiver.poll_recv(task)).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.files.list_with_delimiter(prefix).await
    }

    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.files.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.files.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.files.get_opts(path, options).await
    }

    async fn get_ranges(&self, path: &Path, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        self.files.get_ranges(path, ranges).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.files.delete_stream(paths)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.files.copy_opts(from, to, options).await
    }
}
