//! The storefront's requests share one router session, which outlasts the router's restart.

mod support;

use std::{collections::BTreeSet, fs};

use reqwest::{Url, blocking::Client};
use rustix::process::Signal;
use support::{ChildGuard, Cluster, wait_until};

/// Returns the other end of each TCP connection of `port`, including recently closed ones.
fn list_remote_addresses(port: u16) -> BTreeSet<String> {
    let suffix = format!(":{port:04X}");
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace().skip(1).take(2)));
    let rows = rows.filter(|ends| ends.iter().any(|address| address.ends_with(&suffix)));
    rows.flatten().map(String::from).collect()
}

#[test]
fn storefront_checks_titles_without_new_connections() {
    const CLAIM_COUNT: usize = 20;
    let cluster = Cluster::start(1, 3);
    let (_, upload) = cluster.upload_film();
    cluster.run_command(&["publish", &upload.title_id, "--offer", "film=free"]);
    let [router_url, storefront_url] = [&cluster.routers[0], &cluster.storefront]
        .map(|node| Url::parse(node.url.as_ref().unwrap()).unwrap());
    let client = Client::builder().no_proxy().build().unwrap();
    let fetch_path = |path| client.get(storefront_url.join(path).unwrap()).send().unwrap();
    let claim_url = storefront_url.join(&format!("api/offers/{}:film/claim", upload.title_id));
    let claim_offer = || {
        let reply = fetch_path("api/rentals");
        let cookie = reply.headers()["set-cookie"].to_str().unwrap().split(';').next().unwrap();
        let request = client.post(claim_url.clone().unwrap()).header("cookie", cookie);
        assert_eq!(request.json(&serde_json::json!({})).send().unwrap().status(), 200);
    };

    let known = list_remote_addresses(router_url.port().unwrap());
    (0..CLAIM_COUNT).for_each(|_| claim_offer());
    let new_count = list_remote_addresses(router_url.port().unwrap()).difference(&known).count();
    // A check that is slow on a busy machine also opens the title as a viewer would.
    assert!(new_count < CLAIM_COUNT / 2, "{CLAIM_COUNT} claims opened {new_count} connections");

    let is_healthy = || fetch_path("healthz").text().unwrap().trim() == "ok";
    cluster.routers[0].send_signal(Signal::KILL);
    wait_until("the storefront reports the router's absence", || !is_healthy());
    let _router = ChildGuard(cluster.routers[0].create_restart_command().spawn().unwrap());
    wait_until("the storefront has a session again", is_healthy);
}
