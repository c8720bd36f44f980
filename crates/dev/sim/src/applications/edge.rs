//! An edge, which keeps nothing across a restart.

use blindcast_protocol::{Output, Timestamp, range::ServerLoad};
use blindcast_testkit::EventKind;
use blindcast_transfer::{Edge, EdgeConfig, EdgeEvent};

use crate::{
    core_thread::CoreThread,
    host::{Application, Environment},
    signal::Control,
    workers::{EDGE_WORKER_COUNT, Workers},
};

pub(crate) struct EdgeApplication {
    config: EdgeConfig,
    cpu_factor: f64,
    /// Of the current process, unless CPU time is free.
    core_thread: Option<CoreThread>,
    last_sample: ServerLoad,
    pub(crate) events: Vec<EdgeEvent>,
}

impl EdgeApplication {
    pub(crate) fn new(config: EdgeConfig, cpu_factor: f64) -> Self {
        let (last_sample, events) = Default::default();
        Self { config, cpu_factor, core_thread: None, last_sample, events }
    }
}

impl Application for EdgeApplication {
    type Node = Edge;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Edge {
        environment.set_workers(Workers::new(self.cpu_factor, EDGE_WORKER_COUNT));
        self.core_thread = (self.cpu_factor > 0.0).then(|| CoreThread::new(self.cpu_factor));
        self.last_sample = ServerLoad::default();
        self.config.seed = self.config.seed.wrapping_add(1);
        Edge::new(self.config.clone(), environment.context.now)
    }

    fn get_core_thread(&mut self) -> Option<&mut CoreThread> {
        self.core_thread.as_mut()
    }

    fn observe_output(&mut self, now: Timestamp, output: &Output) {
        if let Some(thread) = &mut self.core_thread {
            thread.handle_output(now, output);
        }
    }

    fn handle_event(&mut self, _: &mut Edge, _: &mut Environment<'_, '_>, event: EdgeEvent) {
        self.events.push(event);
    }

    fn handle_control(
        &mut self,
        edge: &mut Edge,
        environment: &mut Environment<'_, '_>,
        control: Control,
    ) {
        if matches!(control, Control::Sample | Control::Stop { .. }) {
            let load = edge.get_load(environment.context.now);
            let earlier = std::mem::replace(&mut self.last_sample, load);
            environment.context.record(EventKind::for_edge_traffic(earlier, load));
        }
    }
}
