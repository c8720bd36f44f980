//! Prometheus metrics, on an address of their own that the public proxy does not reach.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Instant};

use axum::{
    Router,
    extract::{MatchedPath, Request, State},
    http::header,
    middleware::{Next, from_fn},
    response::IntoResponse,
    routing::get,
};
use blindcast_process::files::read_backup_time_s;
use prometheus::{
    HistogramVec, IntGauge, IntGaugeVec, Registry, TEXT_FORMAT, TextEncoder,
    register_histogram_vec_with_registry, register_int_gauge_vec_with_registry,
    register_int_gauge_with_registry,
};

use crate::{
    error::{ApiError, ApiResult},
    state::Storefront,
};

pub(crate) struct Metrics {
    storefront: Arc<Storefront>,
    data_directory: PathBuf,
    registry: Registry,
    request_durations: HistogramVec,
    faults: IntGaugeVec,
    due_refund_count: IntGauge,
    pending_revocation_count: IntGauge,
    backup_time_s: IntGauge,
}

impl Metrics {
    pub(crate) fn new(
        storefront: Arc<Storefront>,
        data_directory: PathBuf,
    ) -> prometheus::Result<Self> {
        let registry = Registry::new_custom(Some("blindcast_storefront".to_owned()), None)?;
        let register_gauge = |name, help| register_int_gauge_with_registry!(name, help, registry);
        Ok(Self {
            request_durations: register_histogram_vec_with_registry!(
                "request_duration_seconds",
                "Time until the headers of a response.",
                &["route", "status"],
                registry
            )?,
            faults: register_int_gauge_vec_with_registry!(
                "fault",
                "Whether /healthz reports a fault of this kind.",
                &["kind"],
                registry
            )?,
            due_refund_count: register_gauge("due_refunds", "Payments that must be returned.")?,
            pending_revocation_count: register_gauge(
                "pending_revocations",
                "Revocations of rentals that the routers have not confirmed yet.",
            )?,
            backup_time_s: register_gauge(
                "backup_timestamp_seconds",
                "Unix time of the latest backup, or 0.",
            )?,
            storefront,
            data_directory,
            registry,
        })
    }

    pub(crate) fn measure_requests(&self, routes: Router) -> Router {
        let durations = self.request_durations.clone();
        routes.layer(from_fn(move |path: Option<MatchedPath>, request: Request, next: Next| {
            let (durations, start) = (durations.clone(), Instant::now());
            async move {
                let response = next.run(request).await;
                let route = path.as_ref().map_or("files", MatchedPath::as_str);
                let histogram = durations.with_label_values(&[route, response.status().as_str()]);
                histogram.observe(start.elapsed().as_secs_f64());
                response
            }
        }))
    }

    pub(crate) fn into_routes(self) -> Router {
        Router::new().route("/metrics", get(get_metrics)).with_state(Arc::new(self))
    }

    async fn update_gauges(&self) {
        let database = &self.storefront.database;
        let counts = database.transact(|store| {
            let revocation_count = store.list_pending_revocations(None)?.len();
            Ok([store.list_due_refunds(None)?.len(), revocation_count])
        });
        if let Ok([refund_count, revocation_count]) = counts.await {
            self.due_refund_count.set(refund_count as i64);
            self.pending_revocation_count.set(revocation_count as i64);
        }
        self.backup_time_s.set(read_backup_time_s(&self.data_directory) as i64);
        let has_storage_fault = database.check_health().await.is_err();
        let mut kinds = BTreeMap::from([("storage", has_storage_fault)]);
        for (kind, cause) in self.storefront.lock_status().list_faults() {
            *kinds.entry(kind).or_default() |= cause.is_some();
        }
        for (kind, has_fault) in kinds {
            self.faults.with_label_values(&[kind]).set(has_fault.into());
        }
    }
}

async fn get_metrics(State(metrics): State<Arc<Metrics>>) -> ApiResult<impl IntoResponse> {
    metrics.update_gauges().await;
    let text = TextEncoder::new().encode_to_string(&metrics.registry.gather());
    Ok(([(header::CONTENT_TYPE, TEXT_FORMAT)], text.map_err(ApiError::internal)?))
}
