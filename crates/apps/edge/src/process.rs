//! The life cycle of an edge.

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{anyhow, ensure};
use blindcast_format::{Signed, SigningKey};
use blindcast_https::{
    ConnectionLimiter, ConnectionLimits, RangeListener, ReadinessCheck, TlsConfig, apply_file_limit,
};
use blindcast_native::{DriverConfig, Handle, get_time, get_wall_time, has_several_cores};
use blindcast_protocol::{
    WallTime,
    range::{EdgeClaims, ServerLoad},
};
use blindcast_transfer::{Edge, EdgeConfig, EdgeEvent};
use tokio::{
    runtime::{Builder, Runtime},
    sync::mpsc,
    task::JoinSet,
    time::sleep,
};

/// Time between the warnings of an edge that no router has admitted, and before the first.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

pub struct EdgeOptions {
    pub router_urls: Vec<String>,
    pub token: Signed<EdgeClaims>,
    pub listen_address: SocketAddr,
    pub tls: Option<TlsConfig>,
    pub uplink_bytes_per_s: u64,
    pub cache_bytes: usize,
    pub limits: ConnectionLimits,
}

/// A running edge. Dropping it stops the edge.
pub struct EdgeHandle {
    node: Handle<Edge>,
    events: mpsc::UnboundedReceiver<EdgeEvent>,
    tasks: JoinSet<Infallible>,
    token_expiry: WallTime,
}

/// Returns a runtime with a thread for each core.
pub fn create_runtime() -> std::io::Result<Runtime> {
    let mut builder = if has_several_cores() {
        Builder::new_multi_thread()
    } else {
        Builder::new_current_thread()
    };
    builder.enable_all().build()
}

/// Opens the port, and returns while the edge joins its cluster.
pub fn start_edge(
    mut options: EdgeOptions,
    driver_config: DriverConfig,
) -> anyhow::Result<EdgeHandle> {
    let (url, address) = (&options.token.get_unverified().url, options.listen_address);
    ensure!(
        url.starts_with("https:") == options.tls.is_some(),
        "the token names {url}: expected --certificate-file for https://, and none for http://"
    );
    if let Some(tls) = &options.tls {
        tls.check_certificate(url)?;
    }
    apply_file_limit(&mut options.limits);
    let limiter = Arc::new(ConnectionLimiter::new(options.limits));
    let range_listener = RangeListener::bind(address, options.tls, limiter)?;
    tracing::info!(url, %address, "starting the edge");
    let token_expiry = options.token.get_unverified().expires;
    let config = EdgeConfig {
        router_urls: options.router_urls,
        token: options.token,
        identity: SigningKey::from_seed(&rand::random()),
        seed: rand::random(),
        uplink_bytes_per_s: options.uplink_bytes_per_s,
        cache_bytes: options.cache_bytes,
        has_address_limits: options.limits.has_address_limits,
    };
    let (node, events) = blindcast_native::spawn(Edge::new(config, get_time()), driver_config)?;
    let (mut tasks, checked_node) = (JoinSet::new(), node.clone());
    let readiness = Arc::new(move || checked_node.call(|edge, _| edge.describe_unreadiness()));
    tasks.spawn(log_unreadiness(readiness.clone()));
    tasks.spawn(range_listener.serve(node.clone(), Some(readiness)));
    Ok(EdgeHandle { node, events, tasks, token_expiry })
}

async fn log_unreadiness(describe_unreadiness: ReadinessCheck) -> Infallible {
    loop {
        sleep(WARNING_INTERVAL).await;
        if let Some(cause) = describe_unreadiness() {
            tracing::warn!("{cause}");
        }
    }
}

impl EdgeHandle {
    pub fn get_load(&self) -> ServerLoad {
        self.node.call(|edge, now| edge.get_load(now))
    }

    /// Returns once a router refuses the token, and for an expiry once this machine's clock agrees. An
    /// edge waits for unreachable routers for ever.
    pub async fn wait_for_failure(&mut self) -> anyhow::Error {
        loop {
            let event = tokio::select! {
                event = self.events.recv() => event,
                _ = self.tasks.join_next() => None,
            };
            match event {
                Some(EdgeEvent::Joined { router }) => tracing::info!(router = router.0, "joined"),
                Some(EdgeEvent::Refused { router, is_expiry: true, .. })
                    if get_wall_time() < self.token_expiry =>
                {
                    tracing::warn!(
                        router = router.0,
                        "the token has expired only by that router's clock"
                    );
                }
                Some(EdgeEvent::Refused { router, reason, .. }) => {
                    return anyhow!("router {} refuses this edge: {reason}", router.0);
                }
                None => return anyhow!("a task of the edge has stopped"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use blindcast_protocol::RouterId;

    use super::*;

    #[tokio::test]
    async fn expiry_ends_the_edge_only_if_its_own_clock_agrees() {
        for (expires, expected) in [(WallTime(u64::MAX), "revoked"), (WallTime(0), "expired")] {
            let claims = EdgeClaims { url: "http://127.0.0.1:1".into(), expires };
            let options = EdgeOptions {
                router_urls: vec!["ws://127.0.0.1:1".into()],
                token: SigningKey::from_seed(&[1; 32]).sign(claims),
                listen_address: ([127, 0, 0, 1], 0).into(),
                tls: None,
                uplink_bytes_per_s: 1 << 20,
                cache_bytes: 1 << 20,
                limits: ConnectionLimits::default(),
            };
            let (sender, events) = mpsc::unbounded_channel();
            let mut edge =
                EdgeHandle { events, ..start_edge(options, DriverConfig::default()).unwrap() };
            for (reason, is_expiry) in [("expired", true), ("revoked", false)] {
                let (router, reason) = (RouterId(0), reason.to_owned());
                sender.send(EdgeEvent::Refused { router, reason, is_expiry }).unwrap();
            }
            assert!(edge.wait_for_failure().await.to_string().ends_with(expected));
        }
    }
}
