//! The part of Stripe's API that Checkout and refunds need.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::PublicKey;
use blindcast_listing::{Amount, PassTerms};
use reqwest::{Client, RequestBuilder, Url};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{
    error::{ApiError, ApiResult},
    store::{
        Credit, Dispute, ListedRefund, OrderTerms, Payment, Refund, RefundChange, RefundState,
        ViewerId,
    },
    webhook::WebhookSecret,
};

const API_VERSION: &str = "2025-03-31.basil";
const DISPUTE_EVENT_TYPES: [&str; 4] = [
    "charge.dispute.created",
    "charge.dispute.funds_withdrawn",
    "charge.dispute.funds_reinstated",
    "charge.dispute.closed",
];
const PAYMENT_EVENT_TYPES: [&str; 2] =
    ["checkout.session.completed", "checkout.session.async_payment_succeeded"];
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

/// A value of Stripe's metadata has up to 500 characters, and the ID of an order or a title has 32.
const MAX_VALUE_LENGTH: usize = 500;
const IDS_PER_VALUE: usize = MAX_VALUE_LENGTH / 33;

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
    pub(crate) created_at: Option<u64>,
    /// The Unix time at which the session reached `state`, which only an event tells.
    pub(crate) changed_at: Option<u64>,
    /// The time of the payment, if an earlier event has told it.
    pub(crate) paid_at: Option<u64>,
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

    pub(crate) fn has_failed(&self) -> bool {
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
    Dispute(Dispute),
}

fn parse_origin(metadata: &Value) -> Option<(String, OrderTerms)> {
    let get_text = |name: &str| metadata[format!("blindcast_{name}")].as_str();
    let list_ids = |name| {
        let values = (0..).map_while(move |index| get_text(&format!("{name}_{index}")));
        values.flat_map(|text| text.split(' '))
    };
    let credit = Credit {
        amount: Amount(get_text("credit").map_or(Ok(0), str::parse).ok()?),
        order_ids: list_ids("chapters").map(Into::into).collect(),
    };
    let parse_pass = || {
        let (price, currency, starts_at, ends_at) =
            serde_json::from_str(get_text("pass_terms")?).ok()?;
        let (collection, price) = (get_text("collection")?.into(), Amount(price));
        let title_ids = list_ids("films").map(|text| text.parse().ok()).collect::<Option<_>>()?;
        Some((
            PassTerms { collection, price, currency, starts_at, ends_at, voucher_count: 0 },
            title_ids,
        ))
    };
    let terms = OrderTerms {
        viewer: ViewerId(hex::decode(get_text("viewer")?).ok()?.try_into().ok()?),
        offer: get_text("offer")?.parse().ok()?,
        root: get_text("root")?.into(),
        rental_period_s: get_text("period_s")?.parse().ok()?,
        showing_id: get_text("showing").and_then(|text| text.parse().ok()),
        seat_count: get_text("seats").and_then(|text| text.parse().ok()),
        showing_end: get_text("showing_end").and_then(|text| text.parse().ok()),
        pass_id: get_text("pass").map(Into::into),
        pass_record: parse_pass(),
        credit,
    };
    Some((get_text("storefront")?.into(), terms))
}

/// Returns the metadata from which `parse_origin` reads `terms`, without the prefix of its keys.
fn encode_terms(terms: &OrderTerms) -> Vec<(String, String)> {
    let mut fields = vec![
        ("viewer", Some(hex::encode(terms.viewer.0))),
        ("offer", Some(terms.offer.to_string())),
        ("root", Some(terms.root.clone())),
        ("period_s", Some(terms.rental_period_s.to_string())),
        ("showing", terms.showing_id.map(|id| id.to_string())),
        ("showing_end", terms.showing_end.map(|time_s| time_s.to_string())),
        ("seats", terms.seat_count.map(|count| count.to_string())),
        ("pass", terms.pass_id.clone()),
        ("credit", (terms.credit.amount.0 > 0).then(|| terms.credit.amount.0.to_string())),
    ];
    let mut film_ids = Vec::new();
    if let Some((pass, title_ids)) = &terms.pass_record {
        let values = serde_json::json!([pass.price.0, pass.currency, pass.starts_at, pass.ends_at]);
        fields.push(("pass_terms", Some(values.to_string())));
        fields.push(("collection", Some(pass.collection.chars().take(MAX_VALUE_LENGTH).collect())));
        film_ids.extend(title_ids.iter().map(ToString::to_string));
    }
    let lists = [("chapters", &terms.credit.order_ids), ("films", &film_ids)].into_iter().flat_map(
        |(name, ids)| {
            let chunks = ids.chunks(IDS_PER_VALUE).enumerate();
            chunks.map(move |(index, ids)| (format!("{name}_{index}"), ids.join(" ")))
        },
    );
    fields
        .into_iter()
        .filter_map(|(name, value)| Some((name.into(), value?)))
        .chain(lists)
        .collect()
}

/// Returns `None` for an inquiry, which takes no money.
fn parse_dispute(dispute: &Value, changed_at: u64) -> Option<Dispute> {
    let status = dispute["status"].as_str()?;
    let decimal_count = get_decimal_count(dispute["currency"].as_str()?);
    matches!(status, "needs_response" | "under_review" | "lost" | "won").then_some(Dispute {
        id: dispute["id"].as_str()?.into(),
        payment_intent: dispute["payment_intent"].as_str()?.into(),
        amount: Amount::from_minor_units(dispute["amount"].as_u64()?, decimal_count),
        changed_at,
        is_won: status == "won",
    })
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
        created_at: session["created"].as_u64(),
        changed_at: None,
        paid_at: None,
    })
}

/// Returns `None` for an event of another kind, or about another product of the account.
pub(crate) fn parse_event(event: &Value) -> Option<OrderEvent> {
    let object = &event["data"]["object"];
    let state = match event["type"].as_str()? {
        name if PAYMENT_EVENT_TYPES.contains(&name) => None,
        name if DISPUTE_EVENT_TYPES.contains(&name) => {
            return parse_dispute(object, event["created"].as_u64()?).map(OrderEvent::Dispute);
        }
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
        if status.is_server_error() {
            return Err(ApiError::ProviderServer(message));
        }
        if body["error"]["code"] == "charge_disputed" {
            return Err(ApiError::PaymentDisputed);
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
            // Stripe copies this to the charge, so a refund that overtakes its payment finds the order.
            ("payment_intent_data[metadata][blindcast_order]", order_id),
            ("success_url", &return_url),
            ("cancel_url", &return_url),
        ];
        let fields = encode_terms(terms).into_iter();
        let fields = Vec::from_iter(
            fields.map(|(name, value)| (format!("metadata[blindcast_{name}]"), value)),
        );
        let form = Vec::from_iter(
            form.into_iter().chain(fields.iter().map(|(name, value)| (&**name, &**value))),
        );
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

    /// Returns the events of `types` since `start_s`, newest first. Stripe keeps them for 30 days.
    async fn list_events(
        &self,
        types: &[&str],
        start_s: u64,
        filter: Option<(&str, &str)>,
    ) -> ApiResult<Vec<Value>> {
        let start = start_s.to_string();
        let filters =
            types.iter().map(|name| ("types[]", *name)).chain([("created[gte]", &*start)]);
        self.list_objects("events", &Vec::from_iter(filters.chain(filter))).await
    }

    /// Returns the Unix time of each payment since `start_s`, by the ID of its session.
    pub(crate) async fn list_payment_times(
        &self,
        start_s: u64,
    ) -> ApiResult<BTreeMap<String, u64>> {
        let events = self.list_events(&PAYMENT_EVENT_TYPES, start_s, None).await?;
        let times = events.iter().rev().filter_map(|event| match parse_event(event)? {
            OrderEvent::Checkout(checkout)
                if matches!(checkout.state, SessionState::Paid { .. }) =>
            {
                Some((checkout.session_id, checkout.changed_at?))
            }
            _ => None,
        });
        Ok(times.collect())
    }

    /// Returns the changes of refunds' states since `start_s`.
    pub(crate) async fn list_refund_changes(&self, start_s: u64) -> ApiResult<Vec<RefundChange>> {
        let events = self.list_events(&["refund.updated"], start_s, None).await?;
        let changes = events.iter().rev().filter_map(|event| {
            Some(RefundChange {
                refund: StripeRefund::deserialize(&event["data"]["object"])
                    .ok()?
                    .to_listed_refund(),
                had_succeeded: event["data"]["previous_attributes"]["status"].as_str()?
                    == "succeeded",
                changed_at: event["created"].as_u64()?,
            })
        });
        Ok(changes.collect())
    }

    /// Returns the changes of disputes since `start_s`, oldest first.
    pub(crate) async fn list_dispute_events(&self, start_s: u64) -> ApiResult<Vec<OrderEvent>> {
        let events = self.list_events(&DISPUTE_EVENT_TYPES, start_s, None).await?;
        Ok(events.iter().rev().filter_map(parse_event).collect())
    }

    /// Returns a payment's disputes, also those whose events Stripe no longer keeps, as of `now_s`.
    pub(crate) async fn list_disputes(
        &self,
        payment_intent: &str,
        now_s: u64,
    ) -> ApiResult<Vec<Dispute>> {
        let disputes = self.list_objects("disputes", &[("payment_intent", payment_intent)]).await?;
        Ok(disputes.iter().filter_map(|dispute| parse_dispute(dispute, now_s)).collect())
    }

    /// Returns the IDs of the sessions with a payment since `start_s` whose event a webhook endpoint
    /// has not acknowledged, earliest payment first.
    pub(crate) async fn list_unacknowledged_sessions(
        &self,
        start_s: u64,
    ) -> ApiResult<Vec<String>> {
        let filter = Some(("delivery_success", "false"));
        let events = self.list_events(&PAYMENT_EVENT_TYPES, start_s, filter).await?;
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

    /// Requests the refund of one `share` of a pass. `attempt` counts its refunds and stored errors.
    pub(crate) async fn refund_share(
        &self,
        payment_intent: &str,
        share: &Payment,
        attempt: u64,
    ) -> ApiResult<()> {
        // Stripe takes amounts with three decimals only in tens. The other shares bear the excess.
        let step = if get_decimal_count(&share.currency) == 3 { 10 } else { 1 };
        let unit_count = count_units(share)?.next_multiple_of(step).to_string();
        let form = [
            ("payment_intent", payment_intent),
            ("amount", &unit_count),
            ("metadata[blindcast_share]", &share.order_id),
        ];
        // Stripe would accept a second refund of a part, so concurrent requests share a key.
        let key = format!("{}-{attempt}-{unit_count}", share.order_id);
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
    fn largest_credit_and_largest_pass_fit_in_the_metadata_and_return_from_it() {
        let title_id = blindcast_format::TitleId([1; 16]);
        let order_ids = (0..Credit::MAX_ORDER_COUNT).map(|index| format!("{index:032}"));
        let credit = Credit { amount: Amount(1500), order_ids: order_ids.collect() };
        let pass = PassTerms {
            collection: "Season".into(),
            price: Amount(9000),
            currency: "EUR".into(),
            starts_at: 1,
            ends_at: 2,
            voucher_count: 0,
        };
        for (credit, pass_record) in
            [(credit, None), (Credit::default(), Some((pass, vec![title_id; 100])))]
        {
            let terms = OrderTerms {
                viewer: ViewerId([0; 32]),
                offer: blindcast_listing::OfferId {
                    title_id,
                    scope: blindcast_listing::Scope::Film,
                },
                root: "root".into(),
                rental_period_s: 1,
                showing_id: Some(1),
                seat_count: Some(1),
                showing_end: Some(1),
                pass_id: Some("pass".into()),
                pass_record,
                credit,
            };
            let fields = encode_terms(&terms);
            // Stripe accepts 50 keys, two of which name the order and the storefront.
            assert!(fields.len() <= 48 && fields.iter().all(|(_, value)| value.len() <= 500));
            let mut metadata = serde_json::json!({ "blindcast_storefront": "key" });
            for (name, value) in fields {
                metadata[format!("blindcast_{name}")] = value.into();
            }
            let parsed = parse_origin(&metadata).unwrap().1;
            let describe = |terms: OrderTerms| (terms.credit, serde_json::json!(terms.pass_record));
            assert_eq!(describe(parsed), describe(terms));
        }
    }
}
