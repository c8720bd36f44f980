//! An owner that revokes a link, or deletes and undeletes a title, and a viewer that keeps using the link.

use std::{sync::Arc, time::Duration};

use blindcast_client_core::{
    owner::{ClientEvent, OwnerClient},
    reader::{ReadMode, Reader, ReaderEvent},
};
use blindcast_format::{Manifest, Revision, SegmentIndex};
use blindcast_protocol::{
    Timestamp,
    owner::{Request, RequestError, Response},
};
use blindcast_testkit::{
    EventKind,
    content::VIDEO_TRACK,
    workload::{SavedTitle, configure_client, create_requester, describe_saved_packs},
};

use crate::{
    host::{Application, Environment},
    signal::Signal,
};

/// From the end of a read, or a failed request, to the next one.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A deletion that was ordered before an undeletion can still take effect for this long.
const DELETION_NONCE_LIFETIME: Duration = Duration::from_secs(5);

fn schedule_timer(environment: &mut Environment<'_, '_>, delay: Duration) {
    environment.context.schedule(environment.context.now + delay, Signal::ApplicationTimer);
}

fn schedule_retry(environment: &mut Environment<'_, '_>) {
    schedule_timer(environment, RETRY_DELAY);
}

pub(crate) struct WithdrawingOwner {
    title: Arc<SavedTitle>,
    router_urls: Arc<[String]>,
    /// `None` once the last request is confirmed.
    request: Option<Request>,
    undeletion_delay: Option<Duration>,
    /// The title's revision after the undeletion, from its request on.
    undeleted: Option<Arc<Revision>>,
    is_finished: bool,
}

impl WithdrawingOwner {
    pub(crate) fn new(
        title: Arc<SavedTitle>,
        router_urls: Arc<[String]>,
        is_deletion: bool,
        undeletion_delay: Option<Duration>,
    ) -> Self {
        let id = title.content.get_title_id();
        let request = match is_deletion {
            true => Request::GetTitle { title: id },
            false => Request::RevokeTicket { title: id, ticket: SavedTitle::TICKET_ID },
        };
        Self {
            title,
            router_urls,
            request: Some(request),
            undeletion_delay,
            undeleted: None,
            is_finished: false,
        }
    }

    pub(crate) fn get_undeleted_title(&self) -> Option<Arc<SavedTitle>> {
        let revision = self.undeleted.clone().filter(|_| self.is_finished)?;
        Some(SavedTitle::new(self.title.content.clone(), revision).into())
    }

    /// The title has one revision, which is also the parent of the undeleted one.
    fn prepare_undeletion(&mut self) {
        let (content, deleted) = (&self.title.content, &self.title.revision);
        let (root, mut description) =
            (deleted.get_root(), deleted.get_header().get_description().clone());
        description.parent = Some(root);
        let (key, segments) =
            (content.get_owner().derive_signing_key(), deleted.manifest.get_segments().into());
        let manifest = Manifest::sign(&key, description, segments).expect("it was signed before");
        let headers = vec![manifest.get_header().get_signed().clone()];
        self.request = Some(Request::Undelete {
            title: content.get_title_id(),
            root,
            title_version: 0,
            headers,
        });
        self.undeleted = Some(Revision { manifest, ..Revision::clone(deleted) }.into());
    }
}

impl Application for WithdrawingOwner {
    type Node = OwnerClient;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> OwnerClient {
        let request = self.request.clone().expect("the owner starts once");
        create_requester(
            &self.title.content,
            request,
            self.router_urls.to_vec(),
            environment.context.now,
        )
    }

    fn handle_event(
        &mut self,
        client: &mut OwnerClient,
        environment: &mut Environment<'_, '_>,
        event: ClientEvent,
    ) {
        let ClientEvent::Response { result, .. } = event else { return };
        match (result, &self.request) {
            (Ok(Response::Title(summary)), &Some(Request::GetTitle { title })) => {
                let packs = self.title.revision.list_all_packs().map(|pack| pack.serial).collect();
                environment.context.record(EventKind::DeletionRequested { packs });
                self.request =
                    Some(Request::DeleteTitleVersion { title, updated: summary.updated });
                self.handle_timer(client, environment);
            }
            (Ok(_), Some(Request::Undelete { .. })) => {
                self.request = None;
                schedule_timer(environment, DELETION_NONCE_LIFETIME);
            }
            // A deletion that is repeated after a lost response finds no title.
            (Ok(_), _)
            | (Err(RequestError::TitleNotFound(_)), Some(Request::DeleteTitleVersion { .. })) => {
                environment
                    .context
                    .record(EventKind::AccessWithdrawn { title: self.title.content.title });
                (self.request, self.is_finished) = (None, self.undeletion_delay.is_none());
                if let Some(delay) = self.undeletion_delay {
                    self.prepare_undeletion();
                    schedule_timer(environment, delay);
                }
            }
            (Err(_), _) => schedule_retry(environment),
        }
    }

    fn handle_timer(&mut self, client: &mut OwnerClient, environment: &mut Environment<'_, '_>) {
        if let Some(request) = self.request.clone() {
            client.send_request(environment.context.now, request);
        } else if let Some(revision) = &self.undeleted {
            let packs = describe_saved_packs(revision, true);
            environment.context.record(EventKind::RevisionSaved { packs, stripes: Vec::new() });
            self.is_finished = true;
        }
    }

    fn is_finished(&self, _: &OwnerClient) -> bool {
        self.is_finished
    }
}

/// Opens the title and reads a segment again and again, whatever the answer.
pub(crate) struct PersistentViewer {
    pub(crate) title: Arc<SavedTitle>,
    pub(crate) router_urls: Arc<[String]>,
    pub(crate) requested_at: Timestamp,
}

impl Application for PersistentViewer {
    type Node = Reader;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Reader {
        schedule_retry(environment);
        let seed = self.title.content.get_source_hash();
        Reader::new(configure_client(self.router_urls.to_vec(), &seed), environment.context.now)
    }

    fn handle_event(
        &mut self,
        _: &mut Reader,
        environment: &mut Environment<'_, '_>,
        event: ReaderEvent,
    ) {
        if let ReaderEvent::ReadCompleted { .. } = event {
            let (title, requested_at) = (self.title.content.title, self.requested_at);
            environment.context.record(EventKind::AccessGranted { title, requested_at });
        }
        if let ReaderEvent::ReadCompleted { .. } | ReaderEvent::ReadFailed { .. } = event {
            schedule_retry(environment);
        }
    }

    fn handle_timer(&mut self, reader: &mut Reader, environment: &mut Environment<'_, '_>) {
        let (now, SavedTitle { content, link, .. }) = (environment.context.now, &*self.title);
        let segment = SegmentIndex(now.to_seconds() as u32 % content.get_segment_count());
        self.requested_at = now;
        reader.open_title(now, link.ticket.clone());
        reader.read(now, link.get_root(), &[(VIDEO_TRACK, segment)], ReadMode::Playback);
    }
}
