//! The part of Stripe's API that Checkout and refunds need.

use std::time::Duration;

use blindcast_listing::Amount;
use reqwest::{Client, RequestBuilder, Url, redirect::Policy};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{
    error::{ApiError, ApiResult},
    store::Payment,
    webhook::WebhookSecret,
};

const API_VERSION: &str = "2025-03-31.basil";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns the decimals of Stripe's amounts, which differ from ISO 4217 for ISK, MGA and UGX.
fn get_decimal_count(currency: &str) -> u32 {
    match &*currency.to_ascii_uppercase() {
        "BIF" | "CLP" | "DJF" | "GNF" | "JPY" | "KMF" | "KRW" | "MGA" | "PYG" | "RWF" | "VND"
        | "VUV" | "XAF" | "XOF" | "XPF" => 0,
        "BHD" | "JOD" | "KWD" | "OMR" | "TND" => 3,
        _ => 2,
    }
}

#[derive(Deserialize)]
pub(crate) struct Session {
    pub(crate) id: String,
    /// The payment page, while the session is open.
    pub(crate) url: Option<String>,
    /// `open`, `complete` or `expired`.
    status: String,
}

/// What an event means for an order.
pub(crate) enum OrderEvent {
    Paid {
        payment: Payment,
        payment_intent: String,
    },
    /// No payment will follow.
    Abandoned {
        order_id: String,
    },
    Refunded {
        order_id: String,
        total: Amount,
    },
}

/// Returns `None` for an event of another kind, or about another product of the account.
pub(crate) fn parse_event(event: &Value) -> Option<OrderEvent> {
    let object = &event["data"]["object"];
    let order_id = object["metadata"]["blindcast_order"].as_str()?.to_owned();
    let currency = object["currency"].as_str()?;
    let get_amount = |key: &str| {
        Some(Amount::from_minor_units(object[key].as_u64()?, get_decimal_count(currency)))
    };
    Some(match event["type"].as_str()? {
        // A session with a bank debit completes days before it is paid.
        "checkout.session.completed" | "checkout.session.async_payment_succeeded"
            if object["payment_status"] == "paid" =>
        {
            OrderEvent::Paid {
                payment: Payment {
                    order_id,
                    amount: get_amount("amount_total")?,
                    currency: currency.into(),
                },
                payment_intent: object["payment_intent"].as_str()?.into(),
            }
        }
        "checkout.session.expired" | "checkout.session.async_payment_failed" => {
            OrderEvent::Abandoned { order_id }
        }
        "charge.refunded" => {
            OrderEvent::Refunded { order_id, total: get_amount("amount_refunded")? }
        }
        _ => return None,
    })
}

pub(crate) struct Stripe {
    pub(crate) webhook_secret: WebhookSecret,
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
        let builder = Client::builder().timeout(REQUEST_TIMEOUT).redirect(Policy::none());
        let builder = if api_url.scheme() == "https" { builder } else { builder.no_proxy() };
        Ok(Self {
            webhook_secret: WebhookSecret::from_stripe_text(webhook_secret)?,
            http: builder.build()?,
            api_url: api_url.join("/v1/")?,
            api_key: api_key.trim().into(),
            public_url: public_url.join("/")?,
        })
    }

    fn create_post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}{path}", self.api_url))
    }

    async fn send_request<T: DeserializeOwned>(&self, request: RequestBuilder) -> ApiResult<T> {
        let convert_error = |error| ApiError::Provider(format!("{:#}", anyhow::Error::new(error)));
        let request = request.bearer_auth(&self.api_key).header("Stripe-Version", API_VERSION);
        let response = request.send().await.map_err(convert_error)?;
        let status = response.status();
        if status.is_success() {
            return response.json().await.map_err(convert_error);
        }
        let body: Value = response.json().await.unwrap_or_default();
        // The messages of authentication errors quote a part of the key.
        let message =
            body["error"]["message"].as_str().filter(|_| !matches!(status.as_u16(), 401 | 403));
        Err(ApiError::Provider(message.map_or_else(|| format!("status {status}"), Into::into)))
    }

    /// The viewer returns to the storefront's page with `query`.
    pub(crate) async fn create_session(
        &self,
        payment: &Payment,
        description: &str,
        query: &str,
    ) -> ApiResult<Session> {
        let Payment { order_id, amount, currency } = payment;
        let unit_count = (amount.to_minor_units(get_decimal_count(currency))).ok_or_else(|| {
            ApiError::Provider(format!("it cannot charge {}", amount.format_price(currency)))
        })?;
        let return_url = format!("{}?{query}", self.public_url);
        let form = [
            ("mode", "payment"),
            ("line_items[0][quantity]", "1"),
            ("line_items[0][price_data][currency]", &currency.to_ascii_lowercase()),
            ("line_items[0][price_data][unit_amount]", &unit_count.to_string()),
            ("line_items[0][price_data][product_data][name]", description),
            ("adaptive_pricing[enabled]", "false"),
            ("metadata[blindcast_order]", order_id),
            // Stripe copies this to the charge, so a refund that overtakes its payment finds the order.
            ("payment_intent_data[metadata][blindcast_order]", order_id),
            ("success_url", &return_url),
            ("cancel_url", &return_url),
        ];
        self.send_request(self.create_post("checkout/sessions").form(&form)).await
    }

    /// Makes a session unpayable. Returns false if the viewer has already completed it.
    pub(crate) async fn expire_session(&self, id: &str) -> ApiResult<bool> {
        let path = format!("checkout/sessions/{id}");
        let mut session: Session =
            self.send_request(self.http.get(format!("{}{path}", self.api_url))).await?;
        if session.status == "open" {
            session = self.send_request(self.create_post(&format!("{path}/expire"))).await?;
        }
        Ok(session.status == "expired")
    }

    /// Returns what remains of a payment. Stripe never refunds more than was paid, so this may repeat.
    pub(crate) async fn refund_payment(&self, payment_intent: &str) -> ApiResult<()> {
        let request = self.create_post("refunds").form(&[("payment_intent", payment_intent)]);
        match self.send_request::<Value>(request).await?["status"].as_str() {
            Some(status @ ("failed" | "canceled")) => Err(ApiError::Provider(format!(
                "the refund of {payment_intent} has status {status}"
            ))),
            _ => Ok(()),
        }
    }
}
