//! An edge. Its own pacer limits its uplink, and its clients' shapers add the delays.

use std::time::Duration;

use blindcast_edge::{EdgeOptions, start_edge};
use blindcast_https::ConnectionLimits;
use blindcast_native::DriverConfig;
use blindcast_protocol::{WallTime, range::EdgeClaims};
use blindcast_testkit::{EventKind, network::AccessLink};
use blindcast_transfer::EdgeConfig;

use super::{ProcessContext, derive_operator_secret};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn run_edge(context: &ProcessContext, edge: usize) -> anyhow::Result<()> {
    let config = &context.config;
    let link = AccessLink::list_for_edges(&config.scenario)[edge];
    let address = &config.edge_addresses[edge];
    let claims = EdgeClaims { url: format!("http://{address}"), expires: WallTime::MAX };
    let options = EdgeOptions {
        router_urls: config.list_router_urls(),
        token: derive_operator_secret(config.scenario.seed).to_signing_key().sign(claims),
        listen_address: (config.listen_ip, address.port).into(),
        tls: None,
        uplink_bytes_per_s: link.uplink_bytes_per_s as u64,
        cache_bytes: EdgeConfig::DEFAULT_CACHE_MIB << 20,
        // All peers of one machine have one address.
        limits: ConnectionLimits { has_address_limits: false, ..ConnectionLimits::default() },
    };
    let driver_config = DriverConfig {
        shaper: Some(context.create_shaper(Some(link))),
        tap: context.create_tap(),
        ..DriverConfig::default()
    };
    let mut handle = start_edge(options, driver_config)?;
    let mut earlier = handle.get_load();
    loop {
        if let Ok(error) = tokio::time::timeout(SAMPLE_INTERVAL, handle.wait_for_failure()).await {
            return Err(error);
        }
        let load = handle.get_load();
        if (load.sent_bytes, load.filled_bytes) != (earlier.sent_bytes, earlier.filled_bytes) {
            context.history.record(EventKind::for_edge_traffic(earlier, load));
        }
        earlier = load;
    }
}
