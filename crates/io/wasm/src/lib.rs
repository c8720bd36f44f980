//! The browser driver, with the volunteer tab, the viewer and Studio, which run on it in workers.

mod driver;
mod host;
mod host_events;
#[cfg(feature = "studio")]
pub mod studio;
#[cfg(feature = "tab")]
mod tab;
#[cfg(feature = "viewer")]
mod viewer;

pub use host::Host;
pub use host_events::ConnectionEvents;
#[cfg(feature = "tab")]
pub use tab::{Volunteer, check_record, write_record};
#[cfg(feature = "viewer")]
pub use viewer::Viewer;
