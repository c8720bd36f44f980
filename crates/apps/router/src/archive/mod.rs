//! The catalog's copy on archive nodes. See `journal/archived-catalog.md`.

mod comparison;
pub(crate) mod feed;
pub(crate) mod files;
pub(crate) mod replay;
