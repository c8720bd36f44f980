//! An owner that revokes a link or deletes a title, and a viewer that keeps using the link.

use std::{sync::Arc, time::Duration};

use blindcast_client_core::{
    owner::{ClientEvent, OwnerClient},
    reader::{ReadMode, Reader, ReaderEvent},
};
use blindcast_format::SegmentIndex;
use blindcast_protocol::{
    Timestamp,
    owner::{Request, RequestError, Response},
};
use blindcast_testkit::{
    EventKind,
    content::VIDEO_TRACK,
    workload::{SavedTitle, configure_client, create_requester},
};

use crate::{
    host::{Application, Environment},
    signal::Signal,
};

/// From the end of a read, or a failed request, to the next one.
const RETRY_DELAY: Duration = Duration::from_secs(1);

fn schedule_retry(environment: &mut Environment<'_, '_>) {
    environment.context.schedule(environment.context.now + RETRY_DELAY, Signal::ApplicationTimer);
}

pub(crate) struct WithdrawingOwner {
    title: Arc<SavedTitle>,
    router_urls: Arc<[String]>,
    /// `None` once the withdrawal is confirmed.
    request: Option<Request>,
}

impl WithdrawingOwner {
    pub(crate) fn new(
        title: Arc<SavedTitle>,
        router_urls: Arc<[String]>,
        is_deletion: bool,
    ) -> Self {
        let id = title.content.get_title_id();
        let request = match is_deletion {
            true => Request::GetTitle { title: id },
            false => {
                Request::RevokeTicket { title: id, ticket: SavedTitle::TICKET_ID, delegation: None }
            }
        };
        Self { title, router_urls, request: Some(request) }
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
            // A deletion that is repeated after a lost response finds no title.
            (Ok(_), _)
            | (Err(RequestError::TitleNotFound(_)), Some(Request::DeleteTitleVersion { .. })) => {
                environment
                    .context
                    .record(EventKind::AccessWithdrawn { title: self.title.content.title });
                self.request = None;
            }
            (Err(_), _) => schedule_retry(environment),
        }
    }

    fn handle_timer(&mut self, client: &mut OwnerClient, environment: &mut Environment<'_, '_>) {
        if let Some(request) = self.request.clone() {
            client.send_request(environment.context.now, request);
        }
    }

    fn is_finished(&self, _: &OwnerClient) -> bool {
        self.request.is_none()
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
