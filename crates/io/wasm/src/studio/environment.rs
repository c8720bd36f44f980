//! The timers, storage and files that the worker supplies.

use std::{io, time::Duration};

use js_sys::{JsString, Promise};
use serde::{Serialize, de::DeserializeOwned};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

#[wasm_bindgen(typescript_custom_section)]
const INTERFACES: &str = r#"
export interface Environment {
    sleep(durationMs: number): Promise<void>;
    loadState(key: string): Promise<string | undefined>;
    saveState(key: string, value: string): Promise<void>;
}

export interface RandomAccessFile {
    /** Fills `buffer`, or throws. */
    readExact(offset: number, buffer: Uint8Array): void;
}

export interface WritableFile extends RandomAccessFile {
    writeAll(offset: number, bytes: Uint8Array): void;
}
"#;

#[wasm_bindgen]
extern "C" {
    #[derive(Clone)]
    #[wasm_bindgen(typescript_type = "Environment")]
    pub type Environment;

    #[wasm_bindgen(method, js_name = sleep)]
    fn start_timer(this: &Environment, duration_ms: f64) -> Promise;
    #[wasm_bindgen(method, catch, js_name = loadState)]
    async fn load_text(this: &Environment, key: &str) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch, js_name = saveState)]
    async fn save_text(this: &Environment, key: &str, value: &str) -> Result<JsValue, JsValue>;

    #[derive(Clone)]
    #[wasm_bindgen(typescript_type = "RandomAccessFile")]
    pub type RandomAccessFile;

    #[wasm_bindgen(method, catch, js_name = readExact)]
    fn fill_buffer(this: &RandomAccessFile, offset: f64, buffer: &mut [u8]) -> Result<(), JsValue>;

    #[derive(Clone)]
    #[wasm_bindgen(extends = RandomAccessFile, typescript_type = "WritableFile")]
    pub type WritableFile;

    #[wasm_bindgen(method, catch, js_name = writeAll)]
    fn write_bytes(this: &WritableFile, offset: f64, bytes: &[u8]) -> Result<(), JsValue>;

    #[wasm_bindgen(js_name = String)]
    fn convert_to_string(value: JsValue) -> JsString;
}

impl Environment {
    pub(super) async fn sleep(&self, duration: Duration) {
        let _ = JsFuture::from(self.start_timer(duration.as_secs_f64() * 1000.0)).await;
    }

    pub(super) async fn load_state<T: Default + DeserializeOwned>(
        &self,
        key: &str,
    ) -> anyhow::Result<T> {
        let text = self.load_text(key).await.map_err(convert_exception)?.as_string();
        Ok(text.map(|text| serde_json::from_str(&text)).transpose()?.unwrap_or_default())
    }

    pub(super) async fn save_state(&self, key: &str, value: &impl Serialize) -> anyhow::Result<()> {
        self.save_text(key, &serde_json::to_string(value)?).await.map_err(convert_exception)?;
        Ok(())
    }
}

impl RandomAccessFile {
    pub(super) fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.fill_buffer(offset as f64, buffer).map_err(convert_exception)
    }
}

impl WritableFile {
    pub(super) fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_bytes(offset as f64, bytes).map_err(convert_exception)
    }
}

fn convert_exception(exception: JsValue) -> io::Error {
    io::Error::other(String::from(convert_to_string(exception)))
}
