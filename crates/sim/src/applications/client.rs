//! Clients: the harness's workloads, and nodes that a test drives itself.

use std::{sync::Arc, time::Duration};

use blindcast_harness::{
    Event, EventKind, TitleContent,
    history::UploadOutcome,
    plan::ViewerPlan,
    scenario::Storage,
    workload::{Device, DeviceEvent, SavedTitle, Verifier, Viewer, create_requester},
};
use blindcast_owner::{ClientEvent, OwnerClient, OwnerClientConfig};
use blindcast_protocol::{Node, Timestamp, owner::Request};

use crate::{
    ActorId,
    host::{Application, Environment},
    signal::{Control, Signal},
};

/// Time from the end of one client to the start of the next. It exceeds any link's latency, by
/// which another thread may be ahead.
const SUCCESSOR_DELAY: Duration = Duration::from_millis(250);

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
    /// The host that deletes the title once it is saved. The history then never calls it saved, so
    /// its packs must be gone at the end.
    pub(crate) deleter: Option<ActorId>,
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
            }) if self.deleter.is_some() => {}
            DeviceEvent::History(event) => environment.context.record(event.kind),
            DeviceEvent::Job(job) => device.complete_job(environment.context.now, job.run()),
            DeviceEvent::Finished(result) => {
                start_successor(self.deleter.filter(|_| result.is_ok()), environment);
                self.result = Some(result.map(Arc::from));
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
    pub(crate) title: Arc<SavedTitle>,
    pub(crate) router_urls: Arc<[String]>,
    pub(crate) seed: [u8; 32],
}

impl Application for VerifierApplication {
    type Node = Verifier;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Verifier {
        Verifier::new(
            vec![self.title.clone()],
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
        environment.context.record(event.kind);
    }

    fn is_finished(&self, verifier: &Verifier) -> bool {
        verifier.is_finished()
    }
}

/// Sends one request as the owner of `content`.
pub(crate) struct RequestApplication {
    pub(crate) content: TitleContent,
    pub(crate) request: Request,
    pub(crate) router_urls: Arc<[String]>,
    /// The host to start after the response.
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
        _: &mut OwnerClient,
        environment: &mut Environment<'_, '_>,
        event: ClientEvent,
    ) {
        if let ClientEvent::Response { .. } = event {
            self.is_answered = true;
            start_successor(self.successor, environment);
        }
    }

    fn is_finished(&self, _: &OwnerClient) -> bool {
        self.is_answered
    }
}

fn start_successor(successor: Option<ActorId>, environment: &mut Environment<'_, '_>) {
    if let Some(host) = successor {
        let time = environment.context.now + SUCCESSOR_DELAY;
        environment.context.send(host, time, Signal::Control(Control::Start));
    }
}

type EventHook<N> =
    Box<dyn FnMut(&mut N, Timestamp, <N as Node>::Event) -> Option<<N as Node>::Event> + Send>;

/// Any node. Events that `handle_event` returns are kept for the test.
pub(crate) struct Custom<N: Node> {
    pub(crate) create_node: Box<dyn FnMut(Timestamp) -> N + Send>,
    pub(crate) handle_event: EventHook<N>,
    pub(crate) events: Vec<(Timestamp, N::Event)>,
}

impl<N: Node<Event: Send> + Send + 'static> Application for Custom<N> {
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
