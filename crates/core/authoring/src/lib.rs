//! What the command line and Studio both do with an owner's titles, without I/O.
//!
//! Both derive a title's identity and its sources here, so one file is one title from either.

mod chapter_titles;
pub mod history;
pub mod identity;
pub mod outcome;
pub mod revision;
pub mod screener;
pub mod source;
pub mod summary;
pub mod tracks;
