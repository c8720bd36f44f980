//! Results of the queries about a title that every request repeats, shared between transactions.
//!
//! On PostgreSQL, a trigger replaces the catalog's tag with each change of [`CATALOG_TABLES`]. A
//! transaction reads that tag when it begins, so it gets the rows of its own snapshot, and conflicts
//! with a concurrent change as if it had read them.

use std::{
    num::NonZeroUsize,
    sync::{Arc, Mutex, PoisonError},
};

use super::values::{Row, Value};
use crate::error::ApiResult;

/// Of `revisions`, the tag covers only the columns that the trigger in `migrations/postgres/7.sql` names.
pub(super) const CATALOG_TABLES: [&str; 6] =
    ["titles", "revisions", "showings", "scope_losses", "former_free_subtitles", "posters"];

/// A title has about 8.
const MAX_RESULT_COUNT: NonZeroUsize = NonZeroUsize::new(2048).unwrap();

/// The catalog's tag, the query and its arguments.
type Key = (Arc<str>, &'static str, Vec<Value>);

pub(super) struct CatalogCache(Mutex<lru::LruCache<Key, Arc<[Row]>>>);

impl Default for CatalogCache {
    fn default() -> Self {
        Self(Mutex::new(lru::LruCache::new(MAX_RESULT_COUNT)))
    }
}

impl CatalogCache {
    pub(super) fn get_or_fetch(
        &self,
        key: Key,
        fetch_rows: impl FnOnce() -> ApiResult<Arc<[Row]>>,
    ) -> ApiResult<Arc<[Row]>> {
        let lock_cache = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(rows) = lock_cache().get(&key) {
            return Ok(rows.clone());
        }
        let rows = fetch_rows()?;
        lock_cache().put(key, rows.clone());
        Ok(rows)
    }
}
