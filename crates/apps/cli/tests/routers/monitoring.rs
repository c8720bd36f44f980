//! Metrics, as Prometheus and the packaged alert rules read them.

use crate::{
    fixture::Fixture,
    support::{Cluster, wait_until},
};

const ALERT_RULES: &str = include_str!("../../../../../packaging/alerts.yml");

/// These exist only with TLS, and while the headroom declines.
const CONDITIONAL_METRICS: [&str; 2] =
    ["blindcast_certificate_expiry_s", "blindcast_capacity_exhaustion_s"];

fn find_value(metrics: &str, name: &str) -> Option<f64> {
    let line = metrics.lines().find(|line| line.split([' ', '{']).next() == Some(name))?;
    line.rsplit(' ').next()?.parse().ok()
}

fn list_rule_metrics(is_storefront: bool) -> Vec<&'static str> {
    let words =
        ALERT_RULES.split(|character: char| !character.is_alphanumeric() && character != '_');
    (words.filter(|word| word.starts_with("blindcast_") && !CONDITIONAL_METRICS.contains(word)))
        .filter(|name| name.starts_with("blindcast_storefront_") == is_storefront)
        .collect()
}

#[test]
fn router_exports_the_metrics_of_the_alert_rules_and_remembers_its_last_backup() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=3", "--archive=archive"], &[]);
    let mut fixture = Fixture::with_cluster(cluster);
    let token = fixture.cluster.run_command(&["dashboard"])["token"].as_str().unwrap().to_owned();
    let url = format!("http://{}/metrics", fixture.routers[0].config.listen_address);
    let fetch_metrics = || {
        let request = reqwest::blocking::Client::new().get(&url).bearer_auth(&token);
        request.send().and_then(|response| response.text()).unwrap_or_default()
    };
    for name in list_rule_metrics(false) {
        wait_until(&format!("{name} exists"), || find_value(&fetch_metrics(), name).is_some());
    }
    let metrics = fetch_metrics();
    for expected in
        ["is_ready gauge", "delivery_seek_count counter", "seek_duration_seconds histogram"]
    {
        assert!(metrics.contains(&format!("# TYPE blindcast_{expected}\n")), "{metrics}");
    }
    assert_eq!(find_value(&metrics, "blindcast_backup_time_s"), Some(0.0));
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    fixture.routers[0].stop(rustix::process::Signal::KILL);
    fixture.routers[0].start();
    wait_until("the backup has a time", || {
        find_value(&fetch_metrics(), "blindcast_backup_time_s") > Some(0.0)
    });
}
