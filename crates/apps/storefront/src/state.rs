//! What the storefront's requests and background jobs share.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use blindcast_client::{ClientConfig, SharedSession};
use blindcast_format::TitleId;
use reqwest::Url;

use crate::{
    authority::Authority,
    clock::ClockMonitor,
    failed_reads::FailedReads,
    http::{OwnerRequestLimits, ScreenerOpenings},
    mail::Mailer,
    popular_titles::PopularTitles,
    release::Releases,
    revision::RevisionId,
    site::SiteOptions,
    store::{AudienceCounts, ClientQueues, Database, InstanceId},
    stripe::Stripe,
    territories::CountryDatabase,
    webhook::WebhookSecret,
};

pub(crate) struct Storefront {
    pub(crate) database: Database,
    pub(crate) instance: InstanceId,
    pub(crate) client_config: ClientConfig,
    pub(crate) router_session: SharedSession,
    pub(crate) public_url: Option<Url>,
    pub(crate) trusted_proxies: Vec<IpAddr>,
    pub(crate) check_queues: ClientQueues,
    pub(crate) checkout_queues: ClientQueues,
    pub(crate) owner_limits: OwnerRequestLimits,
    pub(crate) screener_openings: ScreenerOpenings,
    pub(crate) releases: Releases,
    pub(crate) popular_titles: PopularTitles,
    pub(crate) grace: Option<Duration>,
    pub(crate) checkout_url: Option<Url>,
    pub(crate) webhook_secret: Option<WebhookSecret>,
    pub(crate) stripe: Option<Stripe>,
    pub(crate) mailer: Option<Mailer>,
    pub(crate) countries: Option<CountryDatabase>,
    pub(crate) site: SiteOptions,
    pub(crate) status: Mutex<Status>,
    pub(crate) authority: Authority,
}

/// The questions to the routers about one title.
#[derive(Default)]
pub(crate) struct TitleCheck {
    /// Held while a question is open.
    pub(crate) lock: tokio::sync::Mutex<()>,
    /// When the latest completed one started. It wakes all waiters at once, which `lock` would do one by one.
    pub(crate) start: tokio::sync::watch::Sender<Option<Instant>>,
}

/// Observations that need not survive a restart.
#[derive(Default)]
pub(crate) struct Status {
    pub(crate) checks: BTreeMap<TitleId, Arc<TitleCheck>>,
    /// Why the latest question to the routers got no answer.
    pub(crate) router_error: Option<String>,
    /// When the first of the consecutive questions without an answer started, also as a Unix time.
    pub(crate) first_failure: Option<(Instant, u64)>,
    /// Whether the database is known to record no outage, and to lack no downtime.
    pub(crate) is_outage_ended: bool,
    /// When the latest question that the routers' leader answered started, by the database's clock.
    pub(crate) confirmed_s: u64,
    /// Answers that the database lacks, because it refused them or they may be outdated.
    pub(crate) unsaved_denials: BTreeMap<(TitleId, RevisionId), Option<String>>,
    pub(crate) failed_reads: FailedReads,
    /// Reports that the database lacks.
    pub(crate) audience_counts: AudienceCounts,
    pub(crate) refund_error: Option<String>,
    pub(crate) mail_error: Option<String>,
    pub(crate) reconciliation_error: Option<String>,
    pub(crate) clock: ClockMonitor,
}

impl Status {
    /// Returns each possible fault but the database's, as its kind in the metrics and its present cause.
    pub(crate) fn list_faults(&self) -> [(&'static str, Option<String>); 5] {
        let step_s = self.clock.get_recent_step_s();
        [
            ("routers", self.router_error.clone()),
            ("refunds", self.refund_error.clone()),
            ("mail", self.mail_error.clone()),
            ("refunds", self.reconciliation_error.clone()),
            ("clock", step_s.map(|step_s| format!("The wall clock has stepped by {step_s} s."))),
        ]
    }
}

impl Storefront {
    pub(crate) fn is_https(&self) -> bool {
        self.public_url.as_ref().is_some_and(|url| url.scheme() == "https")
    }

    pub(crate) fn list_unsaved_denials(
        &self,
        title_id: TitleId,
    ) -> BTreeMap<RevisionId, Option<String>> {
        (self.lock_status().unsaved_denials)
            .range((title_id, 0)..=(title_id, RevisionId::MAX))
            .map(|((_, revision_id), denial)| (*revision_id, denial.clone()))
            .collect()
    }

    pub(crate) fn lock_status(&self) -> MutexGuard<'_, Status> {
        self.status.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn failed_mail_is_a_fault_of_its_own_kind() {
        let cause = Some("refused".to_owned());
        let status = super::Status { mail_error: cause.clone(), ..Default::default() };
        assert!(status.list_faults().contains(&("mail", cause)));
    }
}
