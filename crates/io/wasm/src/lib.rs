//! The browser driver, with the volunteer tab and the viewer that run on it in dedicated workers.

mod driver;
mod host;
#[cfg(feature = "tab")]
mod tab;
#[cfg(feature = "viewer")]
mod viewer;

pub use driver::LinkEvents;
pub use host::Host;
#[cfg(feature = "tab")]
pub use tab::{Volunteer, check_record, write_record};
#[cfg(feature = "viewer")]
pub use viewer::Viewer;
