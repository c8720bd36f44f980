//! Copies of every saved pack and every manifest to the archive nodes of this gateway.

use std::collections::VecDeque;

use blindcast_catalog::{Change, PackStatus};
use blindcast_format::{MerkleRoot, PackSerial, PeerId};
use blindcast_protocol::{
    Priority,
    storage::{CopyOrder, GatewayMessage},
};
use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::{Gateway, Order};
use crate::storage::{Scope, pack_table::PackState};

/// First byte of an archived manifest. The rest is the postcard encoding of a `Revision`.
const MANIFEST_VERSION: u8 = 1;

const MANIFEST_PART_LENGTH: usize = 64 << 10;

/// Queue entries per tick that are examined, including those without a source.
const PACKS_PER_TICK: usize = 256;

#[derive(Default)]
pub(super) struct Archive {
    is_inventory_complete: bool,
    stored_manifests: FxHashSet<MerkleRoot>,
    pack_queue: VecDeque<PackSerial>,
    manifest_queue: VecDeque<MerkleRoot>,
    pending_manifest: Option<MerkleRoot>,
}

impl Archive {
    fn rebuild_queues(&mut self, scope: &Scope, peer: PeerId) {
        let packs = scope.directory.get_packs().list_live().filter(|(serial, entry)| {
            entry.state != PackState::Absent && !scope.directory.is_holder(peer, *serial)
        });
        self.pack_queue = packs.map(|(serial, _)| serial).collect();
        let roots = scope.catalog.list_revision_roots().into_iter();
        self.manifest_queue = roots.filter(|root| !self.stored_manifests.contains(root)).collect();
    }
}

impl Gateway {
    pub(super) fn add_archive_inventory(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serials: Vec<PackSerial>,
        manifests: Vec<MerkleRoot>,
        is_last: bool,
    ) {
        if !self.archives.contains_key(&peer) {
            return;
        }
        self.add_claims(scope, peer, serials);
        let Some(archive) = self.archives.get_mut(&peer) else { return };
        archive.stored_manifests.extend(manifests);
        archive.is_inventory_complete = is_last;
        if is_last {
            archive.rebuild_queues(scope, peer);
        }
    }

    pub(super) fn update_archives(&mut self, scope: &Scope, change: &Change) {
        for (&peer, archive) in
            self.archives.iter_mut().filter(|(_, archive)| archive.is_inventory_complete)
        {
            match *change {
                Change::PackAdded(live) => archive.pack_queue.push_front(live.pack.serial),
                Change::RevisionAdded(root) => archive.manifest_queue.push_back(root),
                Change::Reset => archive.rebuild_queues(scope, peer),
                _ => {}
            }
        }
    }

    pub(super) fn requeue_archive_pack(&mut self, peer: PeerId, serial: PackSerial) {
        if let Some(archive) = self.archives.get_mut(&peer) {
            archive.pack_queue.push_back(serial);
        }
    }

    pub(super) fn handle_manifest_stored(&mut self, peer: PeerId, root: MerkleRoot, is_ok: bool) {
        let Some(archive) = self.archives.get_mut(&peer) else { return };
        if archive.pending_manifest.take_if(|pending| *pending == root).is_some() {
            if is_ok {
                archive.stored_manifests.insert(root);
            } else {
                archive.manifest_queue.push_back(root);
            }
        }
    }

    pub(super) fn send_archive_orders(&mut self, scope: &mut Scope) {
        for (&peer, archive) in &mut self.archives {
            let Some(tab) = self.tabs.get_mut(&peer) else { continue };
            if !tab.record.is_responsive || tab.cooldown_end.is_some() {
                continue;
            }
            if archive.pending_manifest.is_none()
                && let Some(root) = archive.manifest_queue.pop_front()
                && let Some(revision) = scope.catalog.get_revision(root)
                && let Ok(encoding) = postcard::to_vec(&(MANIFEST_VERSION, &*revision))
            {
                archive.pending_manifest = Some(root);
                let mut remaining = Bytes::from(encoding);
                while !remaining.is_empty() {
                    let bytes = remaining.split_to(remaining.len().min(MANIFEST_PART_LENGTH));
                    let part =
                        GatewayMessage::ManifestPart { root, bytes, is_last: remaining.is_empty() };
                    scope.network.send(tab.link, Priority::Bulk, part);
                }
            }
            for _ in 0..archive.pack_queue.len().min(PACKS_PER_TICK) {
                let Some(serial) = archive.pack_queue.pop_front_if(|_| tab.has_free_slot()) else {
                    break;
                };
                let PackStatus::Live(live) = scope.catalog.get_pack(serial) else { continue };
                if scope.directory.is_holder(peer, serial)
                    || tab.orders.iter().any(|order| order.pack.serial == serial)
                {
                    continue;
                }
                let (pack, sources) = (live.pack, scope.directory.get_sources(serial));
                if sources.is_empty() || tab.get_free_bytes() < u64::from(pack.length) {
                    archive.pack_queue.push_back(serial);
                    continue;
                }
                tab.orders.push(Order::new(scope.now, pack));
                super::authorization::authorize_order(scope, peer, serial, false);
                let order = CopyOrder { pack, sources, priority: Priority::Bulk, is_upload: false };
                scope.network.send_control(tab.link, GatewayMessage::Copy(Box::new(order)));
            }
        }
    }
}
