//! Rentals through the storefront's HTTP API, played with the links that it issues.

#[path = "storefront/sales.rs"]
mod sales;
mod support;

use std::{
    collections::BTreeSet,
    time::{SystemTime, UNIX_EPOCH},
};

use data_encoding::BASE64;
use hmac::{Hmac, KeyInit, Mac};
use reqwest::{
    Url,
    blocking::{Client, RequestBuilder, Response},
    header,
    redirect::Policy,
};
use rustix::process::Signal;
use serde_json::{Value, json};
use support::{
    ChildGuard, Cluster, Upload, create_subtitles, hash_frames, run_program, wait_until,
};

const WEBHOOK_KEY: [u8; 32] = [9; 32];

fn get_unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

/// A browser with its own cookie. It follows no redirect.
#[derive(Clone)]
struct Viewer {
    client: Client,
    base_url: Url,
    title_id: String,
    cookie: String,
}

impl Viewer {
    fn new(cluster: &Cluster, title_id: &str) -> Self {
        let builder =
            Client::builder().no_proxy().redirect(Policy::none()).pool_max_idle_per_host(0);
        let client = builder.build().unwrap();
        let base_url: Url = cluster.storefront.url.as_ref().unwrap().parse().unwrap();
        let response = client.get(base_url.join("api/rentals").unwrap()).send().unwrap();
        let cookie = response.headers()[header::SET_COOKIE].to_str().unwrap();
        assert!(cookie.contains("HttpOnly") && cookie.contains("SameSite=Lax"), "{cookie}");
        let cookie = cookie.split(';').next().unwrap().to_owned();
        Self { client, base_url, title_id: title_id.into(), cookie }
    }

    fn create_post(&self, path: &str) -> RequestBuilder {
        self.client.post(self.base_url.join(path).unwrap()).header(header::COOKIE, &self.cookie)
    }

    fn fetch_path(&self, path: &str) -> Response {
        let request = self.client.get(self.base_url.join(path).unwrap());
        request.header(header::COOKIE, &self.cookie).send().unwrap()
    }

    fn claim_offer(&self, scope: &str, voucher: Option<&str>) -> u16 {
        let request = self.create_post(&format!("api/offers/{}:{scope}/claim", self.title_id));
        request.json(&json!({ "voucher": voucher })).send().unwrap().status().as_u16()
    }

    fn fetch_access(&self) -> Value {
        self.fetch_path(&format!("api/titles/{}/access", self.title_id)).json().unwrap()
    }

    fn fetch_link(&self) -> Option<String> {
        self.fetch_access()["link"].as_str().map(Into::into)
    }

    fn count_titles(&self, query: &str) -> usize {
        let page: Value = self.fetch_path(&format!("api/titles?query={query}")).json().unwrap();
        page["titles"].as_array().unwrap().len()
    }

    /// Starts a checkout of the film and returns its order ID.
    fn create_order(&self) -> String {
        let redirect = self.fetch_path(&format!("api/offers/{}:film/checkout", self.title_id));
        let url: Url = redirect.headers()[header::LOCATION].to_str().unwrap().parse().unwrap();
        url.query_pairs().find(|(name, _)| name == "order").unwrap().1.into()
    }

    /// Acts as the payment provider.
    fn send_event(&self, key: &[u8], timestamp: u64, event: &Value) -> u16 {
        let mac = Hmac::<sha2::Sha256>::new_from_slice(key).unwrap();
        let signature = mac.chain_update(format!("event-1.{timestamp}.{event}")).finalize();
        let request = (self.create_post("api/webhooks/payment").body(event.to_string()))
            .header("webhook-id", "event-1")
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", format!("v1,{}", BASE64.encode(&signature.into_bytes())));
        request.send().unwrap().status().as_u16()
    }
}

/// Kills the storefront and starts it on the same database with more `arguments`.
fn restart_storefront(cluster: &Cluster, viewer: &Viewer, arguments: &[&str]) -> ChildGuard {
    let is_running = || viewer.client.get(viewer.base_url.join("healthz").unwrap()).send().is_ok();
    cluster.storefront.send_signal(Signal::KILL);
    wait_until("the storefront has stopped", || !is_running());
    let child =
        ChildGuard(cluster.storefront.create_restart_command().args(arguments).spawn().unwrap());
    wait_until("the storefront has started", is_running);
    child
}

fn restart_with_payments(cluster: &Cluster, viewer: &Viewer) -> ChildGuard {
    let secret = format!("--webhook-secret=whsec_{}", BASE64.encode(&WEBHOOK_KEY));
    let checkout_option = format!("--checkout-url={}pay", viewer.base_url);
    restart_storefront(cluster, viewer, &[&secret, &checkout_option])
}

/// Publishes a film with a free offer, whose rentals start at once. Returns it, and a viewer who has no rental yet.
fn publish_free_film(cluster: &Cluster) -> (Upload, Viewer) {
    let (_, upload) = cluster.upload_film();
    cluster.run_command(&["publish", &upload.title_id, "--offer=film=free", "--start-within=0s"]);
    let viewer = Viewer::new(cluster, &upload.title_id);
    (upload, viewer)
}

/// Publishes a free film of one segment that differs for each `index`, and returns its title ID.
fn publish_short_film(cluster: &Cluster, index: usize) -> String {
    let path = cluster.get_path(&format!("{index}.mp4"));
    let options = format!("-f lavfi -i testsrc2=s={}x90 -t 1 -c:v libx264 {{}}", 160 + 2 * index);
    run_program("ffmpeg", &options, &[&path]);
    let title_id = cluster.upload_file(&path, &[]).title_id;
    cluster.run_command(&["publish", &title_id, "--offer=film=free", "--start-within=0s"]);
    title_id
}

fn list_pack_paths(cluster: &Cluster) -> BTreeSet<std::path::PathBuf> {
    let entries = cluster.tabs.iter().flat_map(|tab| tab.data_dir.read_dir().unwrap());
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|text| text == "pack")).collect()
}

/// Returns the expiry of the title's newest rental.
fn fetch_expiry_s(cluster: &Cluster, title_id: &str) -> u64 {
    cluster.run_command(&["rentals", title_id])["rentals"][0]["expires_at"].as_u64().unwrap()
}

fn is_seek_refused(cluster: &Cluster, link: &str, expected: &str) -> bool {
    let output = cluster.create_command(&["seek", link, "--time", "9", "-o", "clip.mp4"]).output();
    String::from_utf8_lossy(&output.unwrap().stderr).contains(expected)
}

#[test]
fn rents_by_free_offer_voucher_and_payment_across_a_crash() {
    let cluster = Cluster::start(1, 3);
    let (film, upload) = cluster.upload_film();
    let title_id = &*upload.title_id;
    let offers = [
        "--offer=film=3.50",
        "--offer=chapter:2=free",
        "--offer=chapters=1",
        "--offer=subtitle:en=1",
        "--offer=subtitle:fr=free",
    ];
    let listing =
        cluster.run_command(&[&["publish", title_id, "--name=Été"], &offers[..]].concat());
    assert_eq!(listing["offers"].as_array().unwrap().len(), 1 + 3 + 2);
    let [free, gifted, paying] = [(); 3].map(|()| Viewer::new(&cluster, title_id));
    assert_eq!((free.count_titles("éT"), free.count_titles("winter")), (1, 0));
    let policy = &free.fetch_path("").headers()[header::CONTENT_SECURITY_POLICY].clone();
    assert!(policy.to_str().unwrap().starts_with("default-src 'none'"));

    assert_eq!(free.fetch_link(), None);
    let scopes = ["film", "chapter:1", "chapter:9", "chapter:2"];
    assert_eq!(scopes.map(|scope| free.claim_offer(scope, None)), [402, 402, 404, 200]);
    wait_until("config.json has every router in a site", || {
        let config: Value = free.fetch_path("config.json").json().unwrap();
        let sites: Vec<Vec<String>> =
            serde_json::from_value(config["router_sites"].clone()).unwrap();
        sites.concat().len() == cluster.routers.len()
    });
    let vouchers = cluster.run_command(&["voucher", title_id]);
    let code = vouchers["codes"][0].as_str();
    assert_eq!([&gifted, &paying].map(|viewer| viewer.claim_offer("film", code)), [200, 403]);
    cluster.assert_failure(&["delete", title_id, "--yes"], "1 running paid rentals");

    let _storefront = restart_with_payments(&cluster, &free);
    let link = free.fetch_link().unwrap();
    assert_eq!(hash_frames("", &cluster.download_link(&link, "2.mp4")), film.get_frames(8, 16));
    let subtitles = cluster.read_subtitles(cluster.download_link(&link, "only.vtt"));
    assert_eq!(subtitles, create_subtitles("fr", &[1, 2, 3]));
    assert_eq!(
        hash_frames("", &cluster.download_link(&gifted.fetch_link().unwrap(), "all.mp4")),
        film.frames
    );

    let order = paying.create_order();
    let create_payment = |amount| json!({ "type": "payment.succeeded", "order": order, "amount": amount, "currency": "EUR" });
    let (payment, now_s) = (create_payment("3.50"), get_unix_seconds());
    assert_eq!(paying.send_event(&[8; 32], now_s, &payment), 403);
    assert_eq!(paying.send_event(&WEBHOOK_KEY, now_s - 3600, &payment), 403);
    assert_eq!(paying.send_event(&WEBHOOK_KEY, now_s, &create_payment("0.01")), 204);
    let expected = json!([{ "order": order, "price": "0.01 EUR", "reason": "wrong amount" }]);
    assert_eq!(cluster.run_command(&["rentals", title_id])["due_refunds"], expected);
    assert_eq!(paying.fetch_link(), None);
    assert_eq!([(); 2].map(|()| paying.send_event(&WEBHOOK_KEY, now_s, &payment)), [204; 2]);
    assert_eq!(cluster.run_command(&["rentals", title_id])["rentals"].as_array().unwrap().len(), 3);
    let paid_link = paying.fetch_link().unwrap();
    cluster.run_command(&["seek", &paid_link, "--time", "20", "-o", "clip.mp4"]);

    let mut refund = json!({ "type": "payment.refunded", "order": order });
    assert_eq!(paying.send_event(&WEBHOOK_KEY, now_s, &refund), 204);
    assert_eq!(cluster.run_command(&["rentals", title_id])["due_refunds"], json!([]));
    assert!(paying.fetch_link().is_some(), "the refund of the wrong amount ended the rental");
    refund["amount"] = "3.50".into();
    assert_eq!(paying.send_event(&WEBHOOK_KEY, now_s, &refund), 204);
    assert_eq!(paying.fetch_link(), None);
    wait_until("the refunded link is refused", || is_seek_refused(&cluster, &paid_link, "revoked"));
}

#[test]
fn ends_access_by_expiry_revocation_and_takedown() {
    let cluster = Cluster::start(1, 3);
    let (_, upload) = cluster.upload_film();
    let title_id = &*upload.title_id;
    let publish = |period| {
        cluster.run_command(&["publish", title_id, "--offer=film=free", "--rental-period", period])
    };
    let [expiring, revoked, lasting] = [(); 3].map(|()| Viewer::new(&cluster, title_id));
    let rent_film = |viewer: &Viewer| {
        assert_eq!(viewer.claim_offer("film", None), 200);
        viewer.fetch_link().unwrap()
    };

    publish("2s");
    let link_with_grace = rent_film(&expiring);
    wait_until("the rental expires", || expiring.fetch_access()["expired"] == true);
    assert_eq!(expiring.fetch_link(), None);
    cluster.run_command(&["seek", &link_with_grace, "--time", "9", "-o", "clip.mp4"]);
    let _storefront = restart_storefront(&cluster, &expiring, &["--grace=0s"]);
    let link = rent_film(&expiring);
    wait_until("the routers refuse the expired link", || {
        is_seek_refused(&cluster, &link, "expired")
    });

    let delegate = publish("1h")["delegate"].as_str().unwrap().to_owned();
    let [lasting_link, revoked_link] = [&lasting, &revoked].map(rent_film);
    let newest_id = cluster.run_command(&["rentals", title_id])["rentals"][0]["id"].to_string();
    cluster.run_command(&["rentals", title_id, "--revoke", &newest_id]);
    assert!(revoked.fetch_link().is_none() && is_seek_refused(&cluster, &revoked_link, "revoked"));

    cluster.run_command(&["catalog", "takedown", title_id]);
    wait_until("the title is hidden", || lasting.count_titles("") == 0);
    assert_eq!(revoked.claim_offer("film", None), 410);
    assert!(is_seek_refused(&cluster, &lasting_link, "taken the title down"));
    cluster.assert_failure(&["publish", title_id, "--offer=film=free"], "taken the title down");
    cluster.run_command(&["catalog", "takedown", title_id, "--lift"]);
    wait_until("the title is listed again", || lasting.count_titles("") == 1);

    cluster.run_command(&["unpublish", title_id]);
    assert_eq!((lasting.count_titles(""), revoked.claim_offer("film", None)), (0, 404));
    cluster.run_command(&["seek", &lasting.fetch_link().unwrap(), "--time", "9", "-o", "clip.mp4"]);
    let key: blindcast_format::PublicKey = delegate.parse().unwrap();
    let checked_key = key.to_checked_text();
    let mistyped_key =
        checked_key.replace(&delegate, &format!("{}{}", &delegate[1..], &delegate[..1]));
    cluster.assert_failure(&["revoke", title_id, "--delegate", &mistyped_key], "is mistyped");
    cluster.run_command(&["revoke", title_id, "--delegate", &delegate]);
    assert!(is_seek_refused(&cluster, &lasting_link, "revoked"));
    cluster.run_command(&["revoke", title_id, "--delegate", &checked_key]);
}

#[test]
fn named_offers_replace_those_of_an_unpublished_title() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*cluster.upload_film().1.title_id;
    let count_offers = |options: &[&str]| {
        let listing = cluster.run_command(&[&["publish", title_id], options].concat());
        cluster.run_command(&["unpublish", title_id]);
        listing["offers"].as_array().unwrap().len()
    };
    let subtitle_count = 2;
    assert_eq!(count_offers(&["--offer=film=free", "--offer=chapter:1=free"]), 2 + subtitle_count);
    assert_eq!(count_offers(&[]), 2 + subtitle_count);
    assert_eq!(count_offers(&["--offer=chapters=2"]), 3 + subtitle_count);
    assert_eq!(count_offers(&["--offer=film=2", "--offer=subtitles=none"]), 1);
}

#[test]
fn refuses_other_owners_and_invalid_listings() {
    let cluster = Cluster::start(1, 3);
    let (_, upload) = cluster.upload_film();
    let title_id = &*upload.title_id;
    std::fs::write(cluster.get_path("poster.svg"), "<svg/>").unwrap();
    for (option, expected) in [
        ("--offer=chapter:4=1", "no chapter 4"),
        ("--offer=subtitle:de=1", "no track"),
        ("--offer=film=3,50", "invalid amount"),
        ("--poster=poster.svg", "not a JPEG, PNG or WebP"),
        ("--currency=euro", "invalid currency"),
        ("--currency=UDS", "invalid currency"),
        ("--offer=film=3.505", "EUR has 2 decimals"),
    ] {
        cluster.assert_failure(&["publish", title_id, "--offer=chapters=1", option], expected);
    }
    assert_eq!(Viewer::new(&cluster, title_id).count_titles(""), 0);
    cluster.run_command(&["publish", title_id, "--offer=film=1"]);

    let mut config =
        blindcast_client::ClientConfig::load(Some(&cluster.get_config_path())).unwrap();
    config.root_secret = Some(blindcast_client::generate_root_secret());
    config.save(&cluster.get_path("other.toml")).unwrap();
    for command in ["voucher", "rentals", "unpublish"] {
        cluster.assert_failure(&[command, title_id, "--config=other.toml"], "another owner");
    }
}

#[test]
fn removed_member_changes_nothing_and_rentals_continue_until_refunded() {
    let cluster = Cluster::start(1, 3);
    let mut config =
        blindcast_client::ClientConfig::load(Some(&cluster.get_config_path())).unwrap();
    let member = config.root_secret.insert(blindcast_client::generate_root_secret());
    let key = member.derive_signing_key().get_public_key().to_checked_text();
    cluster.assert_failure(&["member", "add", &key[..64]], "has no checksum");
    config.save(&cluster.get_path("member.toml")).unwrap();
    assert_eq!(cluster.run_command(&["public-key", "--config=member.toml"])["public_key"], key);
    cluster.run_command(&["member", "add", &key]);
    let film = support::Film::generate(&cluster.get_path(""));
    let as_member = "--config=member.toml";
    let title_id = &*cluster.upload_file(&film.path, &[as_member]).title_id;
    cluster.run_command(&["publish", title_id, "--offer=film=1", as_member]);
    let viewer = Viewer::new(&cluster, title_id);
    let _storefront = restart_with_payments(&cluster, &viewer);
    let order = viewer.create_order();
    let send_event = |event_type| {
        let event = json!({ "type": event_type, "order": order, "amount": "1", "currency": "EUR" });
        assert_eq!(viewer.send_event(&WEBHOOK_KEY, get_unix_seconds(), &event), 204);
    };
    send_event("payment.succeeded");

    cluster.run_command(&["member", "remove", &key]);
    for command in [&["publish"][..], &["voucher"], &["unpublish"], &["rentals", "--revoke=1"]] {
        cluster.assert_failure(&[command, &[title_id, as_member]].concat(), "member");
    }
    cluster.assert_failure(&["rentals", title_id, as_member], "not an enrolled member");
    let link = viewer.fetch_link().unwrap();
    cluster.run_command(&["seek", &link, "--time", "9", "-o", "clip.mp4"]);
    send_event("payment.refunded");
    assert_eq!(viewer.fetch_link(), None);
    wait_until("the refunded link is refused", || is_seek_refused(&cluster, &link, "revoked"));

    // Only the operator can still learn that this wrong amount is due a refund.
    let event =
        json!({ "type": "payment.succeeded", "order": order, "amount": "2", "currency": "EUR" });
    assert_eq!(viewer.send_event(&WEBHOOK_KEY, get_unix_seconds(), &event), 204);
    let data_directory = cluster.storefront.data_dir.to_str().unwrap();
    let statement = cluster.run_command(&["statement", "2020-01", "--data-dir", data_directory]);
    assert_eq!(statement["due_refunds"][0]["order"], order);

    // `member add` undoes this denial, so refunds must wait for that.
    cluster.run_command(&["member", "remove", &key, "--revoke-since=3d"]);
    wait_until("the title is hidden", || viewer.count_titles("") == 0);
    assert_eq!(cluster.query_number("SELECT count(*) FROM revisions WHERE NOT is_denial_final"), 1);
}

#[test]
fn answers_with_more_idle_connections_than_file_descriptors_and_logs_no_secret() {
    let cluster = Cluster::start(1, 3);
    let (_, upload) = cluster.upload_film();
    let viewer = Viewer::new(&cluster, &upload.title_id);
    let is_running = || viewer.client.get(viewer.base_url.join("healthz").unwrap()).send().is_ok();
    cluster.storefront.send_signal(Signal::KILL);
    wait_until("the storefront has stopped", || !is_running());
    let (log_path, webhook_key) = (cluster.get_path("trace.log"), BASE64.encode(&WEBHOOK_KEY));
    let mut command = std::process::Command::new("prlimit");
    command.envs(cluster.storefront.database_url.iter().map(|url| ("BLINDCAST_DATABASE_URL", url)));
    command.arg("--nofile=128").args(&cluster.storefront.command).arg("--log=trace");
    command.arg(format!("--webhook-secret=whsec_{webhook_key}"));
    let _storefront =
        ChildGuard(command.stderr(std::fs::File::create(&log_path).unwrap()).spawn().unwrap());
    wait_until("the storefront has started", is_running);

    let address = ("127.0.0.1", viewer.base_url.port().unwrap());
    let _idle_connections = [(); 200].map(|()| std::net::TcpStream::connect(address).unwrap());
    cluster.run_command(&["publish", &upload.title_id, "--offer=film=1"]);
    let vouchers = cluster.run_command(&["voucher", &upload.title_id]);
    let code = vouchers["codes"][0].as_str().unwrap();
    assert_eq!(viewer.claim_offer("film", Some(code)), 200);
    let link = viewer.fetch_link().unwrap();
    let log = std::fs::read_to_string(log_path).unwrap();
    assert!(log.contains("the storefront is listening"));
    // The database driver logs the parameters of queries, which include title keys.
    assert!(!log.contains("Text(") && !log.contains("Bytes("));
    for secret in [code, &link, &webhook_key, viewer.cookie.split_once('=').unwrap().1] {
        assert!(!log.contains(secret), "{secret}");
    }

    cluster.routers[0].send_signal(Signal::STOP);
    let fetch_health = || viewer.fetch_path("healthz").text().unwrap();
    wait_until("the health check names the routers", || fetch_health().contains("routers"));
    assert!(viewer.fetch_link().is_some());
    cluster.routers[0].send_signal(Signal::CONT);
    wait_until("the health check recovers", || fetch_health() == "ok");
}

#[test]
fn sells_no_title_whose_packs_are_lost_and_reports_every_error_as_json() {
    let cluster = Cluster::start(1, 3);
    let (_, viewer) = publish_free_film(&cluster);
    for path in ["api/titles?offset=-1", "api/titles/%ff", "api/owner", "api/unknown"] {
        let body: Value = viewer.fetch_path(path).json().unwrap();
        assert!(body["error"].as_str().is_some_and(|text| !text.is_empty()), "{path}: {body}");
    }
    assert_eq!(viewer.claim_offer("film", None), 200);
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    wait_until("the title is withdrawn", || viewer.claim_offer("film", None) == 410);
}

#[test]
fn lost_subtitle_pack_blocks_only_the_subtitles() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*cluster.upload_film().1.title_id;
    let list_packs = || list_pack_paths(&cluster);
    let film_packs = list_packs();
    std::fs::write(cluster.get_path("it.vtt"), create_subtitles("it", &[1])).unwrap();
    cluster.run_command(&["edit", title_id, "--subtitle=it=it.vtt"]);
    cluster.run_command(&[
        "publish",
        title_id,
        "--offer=film=free",
        "--offer=subtitles=none",
        "--offer=subtitle:it=1",
    ]);
    let vouchers = cluster.run_command(&["voucher", title_id, "--offer=subtitle:it", "--count=2"]);
    let claim_offers = |viewer: &Viewer, index: usize| {
        ["film", "subtitle:it"]
            .map(|scope| viewer.claim_offer(scope, vouchers["codes"][index].as_str()))
    };
    let viewer = Viewer::new(&cluster, title_id);
    assert_eq!(claim_offers(&viewer, 0), [200; 2]);
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    wait_until("the title is withdrawn", || viewer.claim_offer("film", None) == 410);
    list_packs().difference(&film_packs).for_each(|path| std::fs::remove_file(path).unwrap());
    let restart_tab =
        |tab: &support::Node| ChildGuard(tab.create_restart_command().spawn().unwrap());
    let _tabs = Vec::from_iter(cluster.tabs.iter().map(restart_tab));
    wait_until("the film's rental has a link", || viewer.fetch_link().is_some());
    cluster.download_link(&viewer.fetch_link().unwrap(), "rented.mp4");
    assert_eq!(viewer.fetch_access()["ended_rentals"][0]["state"], "unavailable");
    let other = Viewer::new(&cluster, title_id);
    assert_eq!(claim_offers(&other, 1), [200, 410]);
    let title: Value = other.fetch_path(&format!("api/titles/{title_id}")).json().unwrap();
    assert_eq!((title["offers"].as_array().unwrap().len(), other.count_titles("")), (1, 1));
}

#[test]
fn leaderless_router_resumes_no_sales() {
    let cluster = Cluster::start(3, 3);
    let (upload, viewer) = publish_free_film(&cluster);
    let title_id = &*upload.title_id;
    cluster.run_command(&["catalog", "takedown", title_id]);
    wait_until("the title is hidden", || viewer.count_titles("") == 0);
    // The storefront cannot tell this router's answer from one that predates the takedown.
    cluster.storefront.send_signal(Signal::STOP);
    cluster.run_command(&["catalog", "takedown", title_id, "--lift"]);
    cluster.routers[1..].iter().for_each(|router| router.send_signal(Signal::STOP));
    let _storefront = restart_storefront(&cluster, &viewer, &[]);
    // A voucher makes each claim wait for a check of its own.
    let statuses = [(); 2].map(|()| viewer.claim_offer("film", Some("")));
    cluster.routers[1..].iter().for_each(|router| router.send_signal(Signal::CONT));
    assert_eq!(statuses, [410; 2]);
    wait_until("the title is on sale", || viewer.claim_offer("film", None) == 200);
}

#[test]
fn rental_is_extended_only_for_the_leaderless_time_without_data() {
    let cluster = Cluster::start(3, 3);
    let (upload, viewer) = publish_free_film(&cluster);
    let title_id = &*upload.title_id;
    assert_eq!(viewer.claim_offer("film", None), 200);
    let get_expiry_s = || fetch_expiry_s(&cluster, title_id);
    let expiry_s = get_expiry_s();
    let nodes = || cluster.routers[1..].iter().chain(&cluster.tabs);
    nodes().for_each(|node| node.send_signal(Signal::STOP));
    std::thread::sleep(std::time::Duration::from_secs(30));
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::CONT));
    wait_until("the rental is extended", || get_expiry_s() >= expiry_s + 20);

    cluster.run_command(&["seek", &upload.link, "--time", "9", "-o", "clip.mp4"]);
    let expiry_s = get_expiry_s();
    std::thread::sleep(std::time::Duration::from_secs(20));
    nodes().for_each(|node| node.send_signal(Signal::CONT));
    cluster.run_command(&["publish", title_id]);
    assert_eq!(get_expiry_s(), expiry_s);
}

#[test]
fn rental_is_extended_for_a_leaderless_outage_of_a_film_that_the_router_has_cached() {
    let cluster = Cluster::start(3, 3);
    // This film has one segment, so the first check without a leader caches all that checks read.
    let path = cluster.get_path("short.mp4");
    let options = "-f lavfi -i testsrc2=s=160x90 -f lavfi -i sine -t 1 -c:v libx264 -c:a aac {}";
    run_program("ffmpeg", options, &[&path]);
    let title_id = &*cluster.upload_file(&path, &[]).title_id;
    cluster.run_command(&["publish", title_id, "--offer=film=free", "--start-within=0s"]);
    assert_eq!(Viewer::new(&cluster, title_id).claim_offer("film", None), 200);
    let expiry_s = fetch_expiry_s(&cluster, title_id);
    cluster.routers[1..].iter().for_each(|router| router.send_signal(Signal::KILL));
    std::thread::sleep(std::time::Duration::from_secs(20));
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::STOP));
    std::thread::sleep(std::time::Duration::from_secs(40));
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::CONT));
    wait_until("the rental is extended", || fetch_expiry_s(&cluster, title_id) >= expiry_s + 30);
}

#[test]
fn leaderless_outage_that_is_shorter_than_one_round_of_all_titles_extends_a_rental() {
    let cluster = Cluster::start(3, 3);
    // Without a leader, a round takes 3 s for each title.
    let title_ids: [_; 12] = std::array::from_fn(|index| publish_short_film(&cluster, index));
    assert_eq!(Viewer::new(&cluster, &title_ids[0]).claim_offer("film", None), 200);
    let expiry_s = fetch_expiry_s(&cluster, &title_ids[0]);
    let nodes = || cluster.routers[1..].iter().chain(&cluster.tabs);
    nodes().for_each(|node| node.send_signal(Signal::STOP));
    std::thread::sleep(std::time::Duration::from_secs(25));
    nodes().for_each(|node| node.send_signal(Signal::CONT));
    let is_extended = || fetch_expiry_s(&cluster, &title_ids[0]) >= expiry_s + 15;
    wait_until("the rental is extended", is_extended);
}

#[test]
fn leaderless_outage_of_one_title_extends_no_rental_of_another() {
    let cluster = Cluster::start(3, 3);
    let lost_id = publish_short_film(&cluster, 0);
    let lost_packs = list_pack_paths(&cluster);
    let title_ids = [lost_id, publish_short_film(&cluster, 1)];
    for title_id in &title_ids {
        assert_eq!(Viewer::new(&cluster, title_id).claim_offer("film", None), 200);
    }
    let fetch_expiries = || title_ids.each_ref().map(|id| fetch_expiry_s(&cluster, id));
    let expiries_s = fetch_expiries();
    cluster.routers[1..].iter().for_each(|router| router.send_signal(Signal::KILL));
    lost_packs.iter().for_each(|path| std::fs::rename(path, path.with_extension("moved")).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(25));
    lost_packs.iter().for_each(|path| std::fs::rename(path.with_extension("moved"), path).unwrap());
    let nodes = cluster.routers[1..].iter();
    let _routers = Vec::from_iter(
        nodes.map(|node| ChildGuard(node.create_restart_command().spawn().unwrap())),
    );
    wait_until("the rental is extended", || fetch_expiries()[0] >= expiries_s[0] + 10);
    assert_eq!(fetch_expiries()[1], expiries_s[1]);
}

#[test]
fn lifts_a_takedown_while_its_database_refuses_writes() {
    let cluster = Cluster::start(1, 3);
    let (upload, viewer) = publish_free_film(&cluster);
    let title_id = &*upload.title_id;
    assert_eq!(viewer.claim_offer("film", None), 200);
    cluster.run_command(&["catalog", "takedown", title_id]);
    wait_until("the title is hidden", || viewer.count_titles("") == 0);
    let _writer = cluster.refuse_writes();
    cluster.run_command(&["catalog", "takedown", title_id, "--lift"]);
    wait_until("the rental plays", || viewer.fetch_link().is_some());
    assert_eq!(viewer.count_titles(""), 0, "the write succeeded");
}

#[test]
fn deletion_of_a_published_title_needs_its_storefront_or_force() {
    let cluster = Cluster::start(1, 3);
    let (_, upload) = cluster.upload_film();
    let title_id = &*upload.title_id;
    cluster.run_command(&["publish", title_id, "--offer=film=1"]);
    let mut config =
        blindcast_client::ClientConfig::load(Some(&cluster.get_config_path())).unwrap();
    config.storefront_url = None;
    config.save(&cluster.get_path("second.toml")).unwrap();
    let arguments = ["delete", title_id, "--config=second.toml"];
    cluster.assert_failure(&arguments, "configure storefront_url");
    cluster.run_command(&[&arguments[..], &["--force"]].concat());
}

/// Writes a film without a chapter title, whose chapters each have one of `colors` and of `tones_hz`.
fn generate_chapters(cluster: &Cluster, name: &str, colors: [&str; 3], tones_hz: [u32; 3]) {
    let (mut metadata, mut graph) = (format!(";FFMETADATA1\ncomment={name}\n"), String::new());
    for (index, (color, tone_hz)) in colors.into_iter().zip(tones_hz).enumerate() {
        metadata +=
            &format!("[CHAPTER]\nTIMEBASE=1/1\nSTART={}\nEND={}\n", 4 * index, 4 * index + 4);
        graph +=
            &format!("color={color}:s=160x90:r=10:d=4[v{index}];sine={tone_hz}:d=4[a{index}];");
    }
    let paths = ["chapters.txt", name].map(|name| cluster.get_path(name));
    std::fs::write(&paths[0], metadata).unwrap();
    let options = format!(
        "-i {{}} -filter_complex {graph}[v0][a0][v1][a1][v2][a2]concat=n=3:a=1 \
         -c:v libx264 -qp 20 -g 10 -bf 0 -pix_fmt yuv420p -c:a aac {{}}"
    );
    run_program("ffmpeg", &options, &[&paths[0], &paths[1]]);
}

#[test]
fn chapter_rental_follows_only_revisions_with_its_picture_and_sound() {
    let cluster = Cluster::start(1, 3);
    let (colors, tones_hz) = (["red", "lime", "blue"], [440, 440, 880]);
    generate_chapters(&cluster, "first.mp4", colors, tones_hz);
    generate_chapters(&cluster, "copy.mp4", colors, tones_hz);
    generate_chapters(&cluster, "picture.mp4", ["red", "blue", "lime"], tones_hz);
    generate_chapters(&cluster, "sound.mp4", ["red", "blue", "lime"], [880, 440, 440]);
    std::fs::write(cluster.get_path("fr.vtt"), create_subtitles("fr", &[1])).unwrap();
    let title_id = &*cluster.upload_file(&cluster.get_path("first.mp4"), &[]).title_id;
    cluster.run_command(&["publish", title_id, "--offer=chapters=free"]);
    let viewers = ["chapter:1", "chapter:3"].map(|scope| {
        let viewer = Viewer::new(&cluster, title_id);
        assert_eq!(viewer.claim_offer(scope, None), 200);
        viewer
    });
    let read_frames = |viewer: &Viewer| {
        hash_frames("", &cluster.download_link(&viewer.fetch_link().unwrap(), "chapter.mp4"))
    };
    let expected_frames = viewers.each_ref().map(read_frames);
    for (command, expected_revisions) in [
        (&["upload", "copy.mp4", "--revision-of", title_id, "--rotate-keys"][..], [2, 2]),
        (&["edit", title_id, "--subtitle=fr=fr.vtt"], [3, 3]),
        (&["upload", "picture.mp4", "--revision-of", title_id], [4, 3]),
        (&["upload", "sound.mp4", "--revision-of", title_id], [4, 3]),
    ] {
        cluster.run_command(command);
        cluster.run_command(&["publish", title_id, "--latest"]);
        let revisions = viewers.each_ref().map(|viewer| viewer.fetch_access()["revision"].clone());
        assert_eq!(revisions, expected_revisions, "{command:?}");
    }
    assert_eq!(viewers.each_ref().map(read_frames), expected_frames);
}

#[test]
fn extends_a_rental_by_a_pause_of_its_process() {
    let (cluster, pause_s) = (Cluster::start(1, 3), 12);
    let (_, viewer) = publish_free_film(&cluster);
    assert_eq!(viewer.claim_offer("film", None), 200);
    wait_until("a heartbeat is stored", || {
        cluster.query_number("SELECT count(heartbeat_at) FROM clock") > 0
    });
    let fetch_expiry = || viewer.fetch_access()["expires_at"].as_u64().unwrap();
    let expected = fetch_expiry() + pause_s - 1;
    cluster.storefront.send_signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(pause_s));
    cluster.storefront.send_signal(Signal::CONT);
    wait_until("the rental is extended", || fetch_expiry() >= expected);
}

#[test]
fn extends_a_rental_by_a_short_silence_of_the_routers() {
    let cluster = Cluster::start(1, 3);
    let title_id = &publish_short_film(&cluster, 0);
    assert_eq!(Viewer::new(&cluster, title_id).claim_offer("film", None), 200);
    let expiry_s = fetch_expiry_s(&cluster, title_id);
    cluster.routers[0].send_signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(14));
    cluster.routers[0].send_signal(Signal::CONT);
    wait_until("the rental is extended", || fetch_expiry_s(&cluster, title_id) >= expiry_s + 10);
}

#[test]
fn chapter_rental_stays_if_a_second_audio_track_changes() {
    let cluster = Cluster::start(1, 3);
    for (name, tones_hz) in [("first.mkv", [300, 600, 900]), ("swapped.mkv", [900, 600, 300])] {
        generate_chapters(&cluster, "speech.mkv", ["gray"; 3], tones_hz);
        let options = "-i {} -f lavfi -i sine=100:d=12 -map 0:v -map 1:a -map 0:a \
                       -c:v copy -c:a:0 aac -c:a:1 copy {}";
        let paths = ["speech.mkv", name].map(|name| cluster.get_path(name));
        run_program("ffmpeg", options, &[&paths[0], &paths[1]]);
        std::fs::remove_file(&paths[0]).unwrap();
    }
    let title_id = &*cluster.upload_file(&cluster.get_path("first.mkv"), &[]).title_id;
    cluster.run_command(&["publish", title_id, "--offer=chapters=free"]);
    let viewer = Viewer::new(&cluster, title_id);
    assert_eq!(viewer.claim_offer("chapter:1", None), 200);
    cluster.run_command(&["upload", "swapped.mkv", "--revision-of", title_id]);
    cluster.run_command(&["publish", title_id, "--latest"]);
    assert_eq!(viewer.fetch_access()["revision"], 1);
}

#[test]
fn revocation_stops_one_rental_across_restores() {
    let cluster = Cluster::start(1, 3);
    let (_, upload) = cluster.upload_film();
    let title_id = &*upload.title_id;
    cluster.run_command(&["publish", title_id, "--offer=film=free", "--offer=chapters=free"]);
    let [viewer, other] = [(); 2].map(|()| Viewer::new(&cluster, title_id));
    assert_eq!([&viewer, &other].map(|viewer| viewer.claim_offer("film", None)), [200; 2]);
    let (directory, backup) = (&cluster.storefront.data_dir, cluster.get_path("backup.sqlite"));
    let [data_dir, output] = [directory, &backup].map(|path| path.to_str().unwrap());
    cluster.run_command(&["storefront-backup", "--data-dir", data_dir, "--output", output]);
    assert_eq!(viewer.claim_offer("chapter:1", None), 200);
    let later = Viewer::new(&cluster, title_id);
    assert_eq!(later.claim_offer("film", None), 200);
    let later_link = later.fetch_link().unwrap();
    let (mut storefront, mut links) = (restart_storefront(&cluster, &viewer, &[]), Vec::new());
    let restore_backup = |previous: ChildGuard| {
        drop(previous);
        cluster.restore_storefront(&backup);
        let storefront = ChildGuard(cluster.storefront.create_restart_command().spawn().unwrap());
        let is_running = || viewer.client.get(viewer.base_url.clone()).send().is_ok();
        wait_until("the storefront has started", is_running);
        storefront
    };
    for _ in 0..2 {
        links.push(viewer.fetch_link().unwrap());
        storefront = restore_backup(storefront);
    }
    let seek_link = |link| cluster.run_command(&["seek", link, "--time", "9", "-o", "clip.mp4"]);
    seek_link(&links[0]);
    let other_link = other.fetch_link().unwrap();
    cluster.run_command(&["rentals", title_id, "--revoke=1"]);
    let reply = cluster.run_command(&["rentals", title_id]);
    assert_eq!(reply["lost_intervals"].as_array().map(Vec::len), Some(1), "{reply}");
    for (index, link) in links.iter().enumerate() {
        assert!(is_seek_refused(&cluster, link, "revoked"), "link {index} plays");
    }
    seek_link(&other_link);
    seek_link(&later_link);
    // The backup lacks the revocation, which the routers have.
    let _storefront = restore_backup(storefront);
    assert_eq!([&viewer, &other].map(Viewer::fetch_link).map(|link| link.is_some()), [false, true]);
}

#[test]
fn restored_storefront_recovers_the_revocations_of_a_deleted_title() {
    let cluster = Cluster::start(1, 3);
    let title_id = &publish_short_film(&cluster, 0);
    let viewer = Viewer::new(&cluster, title_id);
    assert_eq!(viewer.claim_offer("film", None), 200);
    let (directory, backup) = (&cluster.storefront.data_dir, cluster.get_path("backup.sqlite"));
    let [data_dir, output] = [directory, &backup].map(|path| path.to_str().unwrap());
    cluster.run_command(&["storefront-backup", "--data-dir", data_dir, "--output", output]);
    cluster.run_command(&["rentals", title_id, "--revoke=1"]);
    cluster.run_command(&["delete", title_id, "--yes"]);
    drop(restart_storefront(&cluster, &viewer, &[]));
    cluster.restore_storefront(&backup);
    let _storefront = ChildGuard(cluster.storefront.create_restart_command().spawn().unwrap());
    wait_until("the rental is revoked again", || {
        cluster.query_number("SELECT count(*) FROM rentals WHERE is_revoked") == 1
    });
}

#[test]
fn restored_storefront_recovers_revocations_without_a_leader() {
    let cluster = Cluster::start(3, 3);
    let title_id = &*cluster.upload_film().1.title_id;
    cluster.run_command(&["publish", title_id, "--offer=film=free", "--offer=chapters=free"]);
    let [viewer, later] = [(); 2].map(|()| Viewer::new(&cluster, title_id));
    assert_eq!(["chapter:1", "film"].map(|scope| viewer.claim_offer(scope, None)), [200; 2]);
    let (directory, backup) = (&cluster.storefront.data_dir, cluster.get_path("backup.sqlite"));
    let [data_dir, output] = [directory, &backup].map(|path| path.to_str().unwrap());
    cluster.run_command(&["storefront-backup", "--data-dir", data_dir, "--output", output]);
    assert_eq!(later.claim_offer("film", None), 200);
    let revoked_links = [&viewer, &later].map(|viewer| viewer.fetch_link().unwrap());
    for option in ["--revoke=1", "--revoke=3"] {
        cluster.run_command(&["rentals", title_id, option]);
    }
    drop(restart_storefront(&cluster, &viewer, &[]));
    cluster.routers[1..].iter().for_each(|router| router.send_signal(Signal::KILL));
    cluster.restore_storefront(&backup);
    let _storefront = ChildGuard(cluster.storefront.create_restart_command().spawn().unwrap());
    wait_until("the storefront has started", || {
        viewer.client.get(viewer.base_url.clone()).send().is_ok()
    });
    let count_entitlements = || viewer.fetch_access()["entitlements"].as_array().unwrap().len();
    wait_until("the revoked rental has ended", || count_entitlements() == 1);
    // The ID that this claim would get without the routers' set is revoked.
    assert_eq!(later.claim_offer("film", None), 200);
    for (viewer, revoked_link) in [&viewer, &later].into_iter().zip(&revoked_links) {
        assert!(is_seek_refused(&cluster, revoked_link, "revoked"));
        let link = viewer.fetch_link().unwrap();
        cluster.run_command(&["seek", &link, "--time", "9", "-o", "clip.mp4"]);
    }
}

/// Starts another instance on the cluster's database. Returns it, and `viewer`'s browser at its address.
fn start_instance(cluster: &Cluster, viewer: &Viewer, router_url: &str) -> (ChildGuard, Viewer) {
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let options = [
        format!("--data-dir=instance-{}", address.port()),
        format!("--listen={address}"),
        format!("--router={router_url}"),
        format!("--webhook-secret=whsec_{}", BASE64.encode(&WEBHOOK_KEY)),
        format!("--checkout-url=http://{address}/pay"),
    ];
    assert!(cluster.storefront.database_url.is_some(), "run this test with scripts/with-postgres");
    let child = ChildGuard(cluster.create_command(&["storefront"]).args(options).spawn().unwrap());
    let viewer =
        Viewer { base_url: format!("http://{address}/").parse().unwrap(), ..viewer.clone() };
    wait_until("the instance has started", || {
        viewer.client.get(viewer.base_url.clone()).send().is_ok()
    });
    (child, viewer)
}

#[test]
#[ignore = "needs PostgreSQL"]
fn instances_share_purchases_and_a_rental_loses_time_only_while_none_serves_it() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*cluster.upload_film().1.title_id;
    cluster.run_command(&["publish", title_id, "--offer=film=3.50"]);
    let viewer = Viewer::new(&cluster, title_id);
    let (second, second_viewer) =
        start_instance(&cluster, &viewer, cluster.routers[0].url.as_ref().unwrap());
    // This instance's router accepts connections and never answers.
    let silent_router = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let router_url = format!("ws://{}", silent_router.local_addr().unwrap());
    let (_isolated, isolated_viewer) = start_instance(&cluster, &viewer, &router_url);
    let order = second_viewer.create_order();
    let event =
        json!({ "type": "payment.succeeded", "order": order, "amount": "3.50", "currency": "EUR" });
    for viewer in [&second_viewer, &isolated_viewer] {
        assert_eq!(viewer.send_event(&WEBHOOK_KEY, get_unix_seconds(), &event), 204);
    }
    let link = viewer.fetch_link().unwrap();
    assert_eq!(second_viewer.fetch_link(), Some(link));
    let expiry_s = fetch_expiry_s(&cluster, title_id);
    drop(second);
    std::thread::sleep(std::time::Duration::from_secs(20));
    assert!(
        isolated_viewer.fetch_path("healthz").text().unwrap().contains("cannot reach the routers")
    );
    assert_eq!(fetch_expiry_s(&cluster, title_id), expiry_s);
    assert_eq!(cluster.query_number("SELECT count(outage_at) FROM clock"), 0);

    cluster.storefront.send_signal(Signal::STOP);
    wait_until("an outage is recorded", || {
        cluster.query_number("SELECT count(outage_at) FROM clock") > 0
    });
    cluster.storefront.send_signal(Signal::CONT);
    wait_until("the rental is extended", || fetch_expiry_s(&cluster, title_id) >= expiry_s + 10);
    assert_eq!(cluster.query_number("SELECT count(*) FROM rentals"), 1);
    // The isolated instance does not start that outage again.
    let expiry_s = fetch_expiry_s(&cluster, title_id);
    for _ in 0..4 {
        isolated_viewer.claim_offer("film", Some(""));
        assert_eq!(cluster.query_number("SELECT count(outage_at) FROM clock"), 0);
    }
    assert_eq!(fetch_expiry_s(&cluster, title_id), expiry_s);
}

#[test]
fn explains_damaged_links_and_unknown_addresses() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=3"], &[]);
    let viewer = Viewer::new(&cluster, "");
    let pages = cluster.get_path("pages");
    std::fs::create_dir_all(pages.join("player")).unwrap();
    ["index.html", "player/index.html"]
        .iter()
        .for_each(|name| std::fs::write(pages.join(name), "").unwrap());
    cluster.storefront.send_signal(Signal::KILL);
    let mut command =
        cluster.create_command(&["storefront", "--data-dir=cluster/storefront", "--web-dir=pages"]);
    let address = format!("--listen=127.0.0.1:{}", viewer.base_url.port().unwrap());
    let is_running = || viewer.client.get(viewer.base_url.clone()).send().is_ok();
    wait_until("the storefront has stopped", || !is_running());
    let _storefront = ChildGuard(command.arg(address).spawn().unwrap());
    wait_until("the storefront has started", is_running);
    let fragment = "Ab-_9".repeat(80);
    for prefix in ["player/%23", "player/", "player%23", "player/index.html%23"] {
        let response = viewer.fetch_path(&format!("{prefix}{fragment}"));
        assert_eq!(
            response.headers()[header::LOCATION],
            format!("/player/#{fragment}"),
            "{prefix}"
        );
    }
    for (path, status, expected) in [
        ("films/2027", 404, "There is no page at this address"),
        (&"x".repeat(300), 404, "There is no page at this address"),
        ("api/films", 404, "no such address"),
        ("api/titles?offset=-1", 400, "This address has an invalid offset"),
        ("api/titles?query=%00", 200, "titles"),
    ] {
        let response = viewer.fetch_path(path);
        assert_eq!(response.status(), status, "{path}");
        let text = response.text().unwrap();
        assert!(text.contains(expected), "{path}: {text}");
    }
}

#[test]
fn no_request_gets_a_key_before_the_showing_and_a_move_replaces_it() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*cluster.upload_film().1.title_id;
    let schedule = |start_s: u64, options: &[&str]| {
        let time =
            humantime::format_rfc3339_seconds(UNIX_EPOCH + std::time::Duration::from_secs(start_s));
        let arguments = ["publish", title_id, &format!("--showing={time}"), "--time-zone=UTC"];
        cluster.run_command(&[&arguments, options].concat())["showing"].take()
    };
    let previous = schedule(
        get_unix_seconds() + 3600,
        &["--offer=film=free", "--offer=chapters=free", "--seats=1"],
    );
    let [viewer, other] = [(); 2].map(|()| Viewer::new(&cluster, title_id));
    let claims = [(&viewer, "film"), (&other, "film"), (&other, "chapter:1")];
    assert_eq!(claims.map(|(viewer, scope)| viewer.claim_offer(scope, None)), [200, 409, 409]);
    let previous_access = viewer.fetch_access();
    let start_s = get_unix_seconds() + 8;
    let showing = schedule(start_s, &[]);
    let [previous_url, release_url, calendar_url] =
        [&previous["release_url"], &showing["release_url"], &showing["calendar_url"]]
            .map(|url| url.as_str().unwrap());
    assert_eq!(viewer.fetch_path(previous_url).status(), 404);
    let calendar = viewer.fetch_path(calendar_url).text().unwrap();
    assert!(
        calendar.contains("\r\nSEQUENCE:1\r\n") && calendar.contains("\r\nDTSTART:2"),
        "{calendar}"
    );

    let (title_url, proof) =
        (format!("api/titles/{title_id}"), previous_access["ticket"].as_str().unwrap());
    let suffixes =
        ["", "/rentals", "/access", "/access?revision=1", &format!("/access?ticket={proof}")];
    let others = [
        "api/titles",
        "api/rentals",
        "api/recovery",
        "api/time",
        "config.json",
        release_url,
        calendar_url,
    ];
    let paths = Vec::from_iter(
        suffixes
            .map(|suffix| format!("{title_url}{suffix}"))
            .into_iter()
            .chain(others.map(String::from)),
    );
    let mut early_texts = BTreeSet::from([previous_access.to_string()]);
    let mut sealed_link = previous_access["waiting_room"]["sealed_link"].clone();
    // A response counts as early if it has arrived before the start.
    while get_unix_seconds() < start_s {
        for path in &paths {
            let response = viewer.fetch_path(path);
            let (cache_control, text) =
                (response.headers()[header::CACHE_CONTROL].clone(), response.text().unwrap());
            if get_unix_seconds() < start_s {
                assert_eq!(cache_control, "no-store", "{path}");
                if path.ends_with("access") {
                    sealed_link = serde_json::from_str::<Value>(&text).unwrap()["waiting_room"]["sealed_link"].take();
                }
                early_texts.insert(text);
            }
        }
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    let release = other.fetch_path(release_url);
    assert!(release.headers()[header::CACHE_CONTROL].to_str().unwrap().starts_with("public"));
    let key_text = release.json::<Value>().unwrap()["key"].take();
    let key = blindcast_keys::ReleaseKey::from_text(key_text.as_str().unwrap()).unwrap();
    let link = key.unseal_link(sealed_link.as_str().unwrap()).unwrap();
    assert_eq!([viewer.fetch_link(), other.fetch_link()], [Some(link.clone()), None]);
    assert!(
        key.unseal_link(previous_access["waiting_room"]["sealed_link"].as_str().unwrap()).is_err()
    );
    cluster.run_command(&["seek", &link, "--time", "9", "-o", "clip.mp4"]);
    let grant = link.parse::<blindcast_keys::Link>().unwrap().grant;
    let release_bytes = data_encoding::BASE64URL_NOPAD.decode(key.to_text().as_bytes()).unwrap();
    let secrets = Vec::from_iter(
        grant.expose_keys().into_iter().map(|key| &key[..]).chain([&release_bytes[..]]),
    );
    for word in early_texts.iter().flat_map(|text| text.split('"')) {
        let decodings =
            [data_encoding::BASE64URL_NOPAD.decode(word.as_bytes()).ok(), hex::decode(word).ok()];
        assert!(
            !decodings
                .iter()
                .flatten()
                .any(|bytes| bytes.windows(32).any(|part| secrets.contains(&part))),
            "{word}"
        );
    }
    let log = std::fs::read_to_string(&cluster.storefront.log).unwrap();
    assert!(!log.contains("announcement"), "{log}");
}

#[test]
fn only_the_database_at_the_public_url_acts() {
    let cluster = Cluster::start(1, 3);
    let title_id = publish_short_film(&cluster, 0);
    let viewer = Viewer::new(&cluster, &title_id);
    let public_url = format!("--public-url={}", viewer.base_url);
    let original = restart_storefront(&cluster, &viewer, &[&public_url]);
    // A sale follows the first probe, which stores the URL.
    assert_eq!(viewer.claim_offer("film", None), 200);
    let (directory, backup) = (&cluster.storefront.data_dir, cluster.get_path("backup.sqlite"));
    let [data_dir, output] = [directory, &backup].map(|path| path.to_str().unwrap());
    cluster.run_command(&["storefront-backup", "--data-dir", data_dir, "--output", output]);
    let start_copy = |name: &str, port: u16, url_option: Option<&str>| {
        let directory = cluster.get_path(name);
        if std::fs::create_dir(&directory).is_ok() {
            std::fs::copy(&backup, directory.join("storefront.sqlite")).unwrap();
        }
        let options = [format!("--data-dir={name}"), format!("--listen=127.0.0.1:{port}")];
        let mut command = cluster.create_command(&["storefront"]);
        command.env_remove("BLINDCAST_DATABASE_URL").env_remove("BLINDCAST_STOREFRONT");
        let child = ChildGuard(command.args(options).args(url_option).spawn().unwrap());
        let base_url = format!("http://127.0.0.1:{port}/").parse().unwrap();
        let viewer = Viewer { base_url, ..viewer.clone() };
        wait_until("the copy has started", || {
            viewer.client.get(viewer.base_url.clone()).send().is_ok()
        });
        (child, viewer)
    };
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let own_url = format!("--public-url=http://127.0.0.1:{port}");
    for (name, url_option) in [
        ("own", Some(&*own_url)),
        ("none", None),
        ("nat", Some(&public_url)),
        ("copy", Some(&public_url)),
    ] {
        let (_copy, rehearsal) = start_copy(name, port, url_option);
        wait_until(&format!("the copy {name:?} is read-only"), || {
            rehearsal.fetch_path("healthz").text().unwrap().contains("read-only")
        });
        assert_eq!(
            [&rehearsal, &viewer].map(|viewer| viewer.claim_offer("film", None)),
            [503, 200]
        );
        assert_eq!(rehearsal.count_titles(""), 1);
    }

    // The backup of an earlier release has no URL, but the client configuration has the storefront's.
    let sql = "UPDATE clock SET public_url = NULL";
    rusqlite::Connection::open(&backup).unwrap().execute(sql, []).unwrap();
    let (earlier, rehearsal) = start_copy("earlier", port, Some(&own_url));
    assert_eq!(rehearsal.claim_offer("film", None), 503);
    drop(earlier);
    // That release answers no probe, but has the same key.
    let mut config: Value = viewer.fetch_path("config.json").json().unwrap();
    config.as_object_mut().unwrap().remove("answers_probes").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let earlier_url = format!("--public-url=http://{}", listener.local_addr().unwrap());
    let routes = axum::Router::new().route("/config.json", axum::routing::get(axum::Json(config)));
    runtime.spawn(axum::serve(listener, routes).into_future());

    // A copy stays read-only without any answer.
    drop(original);
    for (name, url_option) in [("own", &own_url), ("copy", &public_url), ("upgrade", &earlier_url)]
    {
        let (_copy, rehearsal) = start_copy(name, port, Some(url_option));
        assert_eq!(rehearsal.claim_offer("film", None), 503);
    }

    // One that cannot reach the public URL acts once a viewer's request for that arrives.
    let claim_at_public_url = |viewer_of_copy: &Viewer| {
        assert_eq!(viewer_of_copy.claim_offer("film", None), 503);
        let request = viewer.client.get(viewer_of_copy.base_url.join("api/rentals").unwrap());
        request.header(header::HOST, viewer.base_url.authority()).send().unwrap();
        viewer_of_copy.claim_offer("film", None)
    };
    assert_eq!(claim_at_public_url(&start_copy("nat", port, Some(&public_url)).1), 200);

    // Any other acts once its probe leads to it. Such a request then revives no former database.
    let copy = start_copy("copy", viewer.base_url.port().unwrap(), Some(&public_url));
    wait_until("the copy sells", || viewer.claim_offer("film", None) == 200);
    let (_former, former_viewer) = start_copy("nat", port, Some(&public_url));
    wait_until("the former one is read-only", || former_viewer.claim_offer("film", None) == 503);
    drop(copy);
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!(claim_at_public_url(&former_viewer), 503);
}
