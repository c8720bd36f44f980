//! The member's files. Every read is checked against the hashing, so what is saved is what was hashed.

use std::{
    io,
    sync::{Arc, Mutex},
};

use anyhow::anyhow;
use blindcast_authoring::identity::{BLOCK_LENGTH, HashedInput, InputHasher, InputKind};
use wasm_bindgen::prelude::*;

use super::{environment::RandomAccessFile, error::StudioResult, session::Studio};

/// Hashes a file in steps, between which the worker handles its events.
#[wasm_bindgen]
pub struct InputReader {
    file: RandomAccessFile,
    hasher: InputHasher,
    length: u64,
    offset: u64,
}

#[wasm_bindgen]
impl InputReader {
    #[wasm_bindgen(constructor)]
    pub fn new(
        studio: &Studio,
        file: RandomAccessFile,
        length: f64,
        kind: &str,
    ) -> StudioResult<InputReader> {
        let kind = match kind {
            "film" => InputKind::Film,
            "raw" => InputKind::Raw,
            "subtitle" => InputKind::Subtitles,
            "audio" => InputKind::Audio,
            _ => return Err(anyhow!("unknown input kind {kind:?}").into()),
        };
        Ok(Self {
            file,
            hasher: InputHasher::new(&studio.owner, kind),
            length: length as u64,
            offset: 0,
        })
    }

    /// Returns the file after its last block.
    #[wasm_bindgen(js_name = hashBlock)]
    pub fn hash_block(&mut self) -> StudioResult<Option<InputFile>> {
        let mut block = vec![0; BLOCK_LENGTH.min(self.length - self.offset) as usize];
        self.file.read_exact_at(&mut block, self.offset)?;
        self.offset += block.len() as u64;
        Ok(self.hasher.add_block(&block).map(|content| InputFile {
            file: self.file.clone(),
            content: content.into(),
            cached_block: Arc::default(),
        }))
    }

    #[wasm_bindgen(js_name = getOffset)]
    pub fn get_offset(&self) -> f64 {
        self.offset as f64
    }
}

struct Block {
    index: usize,
    bytes: Vec<u8>,
}

#[wasm_bindgen]
#[derive(Clone)]
pub struct InputFile {
    file: RandomAccessFile,
    pub(super) content: Arc<HashedInput>,
    cached_block: Arc<Mutex<Option<Block>>>,
}

#[wasm_bindgen]
impl InputFile {
    #[wasm_bindgen(js_name = getTitleId)]
    pub fn get_title_id(&self) -> String {
        self.content.digest.to_title_id().to_string()
    }

    /// The result is shorter than the range at the end of the file.
    #[wasm_bindgen(js_name = readRange)]
    pub fn read_range_for_page(&self, start: f64, end: f64) -> StudioResult<Vec<u8>> {
        Ok(self.read_range(start as u64, end as u64)?)
    }
}

impl InputFile {
    pub(super) fn read_block(&self, index: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, index as u64 * BLOCK_LENGTH)?;
        if !self.content.has_block(index, buffer) {
            return Err(io::Error::other("the file changed during the upload"));
        }
        Ok(())
    }

    pub(super) fn read_range(&self, start: u64, end: u64) -> io::Result<Vec<u8>> {
        let end = end.min(self.content.length);
        let mut cached_block = self.cached_block.lock().expect("no holder of the lock panics");
        let mut output = Vec::with_capacity(end.saturating_sub(start) as usize);
        while start + (output.len() as u64) < end {
            let position = start + output.len() as u64;
            let (index, skipped) = ((position / BLOCK_LENGTH) as usize, position % BLOCK_LENGTH);
            let get_length_until =
                |limit: u64| BLOCK_LENGTH.min(limit - (position - skipped)) as usize;
            let block = match cached_block.take().filter(|block| block.index == index) {
                Some(block) => block,
                None => {
                    let mut bytes = vec![0; get_length_until(self.content.length)];
                    self.read_block(index, &mut bytes)?;
                    Block { index, bytes }
                }
            };
            output.extend_from_slice(&block.bytes[skipped as usize..get_length_until(end)]);
            *cached_block = Some(block);
        }
        Ok(output)
    }
}
