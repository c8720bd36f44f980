//! Bounds the memory and the work of owners' requests, which anyone can sign.

use axum::body::{Body, HttpBody, to_bytes};
use blindcast_format::Signed;
use blindcast_listing::{MAX_POSTER_LENGTH, OwnerRequest, decode_request};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::MAX_BODY_LENGTH;
use crate::{
    error::{ApiError, ApiResult},
    store::{ClientQueues, ClientSlot},
};

/// Bytes of a poster, the longest revision header and a listing.
const MAX_REQUEST_LENGTH: usize = MAX_POSTER_LENGTH + (2 << 20);

/// Bytes of all requests in progress that are longer than a viewer's may be. A request takes about
/// three times its length in memory.
const MAX_TOTAL_LENGTH: usize = 6 * MAX_REQUEST_LENGTH;

/// Requests in progress from one address, which therefore cannot use all of `MAX_TOTAL_LENGTH`.
const MAX_COUNT_PER_CLIENT: usize = 4;

pub(crate) struct OwnerRequestLimits {
    clients: ClientQueues,
    bytes: Semaphore,
}

impl Default for OwnerRequestLimits {
    fn default() -> Self {
        Self {
            clients: ClientQueues::new(MAX_COUNT_PER_CLIENT),
            bytes: Semaphore::new(MAX_TOTAL_LENGTH),
        }
    }
}

/// Must be kept for as long as its request is.
pub(super) struct Reservation<'a> {
    _slot: Option<ClientSlot<'a>>,
    _bytes: SemaphorePermit<'a>,
}

impl OwnerRequestLimits {
    /// Leaves `body` unread until the limits admit its length.
    pub(super) async fn read_request(
        &self,
        body: Body,
    ) -> ApiResult<(Signed<OwnerRequest>, Reservation<'_>)> {
        let length = body.size_hint().exact().map_or(MAX_REQUEST_LENGTH, |length| length as usize);
        if length > MAX_REQUEST_LENGTH {
            return Err(ApiError::TooLarge { length, limit: MAX_REQUEST_LENGTH });
        }
        let _slot = self.clients.acquire_slot().await?;
        let counted_length = if length > MAX_BODY_LENGTH { length as u32 } else { 0 };
        let _bytes = self.bytes.acquire_many(counted_length).await.map_err(ApiError::internal)?;
        let bytes = to_bytes(body, length).await.map_err(ApiError::invalid)?;
        Ok((decode_request(&bytes).map_err(ApiError::Invalid)?, Reservation { _slot, _bytes }))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn long_request_waits_for_the_budget_and_a_short_one_does_not() {
        let limits = OwnerRequestLimits::default();
        let is_read = |length| limits.read_request(vec![0; length].into()).now_or_never().is_some();
        let others = limits.bytes.try_acquire_many(MAX_TOTAL_LENGTH as u32).unwrap();
        assert_eq!([MAX_BODY_LENGTH, MAX_BODY_LENGTH + 1].map(is_read), [true, false]);
        drop(others);
        assert!(is_read(MAX_REQUEST_LENGTH));
    }
}
