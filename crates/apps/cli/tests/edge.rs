//! Edges and the routers' range endpoints on real processes.

mod support;

use std::{fs, process::Stdio};

use blindcast_process::ports::find_free_ports;
use reqwest::{StatusCode, blocking::Client};
use serde_json::Value;
use support::{ChildGuard, Cluster, hash_frames, wait_until};

fn list_edges(cluster: &Cluster) -> Vec<Value> {
    cluster.run_command(&["edges", "list"])["edges"].as_array().unwrap().clone()
}

fn write_certificate(cluster: &Cluster, host: &str) {
    let certified = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    fs::write(cluster.get_path("certificate.pem"), certified.cert.pem()).unwrap();
    fs::write(cluster.get_path("key.pem"), certified.signing_key.serialize_pem()).unwrap();
}

#[test]
fn plays_a_premiere_from_an_edge_over_tls_until_its_token_is_revoked() {
    let cluster = Cluster::start(1, 4);
    let (film, upload) = cluster.upload_film();
    let address = format!("127.0.0.1:{}", find_free_ports(1).unwrap()[0]);
    let reply = cluster.run_command(&["edges", "token", &format!("HTTPS://{address}/")]);
    let token = reply["token"].as_str().unwrap();
    fs::write(cluster.get_path("token"), format!("{token}\n")).unwrap();
    let router_url = cluster.routers[0].url.as_deref().unwrap();
    let arguments = [
        "edge",
        "--token-file=token",
        "--uplink-mbit-s=10000",
        "--listen",
        &address,
        "--router",
        router_url,
    ];
    cluster.assert_failure(&arguments, "expected --certificate-file for https://");
    let arguments =
        [&arguments[..], &["--certificate-file=certificate.pem", "--private-key-file=key.pem"]]
            .concat();
    write_certificate(&cluster, "edge.example");
    cluster.assert_failure(&arguments, &format!("is not valid for https://{address}"));
    write_certificate(&cluster, "127.0.0.1");
    let mut edge =
        ChildGuard(cluster.create_command(&arguments).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the edge has joined", || list_edges(&cluster).len() == 1);

    cluster.run_command(&["announce", &upload.title_id]);
    let mut command = cluster.create_command(&["play", &upload.link, "--relay-only"]);
    command.env("SSL_CERT_FILE", cluster.get_path("certificate.pem")).stdout(Stdio::piped());
    let mut player = ChildGuard(command.spawn().unwrap());
    let stdout = player.0.stdout.take().unwrap();
    let reply: Value =
        serde_json::Deserializer::from_reader(stdout).into_iter().next().unwrap().unwrap();
    assert_eq!(hash_frames("", reply["url"].as_str().unwrap().as_ref()), film.frames);
    let min_bytes = fs::metadata(&film.path).unwrap().len() / 4;
    wait_until("the edge has reported its bytes", || {
        list_edges(&cluster)[0]["load"]["sent_bytes"].as_u64().unwrap() > min_bytes
    });

    cluster.run_command(&["edges", "revoke", token]);
    wait_until("the edge has exited", || edge.0.try_wait().unwrap().is_some());
    cluster.assert_failure(&arguments, "the operator has revoked the edge token");
    wait_until("no router offers the edge", || list_edges(&cluster).is_empty());
}

#[test]
fn local_edge_is_monitored_and_answers_bad_requests_with_their_cause() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=0", "--edges=1"], &[]);
    let (client, edges) = (Client::new(), list_edges(&cluster));
    let url = edges[0]["url"].as_str().unwrap();
    assert_eq!(client.get(format!("{url}/ready")).send().unwrap().status(), StatusCode::OK);
    for (body, expected) in [
        (vec![], "empty message"),
        (vec![3], "wire version 3"),
        (vec![4; 9000], "at most 8192 bytes"),
    ] {
        let response = client.post(format!("{url}/range")).body(body).send().unwrap();
        assert_eq!(response.status(), StatusCode::BAD_REQUEST);
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
        let text = response.text().unwrap();
        assert!(text.contains(expected), "{text}");
    }

    let metrics_url =
        cluster.routers[0].url.as_ref().unwrap().replacen("ws", "http", 1) + "/metrics";
    let read_metrics = |token: &str| client.get(&metrics_url).bearer_auth(token).send().unwrap();
    let edge_token = fs::read_to_string(cluster.get_path("cluster/edges/0/token")).unwrap();
    assert_eq!(read_metrics(&edge_token).status(), StatusCode::UNAUTHORIZED);
    let token = cluster.run_command(&["dashboard"])["token"].clone();
    let metrics = read_metrics(token.as_str().unwrap()).text().unwrap();
    let expected = format!("blindcast_edge_uplink_bytes_per_s{{url=\"{url}\"}} 1250000000");
    assert!(metrics.contains(&expected), "{metrics}");
}

#[test]
fn edge_logs_why_it_cannot_reach_a_router() {
    let cluster = Cluster::start(1, 0);
    let ports = find_free_ports(2).unwrap();
    let (address, router_url) =
        (format!("127.0.0.1:{}", ports[0]), format!("ws://127.0.0.1:{}", ports[1]));
    let reply = cluster.run_command(&["edges", "token", &format!("http://{address}")]);
    fs::write(cluster.get_path("token"), reply["token"].as_str().unwrap()).unwrap();
    let arguments = [
        "edge",
        "--token-file=token",
        "--uplink-mbit-s=1",
        "--listen",
        &address,
        "--router",
        &router_url,
    ];
    let log_path = cluster.get_path("edge.log");
    let log = fs::File::create(&log_path).unwrap();
    let _edge = ChildGuard(cluster.create_command(&arguments).stderr(log).spawn().unwrap());
    wait_until("the log names the router", || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.contains("no router has admitted this edge") && log.contains(&router_url)
    });
}
