//! Obtains the hash trees of a seek's chunks from the cache or their holders, and keeps the recent ones.
//!
//! A tree merges to its chunk's ID, so a wrong one matches no request.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use blindcast_format::{BLOCK_LENGTH, BlockRange, ChunkId, ChunkTree, MAX_CHUNK_LENGTH};
use blindcast_protocol::{
    ConnectionId, Timestamp,
    locate::{LocateMessage, Located, TreeRequest},
    seek_layout::MIN_TREE_CHUNK_LENGTH,
};
use blindcast_transfer::Proxy;
use rustc_hash::FxHashMap;

use crate::context::Context;

/// Chunks of one seek whose trees are sent, and holders that are asked for each. A holder reads and
/// hashes the whole chunk, and the second one covers for a failure of the first.
const MAX_CHUNK_COUNT: usize = 2;
const ASKED_HOLDER_COUNT: usize = 2;

/// Chaining values of 32 bytes in all kept trees.
const MAX_KEPT_BLOCK_COUNT: u32 = 1 << 19;

/// Time after which further holders are asked for a tree that has not arrived.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// A chunk's ID and block count.
type Key = (ChunkId, u32);

#[derive(Default)]
struct PendingTree {
    waiting_connections: Vec<ConnectionId>,
    asked_connections: Vec<ConnectionId>,
    expires_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct ChunkTrees {
    trees: FxHashMap<Key, Arc<ChunkTree>>,
    eviction_order: VecDeque<Key>,
    block_count: u32,
    pending: FxHashMap<Key, PendingTree>,
}

/// Returns the requests for the trees that the viewer of `located` needs.
pub(crate) fn list_tree_requests(located: &Located) -> Vec<TreeRequest> {
    let mut requests = Vec::new();
    for chunk in located
        .chunks
        .iter()
        .filter(|chunk| chunk.leaf.length >= MIN_TREE_CHUNK_LENGTH)
        .take(MAX_CHUNK_COUNT)
    {
        let packs = located.packs.iter().filter(|sources| sources.serial == chunk.pack.serial);
        let mut holders: Vec<_> = packs.flat_map(|sources| &sources.holders).collect();
        holders.sort_by_key(|source| (source.is_fallback, source.rtt_ms));
        let asked = holders
            .iter()
            .take(ASKED_HOLDER_COUNT)
            .filter(|source| source.is_fallback == holders[0].is_fallback);
        let (pack, offset, length, chunk_id) =
            (chunk.pack, chunk.offset, chunk.leaf.length, chunk.leaf.chunk_id);
        requests.extend(asked.map(|source| TreeRequest {
            holder: source.address,
            pack,
            offset,
            length,
            chunk_id,
        }));
    }
    requests
}

fn build_cached_tree(cache: &mut Proxy, request: &TreeRequest) -> Option<ChunkTree> {
    let TreeRequest { pack, offset, length, .. } = *request;
    let end = offset.checked_add(length).filter(|end| length > 0 && *end <= pack.length)?;
    let blocks = cache.read_cached(pack, BlockRange::cover(offset..end))?;
    let start = (offset % BLOCK_LENGTH) as usize;
    let tree = ChunkTree::build(&blocks.slice(start..start + length as usize));
    (tree.compute_chunk_id() == Some(request.chunk_id)).then_some(tree)
}

impl ChunkTrees {
    /// Sends each requested tree to `connection`, a viewer's or another router's, once it is here.
    pub(crate) fn send_trees(
        &mut self,
        context: &mut Context,
        cache: &mut Proxy,
        connection: ConnectionId,
        requests: &[TreeRequest],
    ) {
        for requests in requests.chunk_by(|left, right| left.chunk_id == right.chunk_id) {
            let key = (requests[0].chunk_id, requests[0].length.div_ceil(BLOCK_LENGTH));
            if !self.trees.contains_key(&key)
                && let Some(tree) = build_cached_tree(cache, &requests[0])
            {
                self.keep_tree(key, tree.into());
            }
            match self.trees.get(&key) {
                Some(tree) => {
                    context.network.send_control(connection, LocateMessage::ChunkTree(tree.clone()))
                }
                None => self.request_tree(context, connection, key, requests),
            }
        }
    }

    fn request_tree(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        key: Key,
        requests: &[TreeRequest],
    ) {
        let pending = self.pending.entry(key).or_default();
        if pending.expires_at <= context.now {
            *pending =
                PendingTree { expires_at: context.now + REQUEST_TIMEOUT, ..PendingTree::default() };
        }
        if pending.waiting_connections.last() != Some(&connection) {
            pending.waiting_connections.push(connection);
        }
        for request in requests {
            // A request passes through at most two routers, so it cannot loop.
            let next_hop = match context.network.get_session(connection) {
                Some(_) => context.network.find_route(&request.holder),
                None => context.network.get_peer_connection(request.holder.id),
            };
            if let Some(next_hop) =
                next_hop.filter(|next_hop| !pending.asked_connections.contains(next_hop))
            {
                pending.asked_connections.push(next_hop);
                context
                    .network
                    .send_control(next_hop, LocateMessage::ReadChunkTree(Box::new(*request)));
            }
        }
    }

    pub(crate) fn handle_tree(&mut self, context: &mut Context, tree: Arc<ChunkTree>) {
        let block_count = tree.get_block_count();
        let is_expected =
            block_count <= MAX_CHUNK_LENGTH / BLOCK_LENGTH && !self.pending.is_empty();
        let Some(chunk_id) = is_expected.then(|| tree.compute_chunk_id()).flatten() else { return };
        let Some((key, pending)) = self.pending.remove_entry(&(chunk_id, block_count)) else {
            return;
        };
        for connection in pending.waiting_connections {
            context.network.send_control(connection, LocateMessage::ChunkTree(tree.clone()));
        }
        if !self.trees.contains_key(&key) {
            self.keep_tree(key, tree);
        }
    }

    fn keep_tree(&mut self, key: Key, tree: Arc<ChunkTree>) {
        self.trees.insert(key, tree);
        self.eviction_order.push_back(key);
        self.block_count += key.1;
        while let Some(key) =
            self.eviction_order.pop_front_if(|_| self.block_count > MAX_KEPT_BLOCK_COUNT)
        {
            self.trees.remove(&key);
            self.block_count -= key.1;
        }
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        self.pending.retain(|_, pending| pending.expires_at > now);
    }
}
