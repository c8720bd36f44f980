//! The storefront's requests to routers: whether they deliver a title, and the revocation of rentals.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use blindcast_client_core::reader::{
    Denial, EndpointConfig, ReadError, ReadOptions, Reader, ReaderEvent,
};
use blindcast_format::{
    Delegation, RentalId, SegmentIndex, Signed, SigningKey, Ticket, TitleId, TrackIndex,
    VerifiedHeader,
};
use blindcast_keys::TrackSelection;
use blindcast_listing::Scope;
use blindcast_native::{Handle, get_time};
use blindcast_protocol::{
    locate::ReadMode,
    owner::{Request, RequestError, Response},
    session::Role,
};
use blindcast_title::TrackKind;
use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{sleep, timeout},
};

use crate::{
    error::{ApiError, ApiResult},
    revision::{Revision, RevisionId},
    state::{Status, Storefront},
    store::{DATA_LOSS_REASON, Store, StoredTitle, TitleDenial, ViewerId, run_for_client},
};

/// Age up to which the routers' answer about a title serves requests that spend nothing.
pub(crate) const CHECK_VALIDITY: Duration = Duration::from_secs(5);

/// Purchases within this time share one check, whose transactions would otherwise outnumber theirs.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// A viewer waits this long for a check, and otherwise gets the previous answer.
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Wait for a current answer, after which a check also asks whether any router opens the title.
const PROBE_DELAY: Duration = Duration::from_millis(500);

/// A shorter silence of the routers is a failover, which the buffers of players cover.
pub(crate) const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(10);

/// Requests to the routers that one job has open at a time.
pub(crate) const MAX_CONCURRENT_REQUEST_COUNT: usize = 16;

/// Identifies the routers' refusal of a removed member, which has no error variant of its own.
const NOT_ENROLLED_MESSAGE: &str = "is not an enrolled member";

pub(crate) enum Answer {
    /// Reflects every command that was committed before the question.
    Current(TitleStatus),
    /// From a router that could not reach the catalog's leader.
    Unconfirmed(Option<String>),
    /// Such a router has opened the revision, but not delivered this segment in time.
    Undelivered(SegmentIndex),
}

#[derive(Default)]
pub(crate) struct TitleStatus {
    /// Why the revision or a part of it does not play.
    pub(crate) denial: Option<TitleDenial>,
    /// `None` if the routers refuse the whole revision.
    revoked_rentals: Option<BTreeSet<RentalId>>,
}

/// Returns `None` for a denial that says nothing about the title.
fn convert_denial(denial: &Denial) -> Option<TitleDenial> {
    let reason = match denial {
        Denial::Revoked | Denial::Expired { .. } => {
            "its owner has ended the storefront's delegation".into()
        }
        Denial::Deleted
        | Denial::NotFound
        | Denial::TakenDown
        | Denial::Suspended
        | Denial::InvalidTicket(_) => denial.to_string(),
        _ => return None,
    };
    // A catalog that only lacks the title, as after a restore, may get it again.
    let is_final = matches!(denial, Denial::Deleted | Denial::Revoked | Denial::Expired { .. });
    Some(TitleDenial { reason, is_final, scopes: None })
}

type OpenReader = (Handle<Reader>, UnboundedReceiver<ReaderEvent>);

/// Selects the sound, or the picture of a silent film.
fn select_probed_track(revision: &Revision) -> Option<TrackSelection> {
    let tracks = (0..).map(TrackIndex).zip(&revision.metadata.tracks);
    let (index, track) =
        tracks.min_by_key(|(_, track)| !matches!(track.kind, TrackKind::Audio { .. }))?;
    Some(TrackSelection { track: index, name: track.name.clone(), range_indices: None })
}

/// Selects a chunk of the probed track outside `lost_scopes`, whose rentals are compensated already.
/// A random one also finds the loss of a single pack.
pub(crate) fn select_random_chunk(
    revision: &Revision,
    lost_scopes: &BTreeSet<Scope>,
) -> Option<(TrackIndex, SegmentIndex)> {
    // A restore can record the film's loss without its chapters.
    let has_lost_chapter = lost_scopes.iter().any(|scope| matches!(scope, Scope::Chapter(_)));
    if lost_scopes.contains(&Scope::Film) && !has_lost_chapter {
        return None;
    }
    let track = select_probed_track(revision)?.track;
    let chapters = (1..).zip(revision.issuer.header.get_track(track)?.list_ranges());
    let intact = chapters.filter(|(number, _)| !lost_scopes.contains(&Scope::Chapter(*number)));
    let segment = intact.flat_map(|(_, range)| range).choose(&mut rand::rng());
    Some((track, SegmentIndex(segment?)))
}

/// Returns whether a holder delivers `chunk`. A router's cache proves nothing, because it has only a
/// part of a title.
async fn can_read_chunk(
    (handle, mut events): OpenReader,
    revision: &Revision,
    chunk: (TrackIndex, SegmentIndex),
) -> bool {
    let root = revision.issuer.header.get_root();
    let options = ReadOptions { bypasses_caches: true, ..ReadOptions::new(ReadMode::Playback) };
    handle.call(|reader, now| reader.read_with_options(now, root, &[chunk], options));
    matches!(events.recv().await, Some(ReaderEvent::ReadCompleted { .. }))
}

impl Status {
    /// Records the `answers` about all revisions in use of a title. `track_outage` covers the time
    /// in which no router answers.
    pub(crate) fn track_title_check(
        &mut self,
        title_id: TitleId,
        answers: &[(RevisionId, &ApiResult<Answer>)],
        question_s: u64,
    ) {
        // The end of a recorded outage compensates its unanswered questions.
        let silence = self.first_failure.filter(|_| self.is_outage_ended);
        self.failed_reads.record_check(
            title_id,
            answers,
            question_s,
            silence.map(|(_, time_s)| time_s),
        );
    }
}

impl Storefront {
    /// Returns an answer that has passed a read barrier.
    pub(crate) async fn fetch_title_status(&self, revision: &Revision) -> ApiResult<TitleStatus> {
        let ticket = Box::new(revision.issue_probe_ticket(&[])?);
        let (key, request) = (&revision.issuer.signing_key, Request::GetTicketStatus { ticket });
        match self.router_session.send_request(&self.client_config, key, request).await {
            Ok(Response::TicketStatus { unreadable_ranges, revoked_rentals }) => Ok(TitleStatus {
                denial: (!unreadable_ranges.is_empty()).then(|| TitleDenial {
                    reason: DATA_LOSS_REASON.into(),
                    scopes: revision.list_affected_scopes(&unreadable_ranges),
                    is_final: false,
                }),
                revoked_rentals: Some(BTreeSet::from_iter(revoked_rentals)),
            }),
            Ok(_) => Err(ApiError::internal("the router's response is not a ticket's status")),
            Err(error) => match error.downcast_ref() {
                Some(RequestError::Denied(denial)) => convert_denial(denial),
                _ => None,
            }
            .map(|denial| TitleStatus { denial: Some(denial), revoked_rentals: None })
            .ok_or_else(|| ApiError::ClusterUnreachable(format!("{error:#}"))),
        }
    }

    /// Returns false without an answer. `key` has signed `ticket`.
    pub(crate) async fn is_ticket_revoked(&self, key: &SigningKey, ticket: Ticket) -> bool {
        let request = Request::GetTicketStatus { ticket: Box::new(ticket) };
        let answer = self.router_session.send_request(&self.client_config, key, request).await;
        answer.is_err_and(|error| {
            matches!(error.downcast_ref(), Some(RequestError::Denied(Denial::Revoked)))
        })
    }

    /// Returns the revocations that one router has applied, which it knows without a leader.
    async fn fetch_known_revocations(
        &self,
        title: TitleId,
        revision: &Revision,
    ) -> Option<BTreeSet<RentalId>> {
        let (key, request) = (&revision.issuer.signing_key, Request::ListRevokedRentals { title });
        match self.router_session.send_request(&self.client_config, key, request).await {
            Ok(Response::RevokedRentals(ids)) => Some(BTreeSet::from_iter(ids)),
            _ => None,
        }
    }

    /// Routers without a leader give no current answer, but still deliver titles.
    /// `lost_scopes` are those that are known not to play.
    async fn ask_routers(
        &self,
        key: (TitleId, RevisionId),
        revision: &Revision,
        lost_scopes: &BTreeSet<Scope>,
    ) -> ApiResult<Answer> {
        let mut unconfirmed =
            Err(ApiError::ClusterUnreachable(format!("no answer within {CHECK_TIMEOUT:?}")));
        let probe = async {
            sleep(PROBE_DELAY).await;
            let opened = self.open_revision(revision).await;
            match (opened, select_random_chunk(revision, lost_scopes)) {
                (Ok(Ok(reader)), Some((track, segment))) => {
                    let segment =
                        self.lock_status().failed_reads.find_segment(key).unwrap_or(segment);
                    unconfirmed = Ok(Answer::Undelivered(segment));
                    if can_read_chunk(reader, revision, (track, segment)).await {
                        unconfirmed = Ok(Answer::Unconfirmed(None));
                    }
                }
                (result, _) => unconfirmed = result.map(|opened| Answer::Unconfirmed(opened.err())),
            }
            std::future::pending().await
        };
        let current = timeout(CHECK_TIMEOUT, async {
            tokio::select! {
                Ok(status) = self.fetch_title_status(revision) => status,
                status = probe => status,
            }
        });
        match current.await {
            Ok(status) => Ok(Answer::Current(status)),
            Err(_) => unconfirmed,
        }
    }

    /// Starts or ends the time that all rentals lose because no router answers.
    /// `is_resuming` says that the caller has recorded the downtime before this answer.
    async fn track_outage(
        &self,
        error: Option<String>,
        question: (Instant, u64),
        is_resuming: bool,
    ) -> ApiResult<()> {
        let (is_answered, instance) = (error.is_none(), self.instance);
        let first_failure = {
            let mut status = self.lock_status();
            let first_failure = status.first_failure.or(error.as_ref().map(|_| question));
            status.first_failure = first_failure.filter(|_| !is_answered);
            status.router_error = error;
            first_failure
        };
        // The silence lasts until this answer, so it may become an outage only now.
        let outage = first_failure.filter(|(start, _)| start.elapsed() >= MIN_OUTAGE_DURATION);
        if let Some((_, start_s)) = outage.filter(|_| !is_resuming) {
            self.start_outage(start_s).await?;
        }
        if is_answered && (is_resuming || outage.is_some()) {
            let confirmed_s = self.lock_status().confirmed_s;
            let end_outage = move |store: &Store| {
                // An instance that reaches no router would otherwise start the outage again.
                store.record_service(instance, confirmed_s)?;
                store.end_outage().map(|()| store.now_s)
            };
            let end_s = self.database.transact(end_outage).await?;
            let mut status = self.lock_status();
            status.is_outage_ended = true;
            status.failed_reads.restart_runs(end_s);
        }
        Ok(())
    }

    async fn start_outage(&self, start_s: u64) -> ApiResult<()> {
        // If the write fails, the heartbeat's age still shows the outage.
        self.lock_status().is_outage_ended = false;
        let instance = self.instance;
        self.database.transact(move |store| store.start_instance_outage(instance, start_s)).await
    }

    pub(crate) fn apply_unsaved_denial(&self, title: StoredTitle) -> StoredTitle {
        match self.lock_status().unsaved_denials.get(&(title.id, title.revision_id)) {
            Some(denial) => StoredTitle { denial: denial.clone(), ..title },
            None => title,
        }
    }

    async fn read_title(&self, title_id: TitleId) -> ApiResult<StoredTitle> {
        let title = self.database.read_rows(move |store| store.get_title(title_id)).await?;
        Ok(self.apply_unsaved_denial(title))
    }

    /// Opens the revision as a viewer would, and returns the routers' reason if they refuse.
    ///
    /// Acceptance proves that an enrolled owner saved the revision and delegated it to this key.
    pub(crate) async fn find_denial(&self, revision: &Revision) -> ApiResult<Option<String>> {
        Ok(self.open_revision(revision).await?.err())
    }

    async fn open_revision(&self, revision: &Revision) -> ApiResult<Result<OpenReader, String>> {
        let ticket = revision.issue_probe_ticket(select_probed_track(revision).as_slice())?;
        Ok(self.open_ticket(ticket).await?.map(|(reader, _)| reader))
    }

    /// Returns the ticket's revision, or the routers' reason if they refuse it.
    pub(crate) async fn open_ticket(
        &self,
        ticket: Ticket,
    ) -> ApiResult<Result<(OpenReader, VerifiedHeader), String>> {
        let identity = SigningKey::from_seed(&rand::random());
        let router_urls = self.client_config.list_router_urls();
        let config = EndpointConfig::new(router_urls, identity, Role::Client, rand::random());
        let mut reader = Reader::new(EndpointConfig { is_relay_only: true, ..config }, get_time());
        reader.open_title(get_time(), ticket);
        let driver_config =
            self.client_config.create_driver_config().map_err(ApiError::internal)?;
        let (handle, mut events) =
            blindcast_native::spawn(reader, driver_config).map_err(ApiError::internal)?;
        match events.recv().await {
            Some(ReaderEvent::TitleOpened { header }) => Ok(Ok(((handle, events), header))),
            Some(ReaderEvent::OpenFailed { error, .. }) => match &error {
                ReadError::Denied(denial) => convert_denial(denial),
                _ => None,
            }
            .map(|denial| Err(denial.reason))
            .ok_or_else(|| ApiError::ClusterUnreachable(error.to_string())),
            _ => Err(ApiError::internal("the reader stopped before it opened the title")),
        }
    }

    /// Refuses changes to a title that is frozen: its owner has been removed, or it is taken down.
    pub(crate) async fn check_owner(&self, revision: &Revision) -> ApiResult<()> {
        let delegation = revision.issuer.delegation.clone().expect("a revision is delegated");
        self.send_delegate_request(
            revision,
            Request::CheckOwner { delegation: Box::new(delegation) },
        )
        .await
    }

    /// Refuses reads by a signer of `membership` who has been removed. They continue during a takedown
    /// and while no router answers, when owners need the list of due refunds.
    pub(crate) async fn check_signer(&self, membership: Signed<Delegation>) -> ApiResult<()> {
        let key = self.database.read_rows(|store| Ok(store.signing_key.clone())).await?;
        let request = Request::CheckOwner { delegation: Box::new(membership) };
        let answer = self.router_session.send_request(&self.client_config, &key, request);
        match timeout(CHECK_TIMEOUT, answer)
            .await
            .map(|result| result.map_err(|error| format!("{error:#}")))
        {
            Ok(Err(cause)) if cause.contains(NOT_ENROLLED_MESSAGE) => {
                Err(ApiError::Forbidden(cause))
            }
            _ => Ok(()),
        }
    }

    /// Refuses a signer of `membership` who is no member, and records the changes of the title's
    /// co-producers that a restore has lost. The first request is the read barrier of the second.
    pub(crate) async fn refresh_co_producers(
        &self,
        revision: &Revision,
        membership: Signed<Delegation>,
    ) -> ApiResult<()> {
        let request = Request::CheckOwner { delegation: Box::new(membership) };
        match self.send_delegate_request(revision, request).await {
            Err(ApiError::Withdrawn(cause)) => return Err(ApiError::Forbidden(cause)),
            result => result?,
        }
        let title_id = revision.issuer.header.get_title_id();
        let ids = self.fetch_known_revocations(title_id, revision).await;
        let ids =
            ids.ok_or_else(|| ApiError::ClusterUnreachable("no list of revocations".into()))?;
        self.database.transact(move |store| store.add_revocations(title_id, &ids).map(drop)).await
    }

    /// Prepares the routers for a premiere of the revision on sale.
    pub(crate) async fn announce_title(&self, title_id: TitleId) -> ApiResult<()> {
        let (_, revision) = self.read_revision(title_id).await?;
        let ticket = Box::new(revision.issue_probe_ticket(&[])?);
        self.send_delegate_request(&revision, Request::AnnounceShowing { ticket }).await
    }

    /// A refusal is [`ApiError::Withdrawn`].
    async fn send_delegate_request(&self, revision: &Revision, request: Request) -> ApiResult<()> {
        self.fetch_delegate_response(revision, request).await.map(drop)
    }

    /// Like `send_delegate_request`, and returns the response.
    pub(crate) async fn fetch_delegate_response(
        &self,
        revision: &Revision,
        request: Request,
    ) -> ApiResult<Response> {
        let key = &revision.issuer.signing_key;
        match self.router_session.send_request(&self.client_config, key, request).await {
            Err(error) if error.downcast_ref().is_none_or(RequestError::is_transient) => {
                Err(ApiError::ClusterUnreachable(format!("{error:#}")))
            }
            Err(error) => Err(ApiError::Withdrawn(format!("{error:#}"))),
            Ok(response) => Ok(response),
        }
    }

    /// Returns a title and its revision on sale.
    pub(crate) async fn read_revision(
        &self,
        title_id: TitleId,
    ) -> ApiResult<(StoredTitle, Arc<Revision>)> {
        let read = self.database.read_rows(move |store| {
            let title = store.get_title(title_id)?;
            store.get_revision(title.revision_id).map(|revision| (title, revision))
        });
        read.await
    }

    /// Like `check_title`, and returns the title.
    pub(crate) async fn refresh_title(
        &self,
        title_id: TitleId,
        max_age: Duration,
    ) -> ApiResult<StoredTitle> {
        self.check_title(title_id, max_age).await?;
        self.read_title(title_id).await
    }

    /// Records an answer that the routers gave at most `max_age` before this call. Concurrent
    /// callers share one question.
    pub(crate) async fn check_title(&self, title_id: TitleId, max_age: Duration) -> ApiResult<()> {
        let start = Instant::now();
        if !self.lock_status().checks.contains_key(&title_id) {
            // An unknown ID must not take memory.
            self.read_title(title_id).await?;
        }
        let _slot = self.check_queues.acquire_slot().await?;
        // Other clients wait for the same question.
        run_for_client(None, self.run_title_check(title_id, max_age, start)).await
    }

    async fn run_title_check(
        &self,
        title_id: TitleId,
        max_age: Duration,
        start: Instant,
    ) -> ApiResult<()> {
        let check = self.lock_status().checks.entry(title_id).or_default().clone();
        let is_recent = |time: &Option<Instant>| time.is_some_and(|time| time + max_age > start);
        let mut starts = check.start.subscribe();
        let _guard = match check.lock.try_lock() {
            Ok(guard) => guard,
            Err(_) if !max_age.is_zero() => return Ok(()),
            Err(_) => tokio::select! {
                _ = starts.wait_for(is_recent) => return Ok(()),
                guard = check.lock.lock() => guard,
            },
        };
        let previous_start = *starts.borrow();
        if is_recent(&previous_start) {
            return Ok(());
        }
        if let Some(time) = previous_start {
            sleep(MIN_CHECK_INTERVAL.saturating_sub(time.elapsed())).await;
        }
        let question_time = Instant::now();
        let read_revisions = self.database.read_rows(move |store| {
            let ids = store.list_revisions_in_use(title_id)?.into_iter();
            let list_lost_scopes = |id| match store.get_denial(id)? {
                Some(_) => Ok(BTreeSet::from([Scope::Film])),
                None => store.list_lost_scopes(id),
            };
            let revisions = ids.map(|id| Ok((id, store.get_revision(id)?, list_lost_scopes(id)?)));
            Ok((revisions.collect::<ApiResult<Vec<_>>>()?, store.now_s))
        });
        let (revisions, question_s) = read_revisions.await?;
        let question = (Instant::now(), question_s);
        let questions = (revisions.iter()).map(|(id, revision, lost_scopes)| {
            self.ask_routers((title_id, *id), revision, lost_scopes)
        });
        let mut known_ids = None;
        let fetch_ids = async {
            if let Some((_, revision, _)) = revisions.first() {
                sleep(PROBE_DELAY).await;
                known_ids = self.fetch_known_revocations(title_id, revision).await;
            }
            std::future::pending().await
        };
        let answers = tokio::select! {
            answers = join_all(questions) => answers,
            answers = fetch_ids => answers,
        };
        let is_answered = answers.iter().any(Result::is_ok);
        let error =
            answers.iter().find_map(|answer| answer.as_ref().err()).filter(|_| !is_answered);
        let error = error.map(ApiError::to_string);
        let mut result = Ok(());
        let answers_by_id = Vec::from_iter(revisions.iter().map(|(id, ..)| *id).zip(&answers));
        self.lock_status().track_title_check(title_id, &answers_by_id, question_s);
        let is_resuming = is_answered && !self.lock_status().is_outage_ended;
        if is_resuming {
            let (file, min_duration_s) =
                (self.database.get_heartbeat_file(), MIN_OUTAGE_DURATION.as_secs());
            result = self
                .database
                .transact(move |store| store.record_downtime(&file, min_duration_s))
                .await;
        }
        if let Some(ids) = known_ids {
            let merge = self.database.transact(move |store| store.add_revocations(title_id, &ids));
            result = result.and(merge.await.map(drop));
        }
        for ((revision_id, ..), answer) in revisions.into_iter().zip(answers) {
            let key = (title_id, revision_id);
            let has_failed = matches!(answer, Ok(Answer::Undelivered(_)) | Err(_));
            if let Ok(answer) = answer {
                self.record_answer(key, answer, question, previous_start).await?;
            }
            result = result.and(self.record_read(key, has_failed).await);
        }
        if result.is_ok() {
            result = self.track_outage(error, question, is_resuming).await;
        }
        match result {
            Ok(()) | Err(ApiError::Storage(_)) => {}
            Err(error) => return Err(error),
        }
        check.start.send_replace(Some(question_time));
        Ok(())
    }

    /// Starts or ends the outage of a revision's reads. If the database refuses that, the next
    /// check repeats the write.
    async fn record_read(&self, key: (TitleId, RevisionId), has_failed: bool) -> ApiResult<()> {
        let outage = self.lock_status().failed_reads.find_unsaved_outage(key);
        let instance = self.instance;
        let record = self.database.transact(move |store| {
            if let Some(outage) = &outage {
                // Reads decide only while no instance reaches the leader.
                let start_s = outage.start.max(store.get_other_confirmation_time(instance)?);
                if start_s + MIN_OUTAGE_DURATION.as_secs() <= outage.end {
                    store.start_read_outage(key.0, key.1, start_s)?;
                }
            }
            if has_failed {
                return Ok(());
            }
            store.end_read_outage(key.1, outage.as_ref().map_or(store.now_s, |outage| outage.end))
        });
        record.await.map(|()| self.lock_status().failed_reads.mark_outage_saved(key))
    }

    /// Merges the revocations of a refused revision that a restore has left unconfirmed, because the
    /// answer about it has none. Returns false if it lacks them still.
    async fn recover_refused_markers(
        &self,
        (title_id, id): (TitleId, RevisionId),
    ) -> ApiResult<bool> {
        let read_revision = self.database.read_rows(move |store| {
            store.is_revision_unconfirmed(id)?.then(|| store.get_revision(id)).transpose()
        });
        let Some(revision) = read_revision.await? else { return Ok(true) };
        let fetch_ids = timeout(CHECK_TIMEOUT, self.fetch_known_revocations(title_id, &revision));
        let Ok(Some(ids)) = fetch_ids.await else { return Ok(false) };
        match self.database.transact(move |store| store.add_revocations(title_id, &ids)).await {
            // The record of the answer fails too, which keeps the revision unconfirmed.
            Ok(_) | Err(ApiError::Storage(_)) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// `previous_start` is when this process last asked about the title.
    async fn record_answer(
        &self,
        key: (TitleId, RevisionId),
        answer: Answer,
        (question_time, question_s): (Instant, u64),
        previous_start: Option<Instant>,
    ) -> ApiResult<()> {
        match answer {
            Answer::Current(TitleStatus { denial, revoked_rentals }) => {
                if revoked_rentals.is_none() && !self.recover_refused_markers(key).await? {
                    return Ok(());
                }
                let whole_denial = denial.as_ref().filter(|denial| denial.scopes.is_none());
                let reason = whole_denial.map(|denial| denial.reason.clone());
                self.lock_status().confirmed_s = question_s;
                let record = self.database.transact(move |store| {
                    // After a pause of this instance, another may have recorded a later answer.
                    if question_time.elapsed() >= MIN_OUTAGE_DURATION {
                        return Err(ApiError::Busy);
                    }
                    // The end of a loss must not extend a rental that was revoked during it.
                    revoked_rentals
                        .as_ref()
                        .map(|ids| store.merge_revocations(key.0, ids))
                        .transpose()?;
                    if denial.is_some() {
                        let elapsed_s =
                            previous_start.map_or(0, |time| time.elapsed().as_secs() + 1);
                        store.count_confirmed_time(key.1, elapsed_s)?;
                    }
                    store.record_check(key.0, key.1, denial.as_ref(), question_s)
                });
                // On a full disk viewers still play, and the next check repeats the write.
                match record.await {
                    Ok(()) => self.lock_status().unsaved_denials.remove(&key),
                    Err(ApiError::Storage(_)) => {
                        self.lock_status().unsaved_denials.insert(key, reason)
                    }
                    Err(ApiError::Busy) if question_time.elapsed() >= MIN_OUTAGE_DURATION => None,
                    Err(error) => return Err(error),
                };
            }
            // A stale router can stop sales, but can neither resume them nor cause a refund.
            Answer::Unconfirmed(denial @ Some(_)) => {
                self.lock_status().unsaved_denials.insert(key, denial);
            }
            Answer::Unconfirmed(None) | Answer::Undelivered(_) => {}
        }
        Ok(())
    }

    /// Refuses a title that was deleted or taken down, so that nobody rents what cannot play.
    pub(crate) fn get_available_title(
        &self,
        store: &Store,
        title_id: TitleId,
    ) -> ApiResult<StoredTitle> {
        match self.apply_unsaved_denial(store.get_title(title_id)?) {
            StoredTitle { denial: Some(denial), .. } => Err(ApiError::Withdrawn(denial)),
            title => store.check_seat_recovery(&title).map(|()| title),
        }
    }

    /// Precedes the reply to a change that a restore must not undo. After a failure they stay queued.
    pub(crate) async fn send_markers(
        &self,
        markers: impl Future<Output = ApiResult<Vec<(TitleId, RentalId)>>>,
    ) {
        let send_markers = async {
            let requests =
                markers.await?.into_iter().map(|(title_id, id)| self.send_revocation(title_id, id));
            join_all(requests).await.into_iter().collect::<ApiResult<()>>()
        };
        if let result @ (Err(_) | Ok(Err(_))) = timeout(CHECK_TIMEOUT, send_markers).await {
            tracing::warn!(?result, "the routers lack the marker of a change");
        }
    }

    pub(crate) async fn send_sale_markers(&self, title_id: TitleId) {
        self.send_markers(self.database.read_rows(move |store| {
            Ok(store
                .list_sale_markers(title_id, true)?
                .into_iter()
                .map(|id| (title_id, id))
                .collect())
        }))
        .await;
    }

    /// Fetches the markers of a change of the viewer's address that a restore may have lost.
    pub(crate) async fn confirm_address(&self, viewer: ViewerId) -> ApiResult<()> {
        let title_ids =
            self.database.read_rows(move |store| store.list_unconfirmed_marker_titles(viewer));
        let checks = title_ids.await?.into_iter().map(|id| self.check_title(id, Duration::ZERO));
        join_all(checks).await.into_iter().collect()
    }
}
