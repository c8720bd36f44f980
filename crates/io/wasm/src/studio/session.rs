//! An unlocked owner and its requests to the routers.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    pin::pin,
    rc::Rc,
    time::Duration,
};

use anyhow::anyhow;
use blindcast_authoring::{
    outcome::describe_gaps,
    revision::{MAX_ATTEMPT_COUNT, TitleState},
    screener::{Screener, encode_chapter_link, extract_screeners},
    summary::{
        REQUEST_TIMEOUT, compute_expiry_s, create_mismatch_error, create_timeout_error,
        extract_summary, is_deletion_repeatable, issue_link, open_deliverable_title, open_title,
        read_metadata,
    },
};
use blindcast_client_core::owner::{ClientEvent, OwnerClient, OwnerClientConfig};
use blindcast_format::{ClusterId, TicketId, TitleId};
use blindcast_keys::{Link, RootSecret};
use blindcast_protocol::{
    RequestId,
    invitation::InvitationLink,
    owner::{Request, RequestError, RequestResult, Response, TitleSummary},
};
use futures_channel::oneshot;
use futures_util::future::{Either, select};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{
    environment::Environment,
    error::StudioResult,
    views::{HealthView, LinkTerms, OwnedTitle, OwnedTitles, ScreenerView, ScreenerViews},
};
use crate::{
    driver::Driver,
    host::{Host, generate_random_bytes},
};

const CLUSTER_STATE_KEY: &str = "cluster";

type Waiters = Rc<RefCell<BTreeMap<RequestId, oneshot::Sender<RequestResult>>>>;

#[wasm_bindgen]
#[derive(Clone)]
pub struct Studio {
    pub(super) owner: RootSecret,
    pub(super) environment: Environment,
    pub(super) router_urls: Vec<String>,
    driver: Rc<Driver<OwnerClient>>,
    waiters: Waiters,
    /// The number of [`ClientEvent::Receiving`], which extend the timeout of every request.
    progress_count: Rc<Cell<u64>>,
}

#[wasm_bindgen]
impl Studio {
    pub async fn open(
        host: Host,
        environment: Environment,
        router_urls: Vec<String>,
        recovery_code: &str,
    ) -> StudioResult<Studio> {
        let owner = RootSecret::from_recovery_code(recovery_code)?;
        let seed = generate_random_bytes();
        let config = OwnerClientConfig { router_urls, seed, is_relay_only: true };
        let mut client = OwnerClient::new(&config, owner.derive_signing_key(), host.get_time());
        client.set_cluster_id(environment.load_state(CLUSTER_STATE_KEY).await?);
        let (waiters, progress_count) = (Waiters::default(), Rc::new(Cell::new(0)));
        let (event_waiters, event_count) = (waiters.clone(), progress_count.clone());
        let driver = Driver::start(host, client, move |_, event| match event {
            ClientEvent::Response { id, result } => {
                if let Some(sender) = event_waiters.borrow_mut().remove(&id) {
                    let _ = sender.send(result);
                }
            }
            ClientEvent::Receiving => event_count.set(event_count.get() + 1),
            _ => {}
        });
        let router_urls = config.router_urls;
        Ok(Self { owner, environment, router_urls, driver, waiters, progress_count })
    }

    #[wasm_bindgen(js_name = getPublicKey)]
    pub fn get_public_key(&self) -> String {
        self.owner.derive_signing_key().get_public_key().to_checked_text()
    }

    /// Ignores the link's addresses, because anyone can write a link.
    #[wasm_bindgen(js_name = acceptInvitation)]
    pub async fn accept_invitation(&self, link: &str) -> StudioResult {
        let invitation = link.parse::<InvitationLink>()?.invitation.into();
        Ok(self.send_request(Request::Join { invitation }).await.map(drop)?)
    }

    #[wasm_bindgen(js_name = listTitles)]
    pub async fn list_titles(&self) -> StudioResult<Ts<OwnedTitles>> {
        let Response::Titles(summaries) = self.send_request(Request::ListTitles).await? else {
            return Err(create_mismatch_error().into());
        };
        let titles = summaries.iter().map(|summary| {
            let issuer = open_title(&self.owner, summary)?;
            Ok(OwnedTitle::new(summary, &issuer.header, read_metadata(&issuer)?))
        });
        Ok(OwnedTitles { titles: titles.collect::<StudioResult<_>>()? }.into_ts()?)
    }

    #[wasm_bindgen(js_name = getHealth)]
    pub async fn get_health(&self, title_id: &str) -> StudioResult<Ts<HealthView>> {
        match self.send_request(Request::GetStatus { title: Some(title_id.parse()?) }).await? {
            Response::Status(status) => Ok(HealthView::from(status).into_ts()?),
            _ => Err(create_mismatch_error().into()),
        }
    }

    #[wasm_bindgen(js_name = createLinkTerms)]
    pub async fn create_link_terms(
        &self,
        title_id: &str,
        chapter_numbers: Vec<usize>,
        lifetime_s: Option<u32>,
    ) -> StudioResult<Ts<LinkTerms>> {
        let summary = self.fetch_summary(title_id.parse()?).await?;
        let lifetime = lifetime_s.map(|seconds| Duration::from_secs(seconds.into()));
        let expires_at = lifetime.map(|lifetime| compute_expiry_s(&summary, lifetime));
        let ticket_id = TicketId(u64::from_le_bytes(generate_random_bytes()));
        let issuer = open_title(&self.owner, &summary)?;
        let link = issue_link(&issuer, &[], &chapter_numbers, ticket_id, expires_at)?;
        let terms = LinkTerms {
            ticket_id: ticket_id.to_string(),
            expires_at,
            chapter_link: encode_chapter_link(&link, &chapter_numbers),
            chapter_numbers,
            tracks: Vec::new(),
            root: Some(link.get_root().to_string()),
        };
        Ok(terms.into_ts()?)
    }

    /// Returns `terms.chapter_link`, or else the fragment of a link to the latest revision. Links
    /// with equal terms are revoked together.
    #[wasm_bindgen(js_name = issueLink)]
    pub async fn issue_link(&self, title_id: &str, terms: Ts<LinkTerms>) -> StudioResult<String> {
        let LinkTerms { ticket_id, expires_at, chapter_numbers, tracks, chapter_link, .. } =
            terms.to_rust()?;
        let summary = self.fetch_summary(title_id.parse()?).await?;
        let issuer = open_deliverable_title(&self.owner, &summary)?;
        let link: Link = if let Some(fragment) = chapter_link {
            fragment.parse()?
        } else if chapter_numbers.is_empty() || summary.roots.len() == 1 {
            issue_link(&issuer, &tracks, &chapter_numbers, ticket_id.parse()?, expires_at)?
        } else {
            let cause = "the film has several versions, and this screener does not record its own";
            return Err(anyhow!("{cause}: create a new screener").into());
        };
        self.send_request(Request::RegisterTicket { ticket: link.ticket.clone().into() }).await?;
        Ok(link.to_fragment())
    }

    /// `created_at` is Unix time.
    #[wasm_bindgen(js_name = saveScreener)]
    pub async fn save_screener(
        &self,
        title_id: &str,
        terms: Ts<LinkTerms>,
        label: String,
        created_at: f64,
    ) -> StudioResult {
        let LinkTerms {
            ticket_id,
            expires_at,
            chapter_numbers: chapters,
            tracks,
            chapter_link,
            ..
        } = terms.to_rust()?;
        let screener = Screener {
            label,
            created_at: created_at as u64,
            expires_at,
            chapters,
            tracks,
            chapter_link,
        };
        let request =
            screener.create_save_request(&self.owner, title_id.parse()?, ticket_id.parse()?)?;
        Ok(self.send_request(request).await.map(drop)?)
    }

    #[wasm_bindgen(js_name = listScreeners)]
    pub async fn list_screeners(&self, title_id: &str) -> StudioResult<Ts<ScreenerViews>> {
        let title = title_id.parse()?;
        let response = self.send_request(Request::ListTicketNotes { title }).await?;
        let screeners =
            extract_screeners(&self.owner, title, response)?.into_iter().map(|(note, screener)| {
                let Screener {
                    label,
                    expires_at,
                    chapters: chapter_numbers,
                    tracks,
                    chapter_link,
                    ..
                } = screener;
                let terms = LinkTerms {
                    ticket_id: note.ticket.to_string(),
                    expires_at,
                    chapter_numbers,
                    tracks,
                    chapter_link,
                    root: None,
                };
                ScreenerView { terms, label, is_revoked: note.is_revoked }
            });
        Ok(ScreenerViews { screeners: screeners.collect() }.into_ts()?)
    }

    /// Returns the ticket ID of `link`, and fails if revoking it for this title would do nothing.
    #[wasm_bindgen(js_name = findTicket)]
    pub async fn find_ticket(&self, title_id: &str, link: &str) -> StudioResult<String> {
        let link: Link = link.parse()?;
        if !self.fetch_summary(title_id.parse()?).await?.roots.contains(&link.get_root()) {
            return Err(anyhow!("this is a link to another film: nothing was revoked").into());
        }
        Ok(link.ticket.get_unverified_claims().id.to_string())
    }

    /// Returns the text of `describe_gaps`.
    #[wasm_bindgen(js_name = revokeTicket)]
    pub async fn revoke_ticket(&self, title_id: &str, ticket_id: &str) -> StudioResult<String> {
        let (title, ticket) = (title_id.parse()?, ticket_id.parse()?);
        Ok(self.send_withdrawal(Request::RevokeTicket { title, ticket }).await?)
    }

    /// Returns the text of `describe_gaps`.
    #[wasm_bindgen(js_name = deleteTitle)]
    pub async fn delete_title(&self, title_id: &str) -> StudioResult<String> {
        let title = title_id.parse()?;
        let Some(summary) = accept_missing_title(self.fetch_summary(title).await)? else {
            // Waits until the routers enforce an earlier deletion. No later upload has this version.
            let request = Request::DeleteTitleVersion { title, updated: Default::default() };
            let gaps = self.send_withdrawal(request).await?;
            self.update_title_state(title, |state| state.epochs.current_source = None).await?;
            return Ok(gaps);
        };
        let header = open_title(&self.owner, &summary)?.header;
        let gaps = self.send_deletion(title, summary.clone()).await?;
        self.update_title_state(title, |state| state.record_deletion(&header, &summary.roots))
            .await?;
        Ok(gaps)
    }
}

impl Studio {
    async fn send_deletion(
        &self,
        title: TitleId,
        mut seen: TitleSummary,
    ) -> anyhow::Result<String> {
        let send_request =
            |updated| self.send_withdrawal(Request::DeleteTitleVersion { title, updated });
        for _ in 1..MAX_ATTEMPT_COUNT {
            match send_request(seen.updated).await {
                Err(error) if matches!(error.downcast_ref(), Some(RequestError::Refused(_))) => {
                    let current = self.fetch_summary(title).await.ok();
                    seen = current
                        .filter(|current| is_deletion_repeatable(&seen, current))
                        .ok_or(error)?;
                }
                result => return result,
            }
        }
        send_request(seen.updated).await
    }

    async fn send_withdrawal(&self, request: Request) -> anyhow::Result<String> {
        match self.send_request(request).await? {
            Response::Withdrawn { is_archived, skipped_routers } => {
                Ok(describe_gaps(is_archived, &skipped_routers))
            }
            _ => Err(create_mismatch_error()),
        }
    }

    pub(super) async fn send_request(&self, request: Request) -> anyhow::Result<Response> {
        let (known_cluster, (sender, mut receiver)) = (self.get_cluster_id(), oneshot::channel());
        let id = self.driver.call(|client, now| {
            let id = client.send_request(now, request);
            self.waiters.borrow_mut().insert(id, sender);
            id
        });
        let result = loop {
            let progress_count = self.progress_count.get();
            let timeout = pin!(self.environment.sleep(REQUEST_TIMEOUT));
            match select(&mut receiver, timeout).await {
                Either::Left((Ok(result), _)) => break result,
                Either::Right(_) if self.progress_count.get() != progress_count => {}
                _ => {
                    // A request that was reported as failed must not be sent once a router returns.
                    self.waiters.borrow_mut().remove(&id);
                    let cause = self.driver.call(|client, _| {
                        client.cancel_request(id);
                        client.describe_delay()
                    });
                    return Err(create_timeout_error(REQUEST_TIMEOUT, cause));
                }
            }
        };
        if known_cluster.is_none() {
            self.environment.save_state(CLUSTER_STATE_KEY, &self.get_cluster_id()).await?;
        }
        Ok(result?)
    }

    pub(super) fn get_cluster_id(&self) -> Option<ClusterId> {
        self.driver.call(|client, _| client.get_cluster_id())
    }

    pub(super) async fn fetch_summary(&self, title: TitleId) -> anyhow::Result<TitleSummary> {
        extract_summary(self.send_request(Request::GetTitle { title }).await?, title)
    }

    pub(super) async fn load_title_state(&self, title: TitleId) -> anyhow::Result<TitleState> {
        self.environment.load_state(&title.to_string()).await
    }

    pub(super) async fn update_title_state(
        &self,
        title: TitleId,
        update: impl FnOnce(&mut TitleState),
    ) -> anyhow::Result<()> {
        let mut state = self.load_title_state(title).await?;
        update(&mut state);
        self.environment.save_state(&title.to_string(), &state).await
    }
}

pub(super) fn accept_missing_title<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.downcast_ref(), Some(RequestError::TitleNotFound(_))) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}
