//! Restores the order of a request's replies, which a store may read concurrently.
//!
//! A viewer plays a prefix of a segment, so a late first block wastes all that were sent before it.

use std::collections::BTreeMap;

use blindcast_protocol::{ConnectionId, RequestId};

/// A request, and the position of one of its replies.
pub(super) type ReplyKey = (ConnectionId, RequestId, u64);

#[derive(Debug)]
pub(super) struct ReplyOrder<T> {
    /// `None` until the store answers.
    replies: BTreeMap<ReplyKey, Option<T>>,
    last_sequence: u64,
}

impl<T> ReplyOrder<T> {
    pub(super) fn new() -> Self {
        Self { replies: BTreeMap::new(), last_sequence: 0 }
    }

    pub(super) fn reserve_reply(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
    ) -> ReplyKey {
        self.last_sequence += 1;
        let key = (connection, request, self.last_sequence);
        self.replies.insert(key, None);
        key
    }

    /// Returns the replies of the same request that no longer wait for an earlier one.
    pub(super) fn complete_reply(
        &mut self,
        key @ (connection, request, _): ReplyKey,
        reply: T,
    ) -> Vec<T> {
        self.replies.insert(key, Some(reply));
        let (first, last) = ((connection, request, 0), (connection, request, u64::MAX));
        let pending = self.replies.range(first..last).find(|(_, reply)| reply.is_none());
        let end = pending.map_or(last, |(key, _)| *key);
        self.replies.extract_if(first..end, |_, _| true).filter_map(|(_, reply)| reply).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_waits_only_for_earlier_ones_of_its_request() {
        let mut order = ReplyOrder::new();
        let keys =
            [1, 1, 2, 1].map(|request| order.reserve_reply(ConnectionId(1), RequestId(request)));
        let released = [1, 2, 0, 3].map(|index| order.complete_reply(keys[index], index));
        assert_eq!(released, [vec![], vec![2], vec![0, 1], vec![3]]);
        assert!(order.replies.is_empty());
    }
}
