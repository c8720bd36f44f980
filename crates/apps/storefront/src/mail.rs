//! Receipts over SMTP (journal/receipts.md).

use std::time::Duration;

use anyhow::Context;
use lettre::{
    AsyncSmtpTransport, AsyncTransport, Message, Tokio1Executor,
    message::{Mailbox, header::ContentType},
    transport::smtp::response::Category,
};
use reqwest::Url;

use crate::{
    clock::format_time,
    error::{ApiError, ApiResult},
    language::Texts,
    state::Storefront,
    store::{Purchase, Receipt, ViewerId},
};

/// Receipts in one run of the job. With the job's interval, it limits an instance's rate.
const BATCH_LENGTH: usize = 50;

/// For one whole mail. It is shorter than the delay after which another instance repeats it.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct MailOptions {
    /// Mail server for receipts, as smtps://USER:PASSWORD@HOST or smtp://USER:PASSWORD@HOST?tls=required;
    /// prefer the environment variable [default: no receipts]
    #[arg(long, value_name = "URL", env = "BLINDCAST_SMTP_URL", hide_env_values = true)]
    #[arg(requires_all = ["mail_from", "public_url"])]
    smtp_url: Option<String>,
    /// Sender of receipts, such as "Navalia <films@example.org>"
    #[arg(long, value_name = "ADDRESS", env = "BLINDCAST_MAIL_FROM")]
    mail_from: Option<Mailbox>,
}

pub(crate) struct Mailer {
    transport: AsyncSmtpTransport<Tokio1Executor>,
    sender: Mailbox,
    public_url: Url,
}

impl Mailer {
    /// Returns `None` if no mail server is configured.
    pub(crate) fn from_options(
        options: MailOptions,
        public_url: Option<&Url>,
    ) -> anyhow::Result<Option<Self>> {
        let (Some(text), Some(sender), Some(public_url)) =
            (options.smtp_url, options.mail_from, public_url)
        else {
            return Ok(None);
        };
        // No error quotes the URL, which has a password.
        let url = Url::parse(&text).context("invalid --smtp-url")?;
        let is_local = matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"));
        anyhow::ensure!(
            is_local || url.scheme() == "smtps" || url.query() == Some("tls=required"),
            "--smtp-url would send receipts' links unencrypted: use smtps://, or add ?tls=required"
        );
        let builder = AsyncSmtpTransport::<Tokio1Executor>::from_url(&text).map_err(|_| {
            anyhow::anyhow!("invalid --smtp-url: expected smtps://USER:PASSWORD@HOST")
        })?;
        Ok(Some(Self { transport: builder.build(), sender, public_url: public_url.join("/")? }))
    }

    fn create_message(&self, site_name: &str, receipt: &Receipt) -> anyhow::Result<Message> {
        let Texts { receipt: subject, order, voucher, link_explanation: explanation, .. } =
            *Texts::from_tags([&*receipt.language]);
        let mut text = format!("{subject} · {site_name}\n\n");
        for Purchase { name, created_at, payment } in &receipt.purchases {
            let source = payment
                .as_ref()
                .map_or(voucher.into(), |(id, price)| format!("{price}, {order} {id}"));
            text += &format!(
                "{}\n{}, {source}\n\n",
                name.replace(char::is_control, " "),
                &format_time(*created_at)[..10]
            );
        }
        text += &format!("{explanation}\n{}#rentals={}\n", self.public_url, receipt.link.to_code());
        let id =
            format!("<{}@{}>", hex::encode(rand::random::<[u8; 16]>()), self.sender.email.domain());
        let builder = (Message::builder().message_id(Some(id)).from(self.sender.clone()))
            .to(Mailbox::new(None, receipt.address.parse()?))
            .subject(format!("{subject} · {site_name}"));
        Ok(builder.header(ContentType::TEXT_PLAIN).body(text)?)
    }
}

impl Storefront {
    /// Sends due receipts, and stops at a failure of the mail server. Each is sent at least once.
    pub(crate) async fn send_receipts(&self) -> ApiResult<()> {
        let Some(mailer) = &self.mailer else { return Ok(()) };
        for viewer in
            self.database.scan_rows(|store| store.list_receipt_viewers(BATCH_LENGTH)).await?
        {
            self.send_receipt(mailer, viewer).await?;
        }
        Ok(())
    }

    /// Succeeds if the mail server refuses only this mail.
    async fn send_receipt(&self, mailer: &Mailer, viewer: ViewerId) -> ApiResult<()> {
        self.confirm_address(viewer).await?;
        let start = self.database.transact(move |store| store.start_receipt(viewer));
        let Some(receipt) = start.await? else { return Ok(()) };
        let message =
            mailer.create_message(&self.site.site_name, &receipt).map_err(ApiError::internal)?;
        let result = tokio::time::timeout(SEND_TIMEOUT, mailer.transport.send(message)).await;
        // By RFC 5321, the replies 45x and 55x are about a mailbox or a mail.
        let is_refusal = matches!(&result, Ok(Err(error))
            if error.status().is_some_and(|code| code.category == Category::MailSystem));
        let cause = match result {
            Ok(Ok(_)) => {
                self.lock_status().mail_error = None;
                return self.database.transact(move |store| store.finish_receipt(&receipt)).await;
            }
            // A reply's text quotes the viewer's address, and `/healthz` is public.
            Ok(Err(error)) => {
                error.status().map_or_else(|| error.to_string(), |code| format!("status {code}"))
            }
            Err(_) => format!("no answer within {SEND_TIMEOUT:?}"),
        };
        let cause = format!("The mail server did not accept the latest receipt: {cause}");
        self.lock_status().mail_error = Some(cause.clone());
        if is_refusal { Ok(()) } else { Err(ApiError::Internal(cause)) }
    }
}
