//! Has each new cache of a seek send a first block as its channel opens.
//!
//! Slow start then begins a round trip before the viewer's first request arrives. One block is enough for that
//! round trip, and delays no reply behind it (journal/crowd-caches.md).

use blindcast_format::PeerId;
use blindcast_protocol::{
    RequestId,
    locate::{ChannelPush, LANE_COUNT, Locate, Located, ReadMode, list_block_ranges},
    transfer::Read,
};
use blindcast_transfer::{Affinity, list_seek_units};

use crate::hot::create_prefetch;

/// Returns `Located::channel_pushes`: of each lane, the first block that no router pushes.
pub(crate) fn plan_channel_pushes(
    locate: &Locate,
    located: &Located,
    request: RequestId,
) -> Vec<ChannelPush> {
    let Some(sources) = located.packs.iter().find(|sources| sources.is_hot) else {
        return Vec::new();
    };
    // An edge delivers the first blocks before a channel opens.
    if locate.mode != ReadMode::Seek
        || locate.urgent_percent.is_none()
        || locate.is_downlink_slow
        || located.forwarded_offers.is_empty()
        || located.range_offers.iter().any(|offer| offer.is_edge)
    {
        return Vec::new();
    }
    let ranges = list_block_ranges(&located.chunks).into_iter();
    let ranges = ranges.filter(|(pack, _)| pack.serial == sources.serial);
    let units = ranges
        .flat_map(|(pack, blocks)| list_seek_units(&located.chunks, locate.layout, pack, blocks));
    let router_pushes = located.pushes.iter().filter(|push| push.pack.serial == sources.serial);
    let mut caches = located.lanes.clone();
    let mut pushes = Vec::new();
    for unit in units.filter(|unit| router_pushes.clone().all(|push| !push.units.contains(unit))) {
        let lane = Affinity::get_residue(unit, LANE_COUNT as u32) as usize;
        if let Some(cache) = caches.get_mut(lane).and_then(Option::take)
            && located.forwarded_offers.iter().any(|(_, address)| *address == cache.address)
            && let Some(blocks) = unit.split(1).next()
        {
            pushes.push(ChannelPush {
                peer: cache.get_id(),
                request,
                serial: sources.serial,
                blocks,
            });
        }
    }
    pushes
}

/// Returns the read with which the channel to `peer` starts, if it has a push.
pub(crate) fn create_first_read(located: &Located, peer: PeerId) -> Option<Box<Read>> {
    let push = located.channel_pushes.iter().find(|push| push.peer == peer)?;
    let pack = located.chunks.iter().find(|chunk| chunk.pack.serial == push.serial)?.pack;
    let capability = Some(located.capability.clone());
    Some(Box::new(Read {
        request: push.request,
        capability,
        ..create_prefetch(pack, &[push.blocks])
    }))
}
