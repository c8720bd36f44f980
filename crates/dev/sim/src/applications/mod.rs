//! The disks and event handlers around each kind of node.

mod client;
mod edge;
mod router;
mod tab;
mod withdrawal;

pub use self::tab::TabSpecification;
pub(crate) use self::{
    client::{
        CustomApplication, DeviceApplication, RequestApplication, SUCCESSOR_DELAY, SharedTitle,
        Successors, VerifierApplication, ViewerApplication,
    },
    edge::EdgeApplication,
    router::RouterApplication,
    tab::{ContentPool, TabApplication},
    withdrawal::{PersistentViewer, WithdrawingOwner},
};
