//! Has each new channel of a seek send a first block as it opens.
//!
//! Slow start then begins a round trip before the viewer's first request arrives. One block is enough for that
//! round trip, and delays no reply behind it (journal/crowd-caches.md).

use blindcast_format::{BlockRange, PeerId};
use blindcast_protocol::{
    RequestId,
    locate::{ChannelPush, LANE_COUNT, Locate, Located, ReadMode, list_block_ranges},
    signal::OfferId,
    transfer::{Read, ReadOrigin},
};
use blindcast_transfer::{Affinity, UNIT_BLOCK_COUNT, list_seek_units};

use crate::hot::create_prefetch;

/// Returns `Located::channel_pushes`. Their blocks are among those that no router pushes.
pub(crate) fn plan_channel_pushes(
    locate: &Locate,
    located: &Located,
    request: RequestId,
) -> Vec<ChannelPush> {
    // An edge delivers the first blocks before a channel opens.
    if locate.mode != ReadMode::Seek
        || locate.urgent_percent.is_none()
        || located.forwarded_offers.is_empty()
        || located.range_offers.iter().any(|offer| offer.is_edge)
    {
        return Vec::new();
    }
    let ranges = list_block_ranges(&located.chunks);
    let longest = ranges.iter().max_by_key(|(_, blocks)| blocks.len()).map(|(pack, _)| pack.serial);
    let Some(sources) = (located.packs.iter().find(|sources| sources.is_hot))
        .or_else(|| located.packs.iter().find(|sources| Some(sources.serial) == longest))
    else {
        return Vec::new();
    };
    let router_pushes = located.pushes.iter().filter(|push| push.pack.serial == sources.serial);
    let units = (ranges.into_iter().filter(|(pack, _)| pack.serial == sources.serial))
        .flat_map(|(pack, blocks)| list_seek_units(&located.chunks, locate.layout, pack, blocks))
        .flat_map(|unit| unit.split(if sources.is_hot { UNIT_BLOCK_COUNT } else { 1 }))
        .filter(|unit| {
            router_pushes
                .clone()
                .all(|push| push.units.iter().all(|pushed| pushed.intersect(*unit).is_empty()))
        });
    let list_offers = |peer: PeerId| {
        let offers = located.forwarded_offers.iter().filter(move |(_, to)| to.id == peer);
        offers.map(|(offer, _)| *offer)
    };
    let create_push = |(offer, blocks): (OfferId, BlockRange)| ChannelPush {
        offer,
        request,
        serial: sources.serial,
        blocks,
    };
    if !sources.is_hot {
        let offers = sources.holders.iter().flat_map(|holder| list_offers(holder.get_id()));
        return offers.zip(units).map(create_push).collect();
    }
    let mut caches = located.lanes.clone();
    let assign_first_block = |unit: BlockRange| {
        let lane = Affinity::get_residue(unit, LANE_COUNT as u32) as usize;
        let cache = caches.get_mut(lane)?.take()?;
        list_offers(cache.get_id()).next().zip(unit.split(1).next())
    };
    units.filter_map(assign_first_block).map(create_push).collect()
}

/// Returns the read with which the channel of `offer` starts, if it has a push.
pub(crate) fn create_first_read(located: &Located, offer: OfferId) -> Option<Box<Read>> {
    let push = located.channel_pushes.iter().find(|push| push.offer == offer)?;
    let pack = located.chunks.iter().find(|chunk| chunk.pack.serial == push.serial)?.pack;
    let is_hot = located.packs.iter().find(|sources| sources.serial == push.serial)?.is_hot;
    Some(Box::new(Read {
        request: push.request,
        origin: if is_hot { ReadOrigin::Upstream } else { ReadOrigin::Store },
        capability: Some(located.capability.clone()),
        ..create_prefetch(pack, &[push.blocks])
    }))
}
