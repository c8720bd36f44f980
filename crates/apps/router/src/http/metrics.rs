//! A router's status as Prometheus metrics.
//!
//! Every number and flag of the status is a metric, named after its path.

use blindcast_protocol::range::ServerLoad;
use blindcast_router_core::{DeliveryStatistics, EdgeStatistics, SEEK_LATENCY_BOUNDS_MS};
use prometheus::{
    CounterVec, Gauge, GaugeVec, Opts, Registry, TextEncoder,
    proto::{Bucket, Histogram, Metric, MetricFamily, MetricType},
};
use serde_json::Value;

use crate::RouterStatus;

/// Fields that hold IDs, not quantities. A list of IDs is exported as its length.
const ID_FIELDS: &[&str] = &[
    "id",
    "router",
    "leader",
    "voters",
    "learners",
    "live_routers",
    "awaited_routers",
    "absent_edges",
];

/// Fields whose numbers only grow from the router's start. All others are gauges.
const COUNTER_FIELDS: &[&str] = &[
    "archive_sent_bytes",
    "canceled_copy_count",
    "collected_replica_count",
    "copied_bytes",
    "copied_pack_count",
    "deleted_replica_count",
    "denied_count",
    "departure_count",
    "failed_challenge_count",
    "failed_copy_count",
    "failed_reconstruction_count",
    "false_silent_count",
    "hot_seek_count",
    "locate_count",
    "overload_count",
    "passed_challenge_count",
    "promoted_replica_count",
    "received_control_message_count",
    "reconstructed_pack_count",
    "redirect_count",
    "refused_connection_count",
    "repair_bytes",
    "revision_cache_hit_count",
    "revision_cache_miss_count",
    "seek_count",
    "seek_latency_counts",
    "seek_latency_sum_ms",
    "sent_control_message_count",
    "signal_count",
    "silent_count",
    "traffic",
    "view_change_count",
    "viewer_bytes",
];

/// A name, a description, and the value for one edge.
type EdgeMetric = (&'static str, &'static str, fn(&ServerLoad) -> f64);

const EDGE_GAUGES: [EdgeMetric; 4] = [
    ("uplink_bytes_per_s", "The configured uplink.", |load| load.uplink_bytes_per_s as f64),
    ("backlog_seconds", "Time to send the admitted reads.", |load| load.backlog.as_secs_f64()),
    ("connection_count", "Open connections of viewers.", |load| load.connection_count as f64),
    ("cached_bytes", "Ciphertext in memory.", |load| load.cached_bytes as f64),
];

const EDGE_COUNTERS: [EdgeMetric; 3] = [
    ("sent_bytes", "Ciphertext for viewers.", |load| load.sent_bytes as f64),
    ("filled_bytes", "Ciphertext from routers.", |load| load.filled_bytes as f64),
    ("refused_count", "Refused reads.", |load| load.refused_count as f64),
];

pub(super) fn encode_metrics(status: &RouterStatus) -> anyhow::Result<String> {
    let registry = Registry::new();
    register_metrics(&registry, &[], &serde_json::to_value(status)?)?;
    if let Some(router) = &status.statistics {
        register_edge_metrics(&registry, &router.delivery.edges)?;
    }
    let mut families = registry.gather();
    families
        .extend(status.statistics.as_ref().map(|router| create_seek_histogram(&router.delivery)));
    Ok(TextEncoder::new().encode_to_string(&families)?)
}

fn register_metrics(registry: &Registry, path: &[&str], value: &Value) -> prometheus::Result<()> {
    let (label_names, numbers): (&[&str], Vec<f64>) = match value {
        Value::Bool(flag) => (&[], vec![f64::from(*flag)]),
        Value::Number(number) => (&[], Vec::from_iter(number.as_f64())),
        Value::Array(values) => (&["index"], values.iter().map_while(Value::as_f64).collect()),
        Value::Object(fields) => {
            for (field, value) in fields {
                if !ID_FIELDS.contains(&field.as_str()) {
                    register_metrics(registry, &[path, &[field]].concat(), value)?;
                } else if let Some(ids) = value.as_array() {
                    let field = format!("{}_count", field.trim_end_matches('s'));
                    register_metrics(registry, &[path, &[&field]].concat(), &ids.len().into())?;
                }
            }
            return Ok(());
        }
        Value::Null | Value::String(_) => return Ok(()),
    };
    let name_parts: Vec<_> = path.iter().copied().filter(|field| *field != "statistics").collect();
    let help = format!("{} of /api/v1/status.", path.join("."));
    let options = Opts::new(name_parts.join("_"), help).namespace("blindcast");
    let samples = (numbers.into_iter().enumerate())
        .map(|(index, number)| (vec![index.to_string(); label_names.len()], number));
    if path.iter().any(|field| COUNTER_FIELDS.contains(field)) {
        let counters = CounterVec::new(options, label_names)?;
        samples.for_each(|(labels, number)| counters.with_label_values(&labels).inc_by(number));
        registry.register(Box::new(counters))
    } else {
        let gauges = GaugeVec::new(options, label_names)?;
        samples.for_each(|(labels, number)| gauges.with_label_values(&labels).set(number));
        registry.register(Box::new(gauges))
    }
}

/// Every router reports every edge, under the label `url`.
fn register_edge_metrics(registry: &Registry, edges: &[EdgeStatistics]) -> prometheus::Result<()> {
    let count = Gauge::new("blindcast_edge_count", "Edges that this router offers to viewers.")?;
    count.set(edges.len() as f64);
    registry.register(Box::new(count))?;
    let create_options =
        |name, help| Opts::new(name, help).namespace("blindcast").subsystem("edge");
    for (name, help, get_value) in EDGE_GAUGES {
        let gauges = GaugeVec::new(create_options(name, help), &["url"])?;
        edges
            .iter()
            .for_each(|edge| gauges.with_label_values(&[&edge.url]).set(get_value(&edge.load)));
        registry.register(Box::new(gauges))?;
    }
    for (name, help, get_value) in EDGE_COUNTERS {
        let counters = CounterVec::new(create_options(name, help), &["url"])?;
        edges.iter().for_each(|edge| {
            counters.with_label_values(&[&edge.url]).inc_by(get_value(&edge.load))
        });
        registry.register(Box::new(counters))?;
    }
    Ok(())
}

/// The core counts seeks in buckets of its own, which the dashboard and the simulator read too.
fn create_seek_histogram(delivery: &DeliveryStatistics) -> MetricFamily {
    let counts = delivery.seek_latency_counts;
    let buckets = SEEK_LATENCY_BOUNDS_MS.into_iter().enumerate().map(|(index, bound_ms)| {
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(f64::from(bound_ms) / 1000.0);
        bucket.set_cumulative_count(counts[..=index].iter().sum());
        bucket
    });
    let mut histogram = Histogram::default();
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(counts.iter().sum());
    histogram.set_sample_sum(delivery.seek_latency_sum_ms as f64 / 1000.0);
    let mut metric = Metric::default();
    metric.set_histogram(histogram);
    let mut family = MetricFamily::default();
    family.set_name("blindcast_seek_duration_seconds".to_owned());
    family.set_help("Seek latency, as viewers report it to this router.".to_owned());
    family.set_field_type(MetricType::HISTOGRAM);
    family.set_metric(vec![metric]);
    family
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn histogram_buckets_are_cumulative_and_in_seconds() {
        let mut delivery = DeliveryStatistics { seek_latency_sum_ms: 3250, ..Default::default() };
        for index in [0, 1, SEEK_LATENCY_BOUNDS_MS.len()] {
            delivery.seek_latency_counts[index] = 1;
        }
        let text =
            TextEncoder::new().encode_to_string(&[create_seek_histogram(&delivery)]).unwrap();
        for suffix in [r#""0.1"} 1"#, r#""2"} 2"#, r#""+Inf"} 3"#, "_sum 3.25", "_count 3"] {
            assert!(text.lines().any(|line| line.ends_with(suffix)), "{suffix} in {text}");
        }
    }
}
