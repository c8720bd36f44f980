//! A machine that runs one node, and that can be stopped, paused or cut off.

use std::{
    fmt::Debug,
    io::{Cursor, Write},
    sync::Arc,
};

use blindcast_protocol::{ConnectionId, Input, Node, Output, Timestamp, time::WallTime};
use blindcast_testkit::{
    network::Internet,
    scenario::{Direction, DutyCycle},
};

use crate::{
    core_thread::CoreThread,
    engine::{Actor, ActorId},
    network::{AccessLink, Interface, refuse_packet},
    signal::{Context, Control, Interceptor, Signal, Timer, consensus::ConsensusSignal},
    workers::Workers,
};

/// Timeouts at one instant after which a node is taken to be in a livelock.
const MAX_REPEATED_TIMEOUT_COUNT: u32 = 1000;

/// Bytes of a traced message. Payloads would make a trace gigabytes long.
const MAX_TRACE_LENGTH: usize = 700;

/// What a process has besides its node: its disk, and the handling of the node's events.
pub(crate) trait Application: Send + 'static {
    type Node: Node + Send;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Self::Node;

    /// Returns the thread behind which the node's inputs wait. Without one, CPU time is free.
    fn get_core_thread(&mut self) -> Option<&mut CoreThread> {
        None
    }

    fn observe_output(&mut self, _now: Timestamp, _output: &Output) {}

    fn handle_event(
        &mut self,
        node: &mut Self::Node,
        environment: &mut Environment<'_, '_>,
        event: <Self::Node as Node>::Event,
    );

    /// Called before a running host obeys `control`.
    fn handle_control(
        &mut self,
        _node: &mut Self::Node,
        _environment: &mut Environment<'_, '_>,
        _control: Control,
    ) {
    }

    fn handle_timer(&mut self, _node: &mut Self::Node, _environment: &mut Environment<'_, '_>) {}

    fn handle_consensus(
        &mut self,
        _node: &mut Self::Node,
        _environment: &mut Environment<'_, '_>,
        _signal: ConsensusSignal,
    ) {
    }

    fn erase_disk(&mut self, _context: &mut Context<'_>) {}

    fn damage_disk(&mut self, _context: &mut Context<'_>) {}

    fn set_reads_failing(&mut self, _context: &mut Context<'_>, _is_failing: bool) {}

    /// Returns true once the process has done its work and should exit.
    fn is_finished(&self, _node: &Self::Node) -> bool {
        false
    }
}

/// An application's access to its host.
pub(crate) struct Environment<'a, 'b> {
    pub(crate) context: &'a mut Context<'b>,
    interface: &'a mut Interface,
}

impl Environment<'_, '_> {
    /// Sends `signal` over the host's network, so that a partition holds it back.
    pub(crate) fn transmit(&mut self, to: ActorId, time: Timestamp, signal: Signal) {
        self.interface.egress.transmit(self.context, to, time, signal);
    }

    /// Without this call, the CPU time of the process's accepted connections is free.
    pub(crate) fn set_workers(&mut self, workers: Workers) {
        self.interface.workers = workers;
    }

    pub(crate) fn get_access_link(&self) -> AccessLink {
        self.interface.get_access_link()
    }

    /// Returns the bytes of all IP packets that the process has sent.
    pub(crate) fn get_sent_bytes(&self) -> u64 {
        self.interface.get_sent_bytes()
    }
}

struct Process<N> {
    node: N,
    interface: Interface,
    timer: Timer,
    /// The time of the last timeout, and how many there were at that time.
    last_timeout: (Timestamp, u32),
    is_paused: bool,
    duty_cycle: Option<DutyCycle>,
    /// The process waits for `Control::StartRunPhase`.
    is_descheduled: bool,
    is_inbound_blocked: bool,
    /// Signals that wait for the end of a pause or a partition.
    held_signals: Vec<Signal>,
}

pub(crate) struct Host<A: Application> {
    pub(crate) application: A,
    send_interceptor: Option<Interceptor>,
    receive_interceptor: Option<Interceptor>,
    unreachable_hosts: Vec<ActorId>,
    internet: Arc<Internet>,
    access_link: AccessLink,
    seed: u64,
    incarnation: u32,
    wall_clock_offset_s: i32,
    process: Option<Box<Process<A::Node>>>,
}

impl<A: Application> Host<A> {
    pub(crate) fn new(
        application: A,
        internet: Arc<Internet>,
        access_link: AccessLink,
        seed: u64,
    ) -> Self {
        Self {
            application,
            send_interceptor: None,
            receive_interceptor: None,
            unreachable_hosts: Vec::new(),
            internet,
            access_link,
            seed,
            incarnation: 0,
            wall_clock_offset_s: 0,
            process: None,
        }
    }

    /// Runs `action` and then drives the node. Returns `None` if the host is stopped.
    pub(crate) fn call<R>(
        &mut self,
        context: &mut Context<'_>,
        action: impl FnOnce(&mut A, &mut A::Node, &mut Environment<'_, '_>) -> R,
    ) -> Option<R> {
        let result = self.call_application(context, action);
        self.drive_node(context);
        result
    }

    fn call_application<R>(
        &mut self,
        context: &mut Context<'_>,
        action: impl FnOnce(&mut A, &mut A::Node, &mut Environment<'_, '_>) -> R,
    ) -> Option<R> {
        self.update_wall_time(context.now);
        let Process { node, interface, .. } = &mut **self.process.as_mut()?;
        let mut environment = Environment { context, interface };
        Some(action(&mut self.application, node, &mut environment))
    }

    fn update_wall_time(&mut self, now: Timestamp) {
        if let Some(process) = &mut self.process {
            let offset_us = i64::from(self.wall_clock_offset_s) * 1_000_000;
            process.node.set_wall_time(WallTime(now.0.saturating_add_signed(offset_us)));
        }
    }

    /// Drains the node's outputs and events, and arms its timers.
    fn drive_node(&mut self, context: &mut Context<'_>) {
        let Some(process) = self.process.as_mut().filter(|process| process.is_running()) else {
            return;
        };
        let Process { node, interface, timer, .. } = &mut **process;
        loop {
            while let Some(mut output) = node.poll_output() {
                self.application.observe_output(context.now, &output);
                if let (Some(intercept), Output::Send { message, .. }) =
                    (&mut self.send_interceptor, &mut output)
                    && !intercept(context.now, message)
                {
                    continue;
                }
                trace_activity(context, &output);
                interface.handle_output(context, output);
            }
            if let Some(event) = node.poll_event() {
                self.application.handle_event(node, &mut Environment { context, interface }, event);
                continue;
            }
            let input = interface.poll_input().or_else(|| {
                interface.flush(context);
                interface.poll_input()
            });
            let input = match (self.application.get_core_thread(), input) {
                (Some(thread), Some(input)) => {
                    thread.push_input(context.now, input);
                    continue;
                }
                (Some(thread), None) => {
                    thread.reply_at = interface.get_reply_time();
                    thread.pop_input(context.now).map(|(input, delay)| {
                        node.set_input_delay(delay);
                        input
                    })
                }
                (None, input) => input,
            };
            let Some(mut input) = input else { break };
            let mut accepted_connection = None;
            if let Input::Received { connection, message } = &mut input {
                accepted_connection = Some(*connection)
                    .filter(|connection| *connection > ConnectionId::FIRST_ACCEPTED);
                if self
                    .receive_interceptor
                    .as_mut()
                    .is_some_and(|intercept| !intercept(context.now, message))
                {
                    continue;
                }
            }
            trace_activity(context, &input);
            node.set_sent_bytes(interface.get_multiplexed_bytes());
            node.set_sent_control_bytes(interface.get_control_bytes());
            node.handle_input(context.now, input);
            if let Some(connection) =
                accepted_connection.filter(|connection| node.is_connection_trusted(*connection))
            {
                interface.trust_connection(connection);
                if let Some(thread) = self.application.get_core_thread() {
                    thread.trust_connection(connection);
                }
            }
        }
        if let Some(thread) = self.application.get_core_thread() {
            thread.arm_timer(context);
        }
        if let Some(time) = node.poll_timeout() {
            timer.arm(context, time, || Signal::NodeTimer);
        }
        if self.application.is_finished(node) {
            self.handle_control(context, Control::Stop { is_silent: false });
        }
    }

    fn handle_control(&mut self, context: &mut Context<'_>, control: Control) {
        trace_activity(context, &control);
        self.call_application(context, |application, node, environment| {
            application.handle_control(node, environment, control)
        });
        match (control, &mut self.process) {
            (Control::Start, None) => self.start(context),
            (Control::Stop { .. } | Control::Wipe, process) => {
                if let Some(process) = process.take() {
                    process.interface.stop(context, control == Control::Stop { is_silent: true });
                }
                if control == Control::Wipe {
                    self.application.erase_disk(context);
                }
            }
            (Control::DamageDisk, _) => self.application.damage_disk(context),
            (Control::SetReadsFailing(is_failing), _) => {
                self.application.set_reads_failing(context, is_failing)
            }
            (Control::SetWallClockOffset { seconds }, _) => self.wall_clock_offset_s = seconds,
            (Control::MoveToHousehold(index), Some(process)) => {
                process.interface.set_household(index)
            }
            (Control::Pause, Some(process)) => process.is_paused = true,
            (Control::Resume, Some(process)) if process.is_paused => {
                process.is_paused = false;
                self.release_held_signals(context);
            }
            (Control::SetDutyCycle(cycle), Some(process)) => process.duty_cycle = cycle,
            (Control::StartRunPhase, Some(process)) => {
                process.is_descheduled = false;
                self.release_held_signals(context);
            }
            (Control::Partition(direction), Some(process)) => {
                process.is_inbound_blocked |= direction != Direction::Outbound;
                if direction != Direction::Inbound {
                    process.interface.set_blocked(context, true);
                }
            }
            (Control::Heal, Some(process)) => {
                process.is_inbound_blocked = false;
                process.interface.set_blocked(context, false);
                self.release_held_signals(context);
            }
            _ => {}
        }
    }

    fn start(&mut self, context: &mut Context<'_>) {
        self.incarnation += 1;
        let mut interface =
            Interface::new(self.internet.clone(), self.access_link, self.incarnation, self.seed);
        let mut environment = Environment { context, interface: &mut interface };
        let node = self.application.start_node(&mut environment);
        self.process = Some(Box::new(Process {
            node,
            interface,
            timer: Timer::default(),
            last_timeout: Default::default(),
            is_paused: false,
            duty_cycle: None,
            is_descheduled: false,
            is_inbound_blocked: false,
            held_signals: Vec::new(),
        }));
        self.update_wall_time(context.now);
    }

    fn release_held_signals(&mut self, context: &mut Context<'_>) {
        let held_signals =
            self.process.as_mut().map(|process| std::mem::take(&mut process.held_signals));
        held_signals.into_iter().flatten().for_each(|signal| self.handle_signal(context, signal));
    }
}

impl<A: Application> Actor<Signal> for Host<A> {
    fn handle_signal(&mut self, context: &mut Context<'_>, signal: Signal) {
        let _span = tracing::info_span!("host", id = context.actor.0, us = context.now.0).entered();
        self.update_wall_time(context.now);
        match signal {
            Signal::Control(control) => {
                self.handle_control(context, control);
                self.drive_node(context);
            }
            Signal::InterceptSent(interceptor) => self.send_interceptor = Some(interceptor),
            Signal::InterceptReceived(interceptor) => self.receive_interceptor = Some(interceptor),
            Signal::SetUnreachable(hosts) => {
                self.unreachable_hosts = hosts;
                self.release_held_signals(context);
            }
            _ => self.pass_to_process(context, signal),
        }
    }
}

impl<A: Application> Host<A> {
    fn pass_to_process(&mut self, context: &mut Context<'_>, signal: Signal) {
        let Some(process) = &mut self.process else {
            if let Signal::Packet(packet) = signal {
                refuse_packet(context, &packet);
            }
            return;
        };
        let is_inbound = matches!(signal, Signal::Packet(_) | Signal::Consensus(_));
        let is_split_off = !self.unreachable_hosts.is_empty()
            && matches!(&signal, Signal::Packet(packet) if process.interface.is_from(packet, &self.unreachable_hosts));
        if let Some((true, end)) = process.duty_cycle.map(|cycle| cycle.get_phase(context.now))
            && !std::mem::replace(&mut process.is_descheduled, true)
        {
            context.schedule(end, Signal::Control(Control::StartRunPhase));
        }
        if !process.is_running() || is_split_off || (is_inbound && process.is_inbound_blocked) {
            return process.held_signals.push(signal);
        }
        let now = context.now;
        match signal {
            Signal::Packet(packet) => process.interface.handle_packet(context, packet),
            Signal::Deferred { incarnation, connection, action } => {
                process.interface.handle_deferred(context, incarnation, connection, action)
            }
            Signal::PacerTimer => {}
            Signal::CoreThreadTimer => {
                if self.application.get_core_thread().is_some_and(|thread| thread.timer.fire(now)) {
                    self.drive_node(context);
                }
                return;
            }
            Signal::NodeTimer => {
                if process.timer.fire(now) {
                    process.handle_timeout(now, self.application.get_core_thread());
                    self.drive_node(context);
                }
                return;
            }
            Signal::ApplicationTimer => {
                self.call(context, |application, node, environment| {
                    application.handle_timer(node, environment)
                });
                return;
            }
            Signal::Consensus(signal) => {
                self.call(context, |application, node, environment| {
                    application.handle_consensus(node, environment, *signal)
                });
                return;
            }
            Signal::Control(_)
            | Signal::SetUnreachable(_)
            | Signal::InterceptSent(_)
            | Signal::InterceptReceived(_) => {
                unreachable!("these signals are for the host")
            }
        }
        if !process.interface.has_input() {
            process.interface.flush(context);
        }
        if process.interface.has_input() {
            self.drive_node(context);
        }
    }
}

impl<N: Node> Process<N> {
    fn is_running(&self) -> bool {
        !self.is_paused && !self.is_descheduled
    }

    fn handle_timeout(&mut self, now: Timestamp, core_thread: Option<&mut CoreThread>) {
        if self.node.poll_timeout().is_none_or(|time| time > now) {
            return;
        }
        let (last_time, count) = self.last_timeout;
        self.last_timeout = (now, if last_time == now { count + 1 } else { 0 });
        let name = std::any::type_name::<N>();
        assert!(
            count < MAX_REPEATED_TIMEOUT_COUNT,
            "poll_timeout of {name} stays at or before {now:?}"
        );
        if let Some(thread) = core_thread {
            if thread.is_overloaded(now) {
                self.node.handle_overload(now);
            }
            thread.charge_timeout(now);
        }
        self.node.handle_timeout(now);
    }
}

fn trace_activity(context: &Context<'_>, activity: &dyn Debug) {
    let format_activity = || {
        let mut cursor = Cursor::new([0; MAX_TRACE_LENGTH]);
        write!(cursor, "{activity:?}").ok();
        String::from_utf8_lossy(&cursor.get_ref()[..cursor.position() as usize]).into_owned()
    };
    tracing::trace!("{} host {}: {}", context.now.0, context.actor.0, format_activity());
}
