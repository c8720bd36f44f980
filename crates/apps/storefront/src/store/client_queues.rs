//! Each client's share of the database (journal/storefront-fairness.md).
//!
//! A client's further transactions wait in a queue of its own, so those of another client wait for
//! only a few of them.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ApiResult};

/// Half of what all clients may queue together.
pub(super) const MAX_COUNT_PER_CLIENT: usize = 2048;

/// An IPv4 address, or the /64 of an IPv6 address, all of which one household has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClientNetwork(IpAddr);

impl From<IpAddr> for ClientNetwork {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

tokio::task_local! {
    static CLIENT: Option<ClientNetwork>;
}

/// Counts the transactions of `work` as those of `client`. Work that other clients wait for has none.
pub(crate) fn run_for_client<T>(
    client: Option<ClientNetwork>,
    work: impl Future<Output = T>,
) -> impl Future<Output = T> {
    CLIENT.scope(client, work)
}

/// Each client's slots, and how many callers hold or await one.
type Queues = BTreeMap<ClientNetwork, (Arc<Semaphore>, usize)>;

pub(crate) struct ClientQueues {
    slot_count: usize,
    queues: Mutex<Queues>,
}

/// One of a client's slots, or the wait for it.
pub(crate) struct ClientSlot<'a> {
    queues: &'a ClientQueues,
    client: ClientNetwork,
    permit: Option<OwnedSemaphorePermit>,
}

impl Drop for ClientSlot<'_> {
    fn drop(&mut self) {
        let mut queues = self.queues.lock_queues();
        let (_, count) = queues.get_mut(&self.client).expect("the slot is counted");
        *count -= 1;
        if *count == 0 {
            queues.remove(&self.client);
        }
    }
}

impl ClientQueues {
    pub(crate) fn new(slot_count: usize) -> Self {
        Self { slot_count, queues: Mutex::default() }
    }

    fn lock_queues(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits for a slot of the client of [`run_for_client`], if there is one.
    pub(crate) async fn acquire_slot(&self) -> ApiResult<Option<ClientSlot<'_>>> {
        let Some(client) = CLIENT.try_get().ok().flatten() else { return Ok(None) };
        let slots = {
            let mut queues = self.lock_queues();
            let (slots, count) =
                queues.entry(client).or_insert_with(|| (Semaphore::new(self.slot_count).into(), 0));
            if *count >= MAX_COUNT_PER_CLIENT {
                return Err(ApiError::TooManyRequests);
            }
            *count += 1;
            slots.clone()
        };
        let mut slot = ClientSlot { queues: self, client, permit: None };
        slot.permit = slots.acquire_owned().await.ok();
        Ok(Some(slot))
    }
}
