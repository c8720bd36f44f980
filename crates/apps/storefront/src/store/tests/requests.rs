//! Requests over HTTP that need no router.

use blindcast_listing::{Action, OwnerRequest, Share, encode_request, prove_membership};
use reqwest::{Client, RequestBuilder, header::HeaderMap, redirect::Policy};
use tokio::runtime::Runtime;

use super::{
    deadlines::{create_runtime, serve_storefront},
    refunds::{create_storefront, start_stripe_mock},
    *,
};

const NONCE: [u8; 16] = [5; 16];

/// A storefront behind a proxy on loopback, with an HTTPS public URL.
struct Server {
    runtime: Runtime,
    origin: String,
    client: Client,
}

impl Server {
    fn start(fixture: &Fixture) -> Self {
        let runtime = create_runtime();
        let stripe_url = start_stripe_mock(&runtime, axum::Router::new());
        let mut storefront = create_storefront(fixture.database.clone(), stripe_url);
        storefront.public_url = Some("https://films.example.org".parse().unwrap());
        storefront.trusted_proxies = vec![[127, 0, 0, 1].into()];
        let client = Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
        Self { origin: serve_storefront(&runtime, storefront), runtime, client }
    }

    fn create_get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}{path}", self.origin)).header("user-agent", "Mozilla/5.0")
    }

    fn send_request(&self, request: RequestBuilder) -> (u16, HeaderMap, String) {
        self.runtime.block_on(async {
            let response = request.send().await.unwrap();
            (response.status().as_u16(), response.headers().clone(), response.text().await.unwrap())
        })
    }

    /// Signs `action` with the key whose root secret repeats `member`, and with `NONCE`.
    fn send_action(&self, fixture: &Fixture, member: u8, action: Action) -> (u16, String) {
        let key = RootSecret::from_bytes([member; 32]).derive_signing_key();
        let storefront = fixture.transact(|store| Ok(store.signing_key.get_public_key()));
        let body = encode_request(&key.sign(OwnerRequest {
            storefront,
            created_at: crate::clock::get_unix_seconds(),
            nonce: NONCE,
            title_id: TITLE_ID,
            action,
            membership: prove_membership(&key, storefront),
        }));
        let request = self.client.post(format!("{}/api/owner", self.origin)).body(body);
        let (status, _, text) = self.send_request(request);
        (status, text)
    }
}

#[test]
fn request_that_a_proxy_repeats_is_reported_as_applied() {
    let fixture = Fixture::new();
    fixture.transact(|store| store.record_nonce(NONCE));
    let (status, text) = Server::start(&fixture).send_action(&fixture, OWNER, Action::Unpublish);
    assert!(status == 502 && text.contains("has been applied"), "{status} {text}");
}

#[test]
fn restored_storefront_lists_no_co_production_that_the_routers_have_not_confirmed() {
    let fixture = Fixture::new();
    let member = RootSecret::from_bytes([9; 32]).derive_signing_key().get_public_key();
    fixture.transact(|store| store.set_co_producer(TITLE_ID, member, None, Some(Share(0))));
    let list_films = |fixture: &Fixture| {
        Server::start(fixture).send_action(fixture, 9, Action::ListCoProductions)
    };
    assert!(list_films(&fixture).1.contains(&TITLE_ID.to_string()));
    fixture.save_backup();
    let (status, text) = list_films(&fixture.restore_backup());
    assert!(status == 503 && text.contains("after a restore"), "{status} {text}");
}

#[test]
fn earlier_cookie_regains_a_purchase_that_a_restore_recovers_after_the_first_visit() {
    let hash_token = |token: &[u8]| ViewerId(blake3::derive_key("blindcast v1 viewer", token));
    let (fixture, token, planted) = (Fixture::new(), [1; 16], [2; 16]);
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    fixture.database.transact_at(10, |store| store.record_cookie_name(true)).unwrap();
    let server = Server::start(&fixture);
    // Returns the cookie that the reply sets.
    let renew_cookie = |plain: [u8; 16], protected: &str| {
        let cookies = format!("blindcast_viewer={}; {protected}", hex::encode(plain));
        let request = server.create_get("/api/rentals").header("cookie", cookies);
        let (_, headers, _) = server.send_request(request);
        headers["set-cookie"].to_str().unwrap().split(';').next().unwrap().to_owned()
    };
    let cookie = renew_cookie(token, "");
    let viewer = hash_token(&hex::decode(cookie.split_once('=').unwrap().1).unwrap());
    assert_ne!(viewer, hash_token(&token));
    fixture.claim_offer(20, viewer, "chapter:2", None).unwrap();
    for (token, scope) in [(token, "film"), (planted, "subtitle:fr")] {
        fixture.transact(|store| {
            store.settle_order(&store.create_order(hash_token(&token), &parse_offer(scope))?)
        });
    }
    for plain in [planted, token, token] {
        assert_eq!(renew_cookie(plain, &cookie), cookie);
    }
    let rentals = fixture.transact(|store| store.list_viewer_rentals(viewer, None));
    let scopes = Vec::from_iter(rentals.iter().map(|rental| rental.scope.to_string()));
    assert_eq!(scopes, ["film", "chapter:2"]);
}

#[test]
fn navigation_without_fetch_metadata_reaches_a_checkout_only_from_the_storefronts_page() {
    let fixture = Fixture::new();
    let server = Server::start(&fixture);
    for (referer, is_own) in [
        (None, false),
        (Some("https://other.example.org/".into()), false),
        (Some("https://films.example.org/?title=".into()), true),
        (Some(format!("{}/player/", server.origin)), true),
    ] {
        let request = server.create_get(&format!("/api/offers/{TITLE_ID}:film/checkout"));
        let request = (referer.iter())
            .fold(request, |request, referer: &String| request.header("referer", referer));
        let (_, headers, _) = server.send_request(request.header("accept", "text/html,*/*"));
        // Only a checkout that has begun notices that the request has no cookie.
        let location = headers["location"].to_str().unwrap();
        assert_eq!(location.ends_with("&refusal=cookie_required"), is_own, "{referer:?}");
    }
}

#[test]
fn lists_tell_a_viewer_outside_the_territories_so() {
    let fixture = Fixture::new();
    let pass_id = fixture.propose_own_pass(u64::from(u32::MAX));
    let server = Server::start(&fixture);
    let fetch_text = |path| server.send_request(server.create_get(path)).2;
    for (territories, is_blocked) in [("", false), ("FR", true)] {
        let territories = Some(territories.into());
        let details = blindcast_listing::DetailChanges { territories, ..Default::default() };
        fixture.change_listing(ListingChanges { details, ..Default::default() }).unwrap();
        assert!(fetch_text("/api/titles").contains(&format!(r#""is_blocked":{is_blocked}"#)));
        assert_eq!(fetch_text("/api/passes").contains(&pass_id), !is_blocked);
    }
}

#[test]
fn screeners_report_counts_if_its_request_is_dropped_and_no_router_answers() {
    let (fixture, runtime) = (Fixture::new(), create_runtime());
    let member = RootSecret::from_bytes([9; 32]).derive_signing_key().get_public_key();
    let link = fixture.transact(|store| {
        store.set_co_producer(TITLE_ID, member, None, Some(Share(0)))?;
        store.create_screener(TITLE_ID, member, "Jury", None, None)?;
        Ok(store.list_screeners(TITLE_ID)?.remove(0).link)
    });
    let stripe_url = start_stripe_mock(&runtime, axum::Router::new());
    let storefront = std::sync::Arc::new(create_storefront(fixture.database.clone(), stripe_url));
    let progress = serde_json::from_str(r#"{"is_start":true,"is_completion":false,"parts":0}"#);
    let (address, ticket) = ([192, 0, 2, 1].into(), blindcast_keys::encode_ticket(&link.ticket));
    runtime.block_on(async {
        let report =
            storefront.clone().count_screener_report(address, TITLE_ID, ticket, progress.unwrap());
        assert_eq!(futures_util::FutureExt::now_or_never(report), None);
        // Each wait has a timeout, which a loaded machine can exceed.
        for _ in 0..8 {
            storefront.finish_screener_reports().await;
        }
    });
    assert!(!storefront.lock_status().audience_counts.is_empty());
}
