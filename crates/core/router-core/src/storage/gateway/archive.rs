//! The inventories of this gateway's archive nodes, and the copies of every manifest to them.

use std::collections::VecDeque;

use blindcast_catalog::Change;
use blindcast_format::{MerkleRoot, PackSerial, PeerId};
use blindcast_protocol::{Priority, storage::GatewayMessage};
use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::{Gateway, registration::refuse_retired_archive};
use crate::storage::Scope;

/// First byte of an archived manifest. The rest is the postcard encoding of a `Revision`.
const MANIFEST_VERSION: u8 = 1;

const MANIFEST_PART_LENGTH: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Archive {
    pub(super) is_inventory_complete: bool,
    stored_manifests: FxHashSet<MerkleRoot>,
    manifest_queue: VecDeque<MerkleRoot>,
    pending_manifest: Option<MerkleRoot>,
}

impl Archive {
    fn rebuild_queue(&mut self, scope: &Scope) {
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
            archive.rebuild_queue(scope);
        }
    }

    pub(super) fn update_archives(&mut self, scope: &mut Scope, change: &Change) {
        if matches!(change, Change::ArchivesChanged | Change::Reset) {
            for tab in self.archives.keys().filter_map(|peer| self.tabs.get(peer)) {
                refuse_retired_archive(scope, tab.connection, tab.record.address.id);
            }
        }
        for archive in self.archives.values_mut().filter(|archive| archive.is_inventory_complete) {
            match *change {
                Change::RevisionAdded(root) => archive.manifest_queue.push_back(root),
                Change::Reset => archive.rebuild_queue(scope),
                _ => {}
            }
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

    pub(super) fn send_manifests(&mut self, scope: &mut Scope) {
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
                    scope.network.send(tab.connection, Priority::Bulk, part);
                }
            }
        }
    }
}
