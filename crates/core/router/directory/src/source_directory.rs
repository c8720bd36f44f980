//! The view of the directory that serves readers. It cannot start a copy or a deletion.

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::signal::Source;

pub trait SourceDirectory {
    /// Returns the counted holders, fastest first, and then the fallback sources.
    fn get_sources(&self, serial: PackSerial) -> Vec<Source>;

    /// Returns whether `peer` is a responsive, trusted archive whose copy of the pack is not excluded.
    fn is_intact_archive(&self, peer: PeerId, serial: PackSerial) -> bool;

    /// Returns this gateway's tabs that may cache hot packs: counted, and known to be direct.
    fn list_cache_tabs(&self) -> Box<dyn Iterator<Item = Source> + '_>;

    /// Returns `peer` if it is still one of [`Self::list_cache_tabs`].
    fn get_cache_tab(&self, peer: PeerId) -> Option<Source>;

    /// Returns whether `peer` is a tab of this gateway that is silent or paused, and so accepts no channel.
    fn is_unresponsive(&self, peer: PeerId) -> bool;

    /// Records that a viewer requested `byte_count` bytes of a pack.
    fn record_demand(&mut self, serial: PackSerial, byte_count: u64);

    /// Has the gateway of `peer` challenge it. A false report has no effect on the tab.
    fn report_source(&mut self, peer: PeerId, serial: PackSerial);
}
