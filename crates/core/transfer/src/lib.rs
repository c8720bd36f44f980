//! Block transfer between peers.
//!
//! [`Endpoint`] is the network core of tabs, readers and uploaders. Routers use its [`Fetcher`] and
//! [`Proxy`] for relay and hot content.

mod access_link;
mod authorization;
mod cache;
mod dialer;
mod endpoint;
mod failures;
mod fetch;
mod paths;
mod proxy;
mod range;
mod retained_blocks;
mod sessions;
mod store_reads;
mod token_bucket;

pub use access_link::{DownloadStatus, RateLimits};
pub use authorization::{Issuers, ReadAuthorizer};
pub use cache::CacheModel;
pub use endpoint::{
    Edge, EdgeConfig, EdgeEvent, Endpoint, EndpointConfig, EndpointEvent, FetchError, FetchRequest,
    MAX_SOURCE_CHANNEL_COUNT, SeekRequest, TransferTotals, list_seek_units,
};
pub use fetch::{
    Affinity, FetchEvent, FetchId, FetchReport, FetchSpec, Fetcher, Forecast, Path, PathRole,
    SourceFault, UNIT_BLOCK_COUNT,
};
pub use paths::SourceSet;
pub use proxy::{Proxy, SendOrder, UpstreamRead};
pub use range::{RangeGate, ServerQueue};
pub use store_reads::ReadToken;
pub use token_bucket::{RelayBucket, SeekBucket, TokenBucket};
