//! The health check of a tab or archive process.

use std::net::SocketAddr;

use anyhow::Context;
use axum::{Router, http::StatusCode, routing::get};
use blindcast_holder_core::{Tab, TabState};
use tokio::{net::TcpListener, sync::watch};

use crate::PackStore;

/// Holds the current fault, and logs its changes.
pub(crate) struct Health(watch::Sender<Option<String>>);

impl Health {
    /// Serves `GET /health` on `address`: status 200, or 503 with the cause.
    pub(crate) async fn start(address: Option<SocketAddr>) -> anyhow::Result<Self> {
        let (sender, receiver) = watch::channel(Some("the store is being opened".to_owned()));
        if let Some(address) = address {
            let listener = (TcpListener::bind(address).await)
                .with_context(|| format!("cannot listen on --health-address {address}"))?;
            let get_health = async move || match receiver.borrow().as_ref() {
                None => (StatusCode::OK, "ok\n".to_owned()),
                Some(cause) => (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n")),
            };
            let routes = Router::new().route("/health", get(get_health));
            tokio::spawn(axum::serve(listener, routes).into_future());
        }
        Ok(Self(sender))
    }

    pub(crate) fn set_fault(&self, fault: Option<String>) {
        if self.0.send_replace(fault.clone()) != fault {
            match fault {
                Some(cause) => tracing::warn!(cause, "the node is unhealthy"),
                None => tracing::info!("the node is healthy"),
            }
        }
    }
}

pub(crate) fn describe_fault(
    tab: &Tab,
    store: &PackStore,
    follower_error: Option<String>,
) -> Option<String> {
    let unreadable_count = tab.get_unreadable_pack_count();
    let read_error =
        store.get_read_error().unwrap_or_else(|| "found when the store was opened".to_owned());
    let causes = [
        match store.is_read_only() && tab.get_statistics().state != TabState::StoreUnavailable {
            true => Some("the store's volume is read-only".to_owned()),
            false => tab.describe_store_fault(),
        },
        (unreadable_count > 0)
            .then(|| format!("{unreadable_count} packs are unreadable: {read_error}")),
        tab.is_store_failing().then(|| {
            "many samples fail, so the archive replaces no replica until all packs are checked"
                .to_owned()
        }),
        match tab.get_statistics().state {
            TabState::Connecting => Some("no router has accepted a session".to_owned()),
            TabState::Unregistered => Some(
                "the routers refuse this store: it belongs to another cluster, or a copy of it is \
                 running"
                    .to_owned(),
            ),
            _ => None,
        },
        follower_error,
    ];
    causes.into_iter().flatten().reduce(|left, right| format!("{left}; {right}"))
}
