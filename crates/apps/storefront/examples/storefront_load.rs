//! Open-loop viewers of a storefront, each with an HTTP/2 connection of its own. `web/benchmarks/storefront.js`
//! runs several of these processes.
//!
//! A viewer sends the requests of the film's page, pays, and sends those of the player. If the film
//! has a showing, it then waits for the release key and unseals its link. Prints one JSON summary.

use std::{
    collections::BTreeMap,
    net::Ipv4Addr,
    sync::{Arc, Mutex},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, bail, ensure};
use blindcast_keys::{Link, ReleaseKey};
use clap::Parser;
use data_encoding::BASE64;
use futures_util::future::join_all;
use hmac::{Hmac, KeyInit, Mac};
use reqwest::{Client, RequestBuilder, StatusCode, Url, header, redirect::Policy};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde_json::{Value, json};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each page's own address comes first, and gets the title's ID.
const PAGE_FILES: [&str; 4] = ["/?title=", "/main.js", "/style.css", "/api/branding"];
const PLAYER_FILES: [&str; 6] = [
    "/player/?title=",
    "/player/main.js",
    "/player/style.css",
    "/player/viewer_bg.wasm",
    "/api/branding",
    "/config.json",
];

/// A viewer repeats a failed request, and a provider a failed event, this often.
const MAX_ATTEMPT_COUNT: u32 = 40;
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Options {
    /// HTTPS URL of the proxy, on loopback
    url: Url,
    title_id: String,
    /// PEM file of the proxy's certificate
    #[arg(long)]
    certificate: String,
    /// The key of the payment webhook, in base64
    #[arg(long)]
    webhook_key: String,
    #[arg(long)]
    viewer_count: u32,
    /// Unix time of the first arrival
    #[arg(long)]
    start_s: f64,
    /// Seconds over which the viewers arrive
    #[arg(long)]
    duration_s: f64,
    /// Selects this process's loopback addresses, of which ten viewers share each
    #[arg(long, default_value_t = 0)]
    process_index: u8,
}

#[derive(Default, serde::Serialize)]
struct Summary {
    /// By step, with repetitions. `viewer` is from the arrival to the link, and `release` from the start to the key.
    latencies_ms: BTreeMap<&'static str, Vec<f32>>,
    /// Failed attempts by step and cause.
    retries: BTreeMap<String, u32>,
    /// Viewers by how they ended.
    outcomes: BTreeMap<String, u32>,
    /// The orders whose payment the storefront has confirmed.
    confirmed_orders: Vec<String>,
}

struct Load {
    options: Options,
    tls: rustls::ClientConfig,
    provider: Client,
    summary: Mutex<Summary>,
}

struct Reply {
    status: StatusCode,
    location: Option<Url>,
    json: Value,
}

fn get_time_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is after 1970").as_secs_f64()
}

async fn sleep_until(time_s: f64) {
    sleep(Duration::from_secs_f64((time_s - get_time_s()).max(0.0))).await;
}

fn create_client(tls: &rustls::ClientConfig, address: Ipv4Addr) -> reqwest::Result<Client> {
    let cookie = format!("blindcast_viewer={}", hex::encode(rand::random::<[u8; 16]>()));
    let headers = [(header::COOKIE, &*cookie), (header::ACCEPT_ENCODING, "br")]
        .map(|(name, value)| (name, value.parse().expect("the header is ASCII")));
    (Client::builder().tls_backend_preconfigured(tls.clone()).local_address(Some(address.into())))
        .default_headers(headers.into_iter().collect())
        .no_proxy()
        .redirect(Policy::none())
        .timeout(Duration::from_secs(30))
        .build()
}

async fn read_reply(request: RequestBuilder) -> anyhow::Result<Reply> {
    let mut response = request.send().await?;
    let (status, headers) = (response.status(), response.headers());
    ensure!(status.as_u16() < 410, "status {status}");
    let location =
        headers.get(header::LOCATION).and_then(|value| value.to_str().ok()?.parse().ok());
    if headers.get(header::CONTENT_TYPE).is_some_and(|value| value == "application/json") {
        return Ok(Reply { status, location, json: response.json().await? });
    }
    while response.chunk().await?.is_some() {}
    ensure!(!status.is_client_error(), "status {status}");
    Ok(Reply { status, location, json: Value::Null })
}

impl Load {
    fn record_latency(&self, step: &'static str, duration_s: f64) {
        self.summary
            .lock()
            .unwrap()
            .latencies_ms
            .entry(step)
            .or_default()
            .push(1000.0 * duration_s as f32);
    }

    fn get_url(&self, path: &str) -> Url {
        self.options.url.join(path).expect("the path is valid")
    }

    async fn send_request(
        &self,
        step: &'static str,
        request: RequestBuilder,
    ) -> anyhow::Result<Reply> {
        let start = Instant::now();
        for _ in 0..MAX_ATTEMPT_COUNT {
            match read_reply(request.try_clone().expect("the body is in memory")).await {
                Ok(reply) => {
                    self.record_latency(step, start.elapsed().as_secs_f64());
                    return Ok(reply);
                }
                Err(error) => {
                    let cause = format!("{step}: {}", error.root_cause());
                    *self.summary.lock().unwrap().retries.entry(cause).or_default() += 1;
                }
            }
            sleep(RETRY_DELAY.mul_f64(0.5 + rand::random::<f64>())).await;
        }
        bail!("{step} keeps failing")
    }

    async fn fetch_json(
        &self,
        client: &Client,
        step: &'static str,
        path: &str,
    ) -> anyhow::Result<Value> {
        Ok(self.send_request(step, client.get(self.get_url(path))).await?.json)
    }

    /// Returns the title, and the viewer's `resource` of it.
    async fn load_page(
        &self,
        client: &Client,
        files: &[&str],
        resource: &'static str,
    ) -> anyhow::Result<[Value; 2]> {
        for path in files {
            let path = path.replace("?title=", &format!("?title={}", self.options.title_id));
            self.fetch_json(client, "file", &path).await?;
        }
        let path = format!("/api/titles/{}", self.options.title_id);
        let title = self.fetch_json(client, "title", &path).await?;
        let access = self.fetch_json(client, resource, &format!("{path}/{resource}")).await?;
        if title["showing"].is_object() {
            self.fetch_json(client, "time", "/api/time").await?;
        }
        Ok([title, access])
    }

    /// Returns the payment page.
    async fn start_checkout(&self, client: &Client, offer: &Value) -> anyhow::Result<Url> {
        let url = self.get_url(offer["checkout_url"].as_str().context("the film has no checkout")?);
        loop {
            let request = client.get(url.clone()).query(&[("terms", &offer["terms"])]);
            let Reply { status, location, json } = self.send_request("checkout", request).await?;
            match (location, json["error"].as_str().unwrap_or_default()) {
                (Some(location), _) => return Ok(location),
                // The answer to an earlier attempt was lost, so the viewer chooses "I did not pay".
                (None, cause) if cause.contains("not confirmed yet") => {
                    self.send_request("cancellation", client.delete(url.clone())).await?;
                }
                (None, cause) => bail!("checkout: {status}: {cause}"),
            }
        }
    }

    async fn send_payment(&self, page: &Url) -> anyhow::Result<()> {
        let query = BTreeMap::from_iter(page.query_pairs());
        let [order, amount, currency] = ["order", "amount", "currency"].map(|name| &query[name]);
        let event = json!({ "type": "payment.succeeded", "order": order, "amount": amount, "currency": currency });
        let timestamp = get_time_s() as u64;
        let mac = Hmac::<sha2::Sha256>::new_from_slice(
            &BASE64.decode(self.options.webhook_key.as_bytes())?,
        )?;
        let signature = mac.chain_update(format!("1.{timestamp}.{event}")).finalize().into_bytes();
        let request =
            (self.provider.post(self.get_url("/api/webhooks/payment")).body(event.to_string()))
                .header("webhook-id", "1")
                .header("webhook-timestamp", timestamp)
                .header("webhook-signature", format!("v1,{}", BASE64.encode(&signature)));
        let status = self.send_request("payment", request).await?.status;
        ensure!(status == StatusCode::NO_CONTENT, "payment: {status}");
        self.summary.lock().unwrap().confirmed_orders.push(order.to_string());
        Ok(())
    }

    /// Sends the requests of `web/player/waiting-room.ts`.
    async fn wait_for_release(
        &self,
        client: &Client,
        showing: &Value,
        sealed_link: &str,
    ) -> anyhow::Result<()> {
        let path = showing["release_url"].as_str().context("the showing has no release_url")?;
        let start_s = showing["starts_at"].as_f64().context("the showing has no start")?;
        let final_poll_s = start_s - rand::random_range(3.0..9.0);
        while get_time_s() < final_poll_s {
            sleep_until(final_poll_s.min(get_time_s() + rand::random_range(20.0..40.0))).await;
            let reply = self.fetch_json(client, "poll", path).await?;
            ensure!(reply["key"].is_null() || get_time_s() >= start_s, "the key came early");
        }
        sleep_until(start_s).await;
        let reply = self.fetch_json(client, "key", path).await?;
        self.record_latency("release", get_time_s() - start_s);
        // The viewers share this machine, so their decryption must not delay the others' requests.
        sleep(Duration::from_secs(3)).await;
        let key = ReleaseKey::from_text(reply["key"].as_str().context("the start gave no key")?)?;
        Ok(key.unseal_link(sealed_link)?.parse::<Link>().map(drop)?)
    }

    async fn run_viewer(&self, index: u32) -> anyhow::Result<&'static str> {
        let Options { start_s, duration_s, viewer_count, process_index, .. } = self.options;
        let arrival_s = start_s
            + duration_s * (f64::from(index) + rand::random::<f64>()) / f64::from(viewer_count);
        sleep_until(arrival_s).await;
        let [_, _, high, low] = (index / 10 + 2).to_be_bytes();
        let client = create_client(&self.tls, Ipv4Addr::new(127, 1 + process_index, high, low))?;
        let [title, _] = self.load_page(&client, &PAGE_FILES, "rentals").await?;
        self.send_payment(&self.start_checkout(&client, &title["offers"][0]).await?).await?;
        let [title, access] = self.load_page(&client, &PLAYER_FILES, "access").await?;
        if access["is_refund_due"] == true {
            return Ok("refund due");
        }
        let sealed_link = access["waiting_room"]["sealed_link"].as_str().map(String::from);
        ensure!(
            access["link"].is_string() || sealed_link.is_some(),
            "a confirmed payment has no rental"
        );
        self.record_latency("viewer", get_time_s() - arrival_s);
        if let Some(sealed_link) = sealed_link {
            let showing = title["showing"].clone();
            drop((title, access));
            self.wait_for_release(&client, &showing, &sealed_link).await?;
        }
        Ok("link")
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&options.certificate)?)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    // Each viewer is a new browser.
    tls.resumption = rustls::client::Resumption::disabled();
    let provider = create_client(&tls, Ipv4Addr::LOCALHOST)?;
    // With HTTP/1.1, the pool opens another connection whenever the previous one returns late.
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let load = Arc::new(Load { options, tls, provider, summary: Mutex::default() });
    let viewers = (0..load.options.viewer_count).map(|index| {
        let load = load.clone();
        tokio::spawn(async move {
            let outcome = load
                .run_viewer(index)
                .await
                .map_or_else(|error| format!("{error:#}"), String::from);
            *load.summary.lock().unwrap().outcomes.entry(outcome).or_default() += 1;
        })
    });
    join_all(viewers).await;
    println!("{}", json!(*load.summary.lock().unwrap()));
    Ok(())
}
