//! The part of Stripe's API that Checkout and refunds need.

use std::time::Duration;

use blindcast_format::PublicKey;
use blindcast_listing::Amount;
use reqwest::{Client, RequestBuilder, Url};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{
    error::{ApiError, ApiResult},
    store::{Credit, ListedRefund, OrderTerms, Payment, Refund, RefundState, ViewerId},
    webhook::WebhookSecret,
};

const API_VERSION: &str = "2025-03-31.basil";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// How long a request that exceeds the account's rate limit is repeated.
const MAX_RATE_LIMIT_WAIT: Duration = Duration::from_secs(15);

/// Stripe has not executed a request that it answers with 429, so that is repeated after random
/// delays. All attempts together have `REQUEST_TIMEOUT`.
async fn send_within_rate_limit(request: RequestBuilder) -> reqwest::Result<reqwest::Response> {
    let start = std::time::Instant::now();
    loop {
        let attempt = request.try_clone().expect("the body is a form, not a stream");
        let response =
            attempt.timeout(REQUEST_TIMEOUT.saturating_sub(start.elapsed())).send().await?;
        if response.status().as_u16() != 429 || start.elapsed() >= MAX_RATE_LIMIT_WAIT {
            return Ok(response);
        }
        tokio::time::sleep(Duration::from_millis(rand::random_range(200..1500))).await;
    }
}

/// A value of Stripe's metadata has up to 500 characters, and an order's ID has 32.
const ORDER_IDS_PER_VALUE: usize = 15;

/// Returns the decimals of Stripe's amounts, which differ from ISO 4217 for ISK, MGA and UGX.
pub(crate) fn get_decimal_count(currency: &str) -> u32 {
    match &*currency.to_ascii_uppercase() {
        "BIF" | "CLP" | "DJF" | "GNF" | "JPY" | "KMF" | "KRW" | "MGA" | "PYG" | "RWF" | "VND"
        | "VUV" | "XAF" | "XOF" | "XPF" => 0,
        "BHD" | "JOD" | "KWD" | "OMR" | "TND" => 3,
        _ => 2,
    }
}

fn count_units(Payment { amount, currency, .. }: &Payment) -> ApiResult<u64> {
    amount.to_minor_units(get_decimal_count(currency)).ok_or_else(|| {
        ApiError::Provider(format!("it cannot charge {}", amount.format_price(currency)))
    })
}

#[derive(Deserialize)]
pub(crate) struct Session {
    pub(crate) id: String,
    /// The payment page, while the session is open.
    pub(crate) url: Option<String>,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum SessionState {
    Open,
    /// The viewer has submitted a payment, such as a bank debit, whose result is not known yet.
    Processing,
    Paid {
        payment_intent: String,
    },
    /// No payment will follow.
    Abandoned,
}

/// What a Checkout Session says about its order.
#[derive(Clone)]
pub(crate) struct Checkout {
    pub(crate) session_id: String,
    pub(crate) payment: Payment,
    pub(crate) state: SessionState,
    pub(crate) is_test: bool,
    /// The storefront's public key and the order's terms, which sessions of 0.2.0 lack.
    pub(crate) origin: Option<(String, OrderTerms)>,
    /// The Unix time at which the session reached `state`, which only an event tells.
    pub(crate) changed_at: Option<u64>,
}

#[derive(Deserialize)]
pub(crate) struct StripeRefund {
    id: String,
    pub(crate) payment_intent: Option<String>,
    pub(crate) created: u64,
    amount: u64,
    currency: String,
    /// `pending`, `requires_action`, `succeeded`, `failed` or `canceled`.
    status: Option<String>,
    #[serde(default)]
    metadata: Value,
}

impl StripeRefund {
    pub(crate) fn find_share_id(&self) -> Option<&str> {
        self.metadata["blindcast_share"].as_str()
    }

    fn convert_refund(&self) -> Refund {
        let amount = Amount::from_minor_units(self.amount, get_decimal_count(&self.currency));
        Refund { created_at: self.created, amount }
    }

    /// Returns `None` unless the money has been returned.
    pub(crate) fn to_refund(&self) -> Option<Refund> {
        (self.status.as_deref() == Some("succeeded")).then(|| self.convert_refund())
    }

    pub(crate) fn to_listed_refund(&self) -> ListedRefund {
        let state = match (self.is_pending(), self.has_failed()) {
            (true, _) => RefundState::Pending,
            (_, true) => RefundState::Failed,
            _ => RefundState::Succeeded,
        };
        ListedRefund {
            id: self.id.clone(),
            refund: self.convert_refund(),
            state,
            share_id: self.find_share_id().map(Into::into),
        }
    }

    fn has_failed(&self) -> bool {
        matches!(self.status.as_deref(), Some("failed" | "canceled"))
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.to_refund().is_none() && !self.has_failed()
    }
}

/// What an event means for an order.
pub(crate) enum OrderEvent {
    Checkout(Box<Checkout>),
    /// The payment's refunds have changed. Only a charge names its order.
    Refunds {
        payment_intent: String,
        order_id: Option<String>,
    },
}

fn parse_origin(metadata: &Value) -> Option<(String, OrderTerms)> {
    let get_text = |name: &str| metadata[format!("blindcast_{name}")].as_str();
    let chapter_lists = (0..).map_while(|index| get_text(&format!("chapters_{index}")));
    let credit = Credit {
        amount: Amount(get_text("credit").map_or(Ok(0), str::parse).ok()?),
        order_ids: chapter_lists.flat_map(|text| text.split(' ')).map(Into::into).collect(),
    };
    let terms = OrderTerms {
        viewer: ViewerId(hex::decode(get_text("viewer")?).ok()?.try_into().ok()?),
        offer: get_text("offer")?.parse().ok()?,
        root: get_text("root")?.into(),
        rental_period_s: get_text("period_s")?.parse().ok()?,
        showing_id: get_text("showing").and_then(|text| text.parse().ok()),
        seat_count: get_text("seats").and_then(|text| text.parse().ok()),
        pass_id: get_text("pass").map(Into::into),
        credit,
    };
    Some((get_text("storefront")?.into(), terms))
}

/// Returns the form fields from which `parse_origin` reads `credit`.
fn encode_credit(credit: &Credit) -> Vec<(String, String)> {
    let chunks = credit.order_ids.chunks(ORDER_IDS_PER_VALUE).enumerate();
    let fields = chunks.map(|(index, ids)| (format!("chapters_{index}"), ids.join(" ")));
    let amount = (credit.amount.0 > 0).then(|| ("credit".into(), credit.amount.0.to_string()));
    fields
        .chain(amount)
        .map(|(name, value)| (format!("metadata[blindcast_{name}]"), value))
        .collect()
}

/// Returns `None` for a session of another product of the account.
fn parse_session(session: &Value) -> Option<Checkout> {
    let order_id = session["metadata"]["blindcast_order"].as_str()?.to_owned();
    let (currency, intent) = (session["currency"].as_str()?, &session["payment_intent"]);
    let amount =
        Amount::from_minor_units(session["amount_total"].as_u64()?, get_decimal_count(currency));
    let state = match (session["status"].as_str()?, intent["status"].as_str()) {
        _ if session["payment_status"] == "paid" => {
            SessionState::Paid { payment_intent: intent.as_str().or(intent["id"].as_str())?.into() }
        }
        ("open", _) => SessionState::Open,
        ("expired", _) | (_, Some("requires_payment_method" | "canceled")) => {
            SessionState::Abandoned
        }
        _ => SessionState::Processing,
    };
    Some(Checkout {
        session_id: session["id"].as_str()?.into(),
        payment: Payment { order_id, amount, currency: currency.into() },
        state,
        is_test: session["livemode"] == false,
        origin: parse_origin(&session["metadata"]),
        changed_at: None,
    })
}

/// Returns `None` for an event of another kind, or about another product of the account.
pub(crate) fn parse_event(event: &Value) -> Option<OrderEvent> {
    let object = &event["data"]["object"];
    let state = match event["type"].as_str()? {
        "checkout.session.completed" | "checkout.session.async_payment_succeeded" => None,
        "checkout.session.expired" | "checkout.session.async_payment_failed" => {
            Some(SessionState::Abandoned)
        }
        "charge.refunded" | "refund.updated" | "refund.failed" => {
            return Some(OrderEvent::Refunds {
                payment_intent: object["payment_intent"].as_str()?.into(),
                order_id: object["metadata"]["blindcast_order"].as_str().map(Into::into),
            });
        }
        _ => return None,
    };
    let checkout = parse_session(object)?;
    let (state, changed_at) = (state.unwrap_or(checkout.state), event["created"].as_u64());
    Some(OrderEvent::Checkout(Box::new(Checkout { state, changed_at, ..checkout })))
}

pub(crate) struct Stripe {
    pub(crate) webhook_secret: WebhookSecret,
    /// Whether the API key is one of test mode, which cannot see the objects of live mode.
    pub(crate) is_test: bool,
    http: Client,
    api_url: Url,
    api_key: String,
    /// The storefront's URL, to which viewers return.
    public_url: Url,
}

impl Stripe {
    pub(crate) fn new(
        api_url: Url,
        api_key: &str,
        webhook_secret: &str,
        public_url: Url,
    ) -> anyhow::Result<Self> {
        let builder = blindcast_process::http::create_client_builder().timeout(REQUEST_TIMEOUT);
        let builder = if api_url.scheme() == "https" { builder } else { builder.no_proxy() };
        Ok(Self {
            webhook_secret: WebhookSecret::from_stripe_text(webhook_secret)?,
            is_test: api_key.split('_').nth(1) == Some("test"),
            http: builder.build()?,
            api_url: api_url.join("/v1/")?,
            api_key: api_key.trim().into(),
            public_url: public_url.join("/")?,
        })
    }

    fn create_post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}{path}", self.api_url))
    }

    fn create_get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.api_url))
    }

    /// Returns every page of a list.
    async fn list_objects(&self, path: &str, filters: &[(&str, &str)]) -> ApiResult<Vec<Value>> {
        #[derive(Deserialize)]
        struct Page {
            data: Vec<Value>,
            has_more: bool,
        }
        let mut objects: Vec<Value> = Vec::new();
        loop {
            let mut query = [filters, &[("limit", "100")]].concat();
            query.extend(
                objects.last().and_then(|last| Some(("starting_after", last["id"].as_str()?))),
            );
            let page: Page = self.send_request(self.create_get(path).query(&query)).await?;
            let is_last = !page.has_more || page.data.is_empty();
            objects.extend(page.data);
            if is_last {
                return Ok(objects);
            }
        }
    }

    async fn send_request<T: DeserializeOwned>(&self, request: RequestBuilder) -> ApiResult<T> {
        let convert_error = |error| ApiError::Provider(format!("{:#}", anyhow::Error::new(error)));
        let request = request.bearer_auth(&self.api_key).header("Stripe-Version", API_VERSION);
        let response = send_within_rate_limit(request).await.map_err(convert_error)?;
        let status = response.status();
        if status.is_success() {
            return response.json().await.map_err(convert_error);
        }
        let body: Value = response.json().await.unwrap_or_default();
        // The messages of authentication errors quote a part of the key.
        let message =
            body["error"]["message"].as_str().filter(|_| !matches!(status.as_u16(), 401 | 403));
        let message = message.map_or_else(|| format!("status {status}"), Into::into);
        if status.as_u16() == 404 && body["error"]["code"] == "resource_missing" {
            return Err(ApiError::ProviderObjectMissing(message));
        }
        if body["error"]["code"] == "amount_too_small" {
            return Err(ApiError::AmountTooSmall(message));
        }
        Err(ApiError::Provider(message))
    }

    /// The viewer returns to the page of the title or of the pass.
    pub(crate) async fn create_session(
        &self,
        payment: &Payment,
        terms: &OrderTerms,
        storefront: PublicKey,
        description: &str,
    ) -> ApiResult<Session> {
        let (Payment { order_id, currency, .. }, unit_count) = (payment, count_units(payment)?);
        let return_url = match &terms.pass_id {
            Some(id) => format!("{}?pass={id}", self.public_url),
            None => format!("{}?title={}", self.public_url, terms.offer.title_id),
        };
        let form = [
            ("mode", "payment"),
            ("line_items[0][quantity]", "1"),
            ("line_items[0][price_data][currency]", &currency.to_ascii_lowercase()),
            ("line_items[0][price_data][unit_amount]", &unit_count.to_string()),
            ("line_items[0][price_data][product_data][name]", description),
            ("adaptive_pricing[enabled]", "false"),
            ("metadata[blindcast_order]", order_id),
            ("metadata[blindcast_storefront]", &storefront.to_string()),
            ("metadata[blindcast_viewer]", &hex::encode(terms.viewer.0)),
            ("metadata[blindcast_offer]", &terms.offer.to_string()),
            ("metadata[blindcast_root]", &terms.root),
            ("metadata[blindcast_period_s]", &terms.rental_period_s.to_string()),
            // Stripe copies this to the charge, so a refund that overtakes its payment finds the order.
            ("payment_intent_data[metadata][blindcast_order]", order_id),
            ("success_url", &return_url),
            ("cancel_url", &return_url),
        ];
        let showing_id = terms.showing_id.map(|id| id.to_string());
        let showing = showing_id.as_deref().map(|id| ("metadata[blindcast_showing]", id));
        let seat_count = terms.seat_count.map(|count| count.to_string());
        let seats = seat_count.as_deref().map(|count| ("metadata[blindcast_seats]", count));
        let pass = terms.pass_id.as_deref().map(|id| ("metadata[blindcast_pass]", id));
        let credit = encode_credit(&terms.credit);
        let credit = credit.iter().map(|(name, value)| (&**name, &**value));
        let form =
            Vec::from_iter(form.into_iter().chain(showing).chain(seats).chain(pass).chain(credit));
        self.send_request(self.create_post("checkout/sessions").form(&form)).await
    }

    async fn request_checkout(&self, request: RequestBuilder) -> ApiResult<Checkout> {
        parse_session(&self.send_request(request).await?)
            .ok_or_else(|| ApiError::Provider("the session names no order or amount".into()))
    }

    pub(crate) async fn fetch_checkout(&self, session_id: &str) -> ApiResult<Checkout> {
        let create_request = || self.create_get(&format!("checkout/sessions/{session_id}"));
        let checkout = self.request_checkout(create_request()).await?;
        if checkout.state != SessionState::Processing {
            return Ok(checkout);
        }
        // Only the PaymentIntent shows that a bank debit has failed.
        self.request_checkout(create_request().query(&[("expand[]", "payment_intent")])).await
    }

    /// Returns the Unix time at which the viewer submitted the payment of a session.
    pub(crate) async fn fetch_submission_time(&self, session_id: &str) -> ApiResult<Option<u64>> {
        let request = self.create_get(&format!("checkout/sessions/{session_id}"));
        let session: Value =
            self.send_request(request.query(&[("expand[]", "payment_intent")])).await?;
        Ok(session["payment_intent"]["created"].as_u64())
    }

    /// Returns the Unix time at which a session's bank debit succeeded, if that was since `start_s`.
    /// Only its event tells it, which Stripe keeps for 30 days.
    pub(crate) async fn fetch_success_time(
        &self,
        session_id: &str,
        start_s: u64,
    ) -> ApiResult<Option<u64>> {
        let filters = [
            ("type", "checkout.session.async_payment_succeeded"),
            ("created[gte]", &*start_s.to_string()),
        ];
        let events = self.list_objects("events", &filters).await?;
        let event = events.iter().find(|event| event["data"]["object"]["id"] == session_id);
        Ok(event.and_then(|event| event["created"].as_u64()))
    }

    /// Returns the IDs of the sessions with a payment since `start_s` whose event a webhook endpoint
    /// has not acknowledged, earliest payment first.
    pub(crate) async fn list_unacknowledged_sessions(
        &self,
        start_s: u64,
    ) -> ApiResult<Vec<String>> {
        let filters = [
            ("types[]", "checkout.session.completed"),
            ("types[]", "checkout.session.async_payment_succeeded"),
            ("delivery_success", "false"),
            ("created[gte]", &*start_s.to_string()),
        ];
        let events = self.list_objects("events", &filters).await?;
        let checkouts =
            events.iter().rev().filter_map(|event| parse_session(&event["data"]["object"]));
        let paid = checkouts.filter(|checkout| matches!(checkout.state, SessionState::Paid { .. }));
        Ok(paid.map(|checkout| checkout.session_id).collect())
    }

    /// Makes an open session unpayable.
    pub(crate) async fn expire_session(&self, id: &str) -> ApiResult<Checkout> {
        self.request_checkout(self.create_post(&format!("checkout/sessions/{id}/expire"))).await
    }

    /// Returns the sessions that were created since the Unix time `start_s`.
    pub(crate) async fn list_checkouts(&self, start_s: u64) -> ApiResult<Vec<Checkout>> {
        let filter = ("created[gte]", &*start_s.to_string());
        let sessions = self.list_objects("checkout/sessions", &[filter]).await?;
        Ok(sessions.iter().rev().filter_map(parse_session).collect())
    }

    /// Returns the session that `payment_intent` has paid.
    pub(crate) async fn find_checkout(&self, payment_intent: &str) -> ApiResult<Option<Checkout>> {
        let filter = ("payment_intent", payment_intent);
        let sessions = self.list_objects("checkout/sessions", &[filter]).await?;
        let state = SessionState::Paid { payment_intent: payment_intent.into() };
        Ok(sessions.iter().filter_map(parse_session).find(|checkout| checkout.state == state))
    }

    /// `filter` is a parameter of `GET /v1/refunds` and its value.
    pub(crate) async fn list_refunds(&self, filter: (&str, &str)) -> ApiResult<Vec<StripeRefund>> {
        serde_json::from_value(self.list_objects("refunds", &[filter]).await?.into())
            .map_err(|error| ApiError::Provider(format!("a refund is malformed: {error}")))
    }

    /// Requests a refund of what remains of a payment. Stripe refuses it if nothing remains.
    pub(crate) async fn refund_payment(&self, payment_intent: &str) -> ApiResult<()> {
        let request = self.create_post("refunds").form(&[("payment_intent", payment_intent)]);
        self.send_refund_request(request, payment_intent).await
    }

    /// Requests the refund of one `share` of a pass, for which Stripe has listed `refund_count` earlier ones.
    pub(crate) async fn refund_share(
        &self,
        payment_intent: &str,
        share: &Payment,
        refund_count: usize,
    ) -> ApiResult<()> {
        let unit_count = count_units(share)?.to_string();
        let form = [
            ("payment_intent", payment_intent),
            ("amount", &unit_count),
            ("metadata[blindcast_share]", &share.order_id),
        ];
        // Stripe would accept a second refund of a part, so concurrent requests share a key.
        let key = format!("{}-{refund_count}-{unit_count}", share.order_id);
        let request = self.create_post("refunds").header("Idempotency-Key", key).form(&form);
        self.send_refund_request(request, payment_intent).await
    }

    async fn send_refund_request(
        &self,
        request: RequestBuilder,
        payment_intent: &str,
    ) -> ApiResult<()> {
        if self.send_request::<StripeRefund>(request).await?.has_failed() {
            return Err(ApiError::Provider(format!("the refund of {payment_intent} has failed")));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credit_of_the_most_chapters_fits_in_the_metadata_and_returns_from_it() {
        let order_ids = (0..Credit::MAX_ORDER_COUNT).map(|index| format!("{index:032}"));
        let credit = Credit { amount: Amount(1500), order_ids: order_ids.collect() };
        let mut metadata = serde_json::json!({
            "blindcast_storefront": "key",
            "blindcast_viewer": "00".repeat(32),
            "blindcast_offer": blindcast_listing::OfferId {
                title_id: blindcast_format::TitleId([1; 16]),
                scope: blindcast_listing::Scope::Film,
            }.to_string(),
            "blindcast_root": "root",
            "blindcast_period_s": "1",
        });
        let fields = encode_credit(&credit);
        // Stripe accepts 50 keys, of which the other terms need up to 10.
        assert!(fields.len() <= 40 && fields.iter().all(|(_, value)| value.len() <= 500));
        for (name, value) in fields {
            metadata[&name["metadata[".len()..name.len() - 1]] = value.into();
        }
        assert_eq!(parse_origin(&metadata).unwrap().1.credit, credit);
    }
}
