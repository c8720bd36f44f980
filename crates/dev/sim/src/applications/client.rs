//! Clients: the harness's workloads, and nodes that a test drives itself.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use blindcast_client_core::owner::{ClientEvent, OwnerClient, OwnerClientConfig};
use blindcast_protocol::{
    Node, Timestamp,
    owner::{Request, RequestError, Response},
};
use blindcast_testkit::{
    Event, EventKind, TitleContent,
    history::UploadOutcome,
    plan::ViewerPlan,
    scenario::Storage,
    workload::{Device, DeviceEvent, SavedTitle, Verifier, Viewer, create_requester},
};

use crate::{
    AccessLink, ActorId,
    host::{Application, Environment},
    signal::{Control, Signal},
};

/// Time from the end of one client to the start of the next. No thread may be further ahead.
pub(crate) const SUCCESSOR_DELAY: Duration = Duration::from_millis(250);

/// A title that is set once it is saved, before its reader starts.
pub(crate) type SharedTitle = Arc<OnceLock<Arc<SavedTitle>>>;

/// The clients that start when a device has saved its title.
pub(crate) enum Successors {
    None,
    /// Deletes the title. The history then never calls it saved, so its packs must be gone at the end.
    Deleter(ActorId),
    Readers {
        hosts: Vec<ActorId>,
        title: SharedTitle,
    },
}

pub(crate) struct ViewerApplication {
    pub(crate) plan: ViewerPlan,
    pub(crate) title: Arc<SavedTitle>,
    pub(crate) router_urls: Arc<[String]>,
    pub(crate) measurement_start: Timestamp,
}

impl Application for ViewerApplication {
    type Node = Viewer;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Viewer {
        let mut viewer = Viewer::new(
            self.plan.clone(),
            self.title.clone(),
            self.router_urls.to_vec(),
            environment.context.now,
        );
        viewer.set_measurement_start(self.measurement_start);
        viewer
    }

    fn handle_event(
        &mut self,
        _: &mut Viewer,
        environment: &mut Environment<'_, '_>,
        event: Event,
    ) {
        if let EventKind::SeekFinished(seek) = &event.kind {
            let (host, load, link) = (environment.context.actor.0, self.plan.load, self.plan.link);
            let start_s = (seek.scheduled_at - self.measurement_start).as_secs_f64();
            let latency_ms = (event.time - seek.scheduled_at).as_millis();
            let AccessLink { region, nat, .. } = environment.get_access_link();
            tracing::debug!(host, load, link, region, ?nat, start_s, latency_ms, ?seek.phases_ms, ?seek.report, "seek finished");
        }
        environment.context.record(event.kind);
    }

    fn is_finished(&self, viewer: &Viewer) -> bool {
        viewer.is_finished() && !self.plan.is_sharing
    }
}

pub(crate) struct DeviceApplication {
    /// Index in the plan, or `None` for an upload of the initial catalog.
    pub(crate) index: Option<usize>,
    pub(crate) content: TitleContent,
    pub(crate) storage: Storage,
    pub(crate) client: OwnerClientConfig,
    pub(crate) successors: Successors,
    pub(crate) result: Option<Result<Arc<SavedTitle>, String>>,
}

impl Application for DeviceApplication {
    type Node = Device;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Device {
        Device::new(
            self.index,
            self.content.clone(),
            &self.storage,
            self.client.clone(),
            environment.context.now,
        )
    }

    fn handle_event(
        &mut self,
        device: &mut Device,
        environment: &mut Environment<'_, '_>,
        event: DeviceEvent,
    ) {
        match event {
            DeviceEvent::History(Event {
                kind:
                    EventKind::RevisionSaved { .. }
                    | EventKind::UploadFinished { outcome: UploadOutcome::Saved, .. },
                ..
            }) if matches!(self.successors, Successors::Deleter(_)) => {}
            DeviceEvent::History(event) => environment.context.record(event.kind),
            DeviceEvent::Job(job) => device.complete_job(environment.context.now, job.run()),
            DeviceEvent::Finished(result) => {
                let result = result.map(Arc::<SavedTitle>::from);
                match (&self.successors, &result) {
                    (Successors::Deleter(host), Ok(_)) => start_successors(&[*host], environment),
                    (Successors::Readers { hosts, title }, Ok(saved)) => {
                        title.get_or_init(|| saved.clone());
                        start_successors(hosts, environment);
                    }
                    (Successors::None, _) | (_, Err(_)) => {}
                }
                self.result = Some(result);
            }
        }
    }

    fn handle_control(
        &mut self,
        device: &mut Device,
        environment: &mut Environment<'_, '_>,
        control: Control,
    ) {
        if matches!(control, Control::Stop { .. }) && self.result.is_none() {
            device.describe_abort().into_iter().for_each(|kind| environment.context.record(kind));
        }
    }

    fn is_finished(&self, _: &Device) -> bool {
        self.result.is_some()
    }
}

pub(crate) struct VerifierApplication {
    pub(crate) title: SharedTitle,
    /// Before the final read, a pack may be unreadable because its holders are absent.
    pub(crate) is_final: bool,
    pub(crate) router_urls: Arc<[String]>,
    pub(crate) seed: [u8; 32],
}

impl Application for VerifierApplication {
    type Node = Verifier;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Verifier {
        Verifier::new(
            vec![self.title.get().expect("the title is saved before it is read").clone()],
            self.router_urls.to_vec(),
            &self.seed,
            environment.context.now,
        )
    }

    fn handle_event(
        &mut self,
        _: &mut Verifier,
        environment: &mut Environment<'_, '_>,
        event: Event,
    ) {
        if self.is_final || !matches!(event.kind, EventKind::PackUnreadable { .. }) {
            environment.context.record(event.kind);
        }
    }

    fn is_finished(&self, verifier: &Verifier) -> bool {
        verifier.is_finished()
    }
}

/// Sends one request as the owner of `content`, which is saved. A lookup that has a successor is
/// followed by the title's deletion, as in `blindcast delete`.
pub(crate) struct RequestApplication {
    pub(crate) content: TitleContent,
    pub(crate) request: Request,
    pub(crate) router_urls: Arc<[String]>,
    /// The host to start after the last response.
    pub(crate) successor: Option<ActorId>,
    pub(crate) is_answered: bool,
}

impl Application for RequestApplication {
    type Node = OwnerClient;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> OwnerClient {
        let (request, router_urls) = (self.request.clone(), self.router_urls.to_vec());
        create_requester(&self.content, request, router_urls, environment.context.now)
    }

    fn handle_event(
        &mut self,
        client: &mut OwnerClient,
        environment: &mut Environment<'_, '_>,
        event: ClientEvent,
    ) {
        if let ClientEvent::Response { result: Ok(Response::Title(summary)), .. } = &event
            && self.successor.is_some()
        {
            let title = self.content.get_title_id();
            self.request = Request::DeleteTitleVersion { title, updated: summary.updated };
            client.send_request(environment.context.now, self.request.clone());
        } else if let ClientEvent::Response { result, .. } = event {
            // A deletion that is repeated after a lost response finds no title.
            if matches!(result, Err(RequestError::TitleNotFound(_)))
                && !matches!(self.request, Request::DeleteTitleVersion { .. })
            {
                let title = self.content.title;
                environment.context.record(EventKind::SavedTitleNotFound { title });
            }
            self.is_answered = true;
            start_successors(self.successor.as_slice(), environment);
        }
    }

    fn is_finished(&self, _: &OwnerClient) -> bool {
        self.is_answered
    }
}

fn start_successors(hosts: &[ActorId], environment: &mut Environment<'_, '_>) {
    for &host in hosts {
        let time = environment.context.now + SUCCESSOR_DELAY;
        environment.context.send(host, time, Signal::Control(Control::Start));
    }
}

type EventHook<N> =
    Box<dyn FnMut(&mut N, Timestamp, <N as Node>::Event) -> Option<<N as Node>::Event> + Send>;

/// Any node. Events that `handle_event` returns are kept for the test.
pub(crate) struct CustomApplication<N: Node> {
    pub(crate) create_node: Box<dyn FnMut(Timestamp) -> N + Send>,
    pub(crate) handle_event: EventHook<N>,
    pub(crate) events: Vec<(Timestamp, N::Event)>,
}

impl<N: Node<Event: Send> + Send + 'static> Application for CustomApplication<N> {
    type Node = N;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> N {
        (self.create_node)(environment.context.now)
    }

    fn handle_event(
        &mut self,
        node: &mut N,
        environment: &mut Environment<'_, '_>,
        event: N::Event,
    ) {
        let now = environment.context.now;
        self.events.extend((self.handle_event)(node, now, event).map(|event| (now, event)));
    }
}
