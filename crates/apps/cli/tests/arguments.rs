//! Arguments that a command refuses before it writes a configuration or issues a link.

#![cfg(target_os = "linux")]

mod support;

use support::Cluster;

#[test]
fn invitation_is_issued_only_for_a_name_that_can_join() {
    let cluster = Cluster::start(1, 3);
    let name = "é".repeat(256);
    cluster.assert_failure(&["member", "invite", "--name", &format!("{name}a")], "513 bytes");
    let invitation = cluster.run_command(&["member", "invite", "--name", &name]);
    cluster.run_command(&["join", invitation["link"].as_str().unwrap(), "--config=member.toml"]);
}

#[test]
fn storefront_url_must_be_an_http_origin() {
    let cluster = Cluster::start(1, 3);
    for command in [&["keygen", "--output=member.toml"][..], &["member", "invite", "--name=a"]] {
        let add_url = |url| [command, &["--storefront-url", url]].concat();
        for url in
            ["", "a.example", "wss://a.example", "https://a.example/b", "https://a.example#b"]
        {
            cluster.assert_failure(&add_url(url), "invalid storefront URL");
        }
        cluster.run_command(&add_url("https://a.example:8443/"));
    }
}

#[test]
fn storefront_url_may_have_an_internationalized_host() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("member.toml");
    let run_keygen = |url| {
        let mut command = support::create_command();
        command
            .args(["keygen", "--router=ws://127.0.0.1:1", "--storefront-url", url, "--output"])
            .arg(&path)
            .output()
            .unwrap()
    };
    assert!(!run_keygen("https://bücher.example/b").status.success());
    let output = run_keygen("https://bücher.example:8443");
    assert!(output.status.success(), "{output:?}");
    let config = blindcast_client::ClientConfig::load(Some(&path)).unwrap();
    assert_eq!(config.storefront_url.unwrap(), "https://xn--bcher-kva.example:8443/");
}

#[test]
fn empty_store_location_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = support::create_command();
    command.current_dir(&directory).args(["archive", "--store=", "--router=ws://127.0.0.1:1"]);
    let error = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(error.contains("a value is required for '--store"), "{error}");
}
