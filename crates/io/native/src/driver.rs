//! The event loop of one node.

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use blindcast_protocol::{Node, Timestamp};
use tokio::{
    sync::{mpsc, watch},
    task::{coop::unconstrained, yield_now},
    time::{Instant, Sleep},
};

use crate::{
    clock::{find_earliest, get_time, get_wall_time},
    config::{Activity, ActivityObserver, DriverConfig},
    handle::{Handle, Shared},
    network::Network,
};

/// How long a shutdown waits for the closing handshakes.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the timer, because a node may name a time that an `Instant` cannot represent.
const MAX_SLEEP: Duration = Duration::from_secs(3600);

/// Runs `node` on a new task and returns its events as a stream.
pub fn spawn<N>(
    node: N,
    config: DriverConfig,
) -> io::Result<(Handle<N>, mpsc::UnboundedReceiver<N::Event>)>
where
    N: Node<Event: Send> + Send + 'static,
{
    let (driver, handle) = Driver::new(node, config)?;
    let (sender, receiver) = mpsc::unbounded_channel();
    // A caller that needs no events drops the receiver.
    tokio::spawn(driver.run(move |_, _, event| drop(sender.send(event))));
    Ok((handle, receiver))
}

/// Performs the network I/O and the timeouts of a node.
pub struct Driver<N> {
    shared: Arc<Shared<N>>,
    observer: Option<ActivityObserver>,
    network: Box<Network>,
    /// The deadline of the tokio timer, if it is pending.
    sleep_deadline: Option<Timestamp>,
    shutdown_deadline: Option<Timestamp>,
    batching_delay: Duration,
    /// When the driver last began to wait for a wake-up.
    idle_since: Timestamp,
    _lifetime: watch::Sender<()>,
}

enum Step {
    /// More work is ready at once.
    Busy,
    Finished,
}

impl<N: Node> Driver<N> {
    /// Fails if `config.trusted_certificates_pem` is invalid.
    pub fn new(node: N, config: DriverConfig) -> io::Result<(Self, Handle<N>)> {
        let batching_delay = config.batching_delay;
        let (observer, network) = (config.observer.clone(), Box::new(Network::new(config)?));
        let shared = Arc::new(Shared::new(node, network.ranges.inbox.clone()));
        let (sender, receiver) = watch::channel(());
        let driver = Self {
            shared: shared.clone(),
            observer,
            network,
            sleep_deadline: None,
            shutdown_deadline: None,
            batching_delay,
            idle_since: Timestamp::default(),
            _lifetime: sender,
        };
        Ok((driver, Handle::new(shared, receiver)))
    }

    /// Runs until shutdown. `handle_event` must not block or use [`Handle::call`].
    pub async fn run(mut self, mut handle_event: impl FnMut(&mut N, Timestamp, N::Event)) {
        let mut sleep = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            // A step bounds its own work. Tokio's budget would make ready sockets look full.
            let step = poll_fn(|task| self.poll_step(task, sleep.as_mut(), &mut handle_event));
            match unconstrained(step).await {
                Step::Busy => yield_now().await,
                Step::Finished => return,
            }
        }
    }

    fn poll_step(
        &mut self,
        task: &mut Context<'_>,
        sleep: Pin<&mut Sleep>,
        handle_event: &mut impl FnMut(&mut N, Timestamp, N::Event),
    ) -> Poll<Step> {
        self.shared.waker.register(task.waker());
        self.network.context.now = get_time();
        let is_stopping = self.exchange_control();
        let mut is_busy = self.network.receive(task);
        let deadline = match self.shutdown_deadline {
            None => self.run_node(handle_event),
            deadline => {
                // The closing handshakes are read in turns too.
                self.network.take_turns_without_node();
                deadline
            }
        };
        if is_stopping {
            self.network.close_all_connections();
            let now = self.network.context.now;
            self.shutdown_deadline.get_or_insert(now + SHUTDOWN_TIMEOUT);
        }
        self.report_activity(Activity::Transmit);
        is_busy |= self.network.transmit(task);
        self.report_activity(Activity::Receive);
        let mut control = self.shared.lock_control();
        (control.traffic, control.stun_delay) =
            (self.network.context.multiplexer.get_traffic(), self.network.stun_delay);
        drop(control);
        if self.shutdown_deadline.is_some_and(|deadline| {
            deadline <= self.network.context.now || self.network.is_finished()
        }) {
            return Poll::Ready(Step::Finished);
        }
        let deadlines = [deadline, self.shutdown_deadline, self.network.get_deadline()];
        if is_busy || self.poll_deadline(task, sleep, find_earliest(deadlines)).is_ready() {
            return Poll::Ready(Step::Busy);
        }
        self.wait_for_batch();
        Poll::Pending
    }

    /// See [`DriverConfig::batching_delay`].
    fn wait_for_batch(&mut self) {
        if self.network.context.now - self.idle_since < self.batching_delay {
            std::thread::sleep(self.batching_delay);
        }
        self.idle_since = get_time();
    }

    fn report_activity(&self, activity: Activity<'_>) {
        if let Some(observe) = &self.observer {
            observe(activity);
        }
    }

    /// Applies the requests of handles and returns whether one of them asked for a shutdown.
    fn exchange_control(&mut self) -> bool {
        let mut control = self.shared.lock_control();
        let Network { context, websockets, known_connections, .. } = &mut *self.network;
        if std::mem::replace(&mut context.outage, control.outage) != control.outage {
            websockets.wake_all();
        }
        for socket in control.accepted_sockets.drain(..) {
            known_connections.insert(websockets.accept(context, socket));
        }
        control.is_stopping
    }

    /// Delivers the pending inputs and an expired timeout, and returns the node's next deadline.
    fn run_node(
        &mut self,
        handle_event: &mut impl FnMut(&mut N, Timestamp, N::Event),
    ) -> Option<Timestamp> {
        let mut node = self.shared.lock_node();
        // Read under the lock, so that the node never sees an earlier time than a handle gave it.
        let now = get_time();
        self.network.context.now = now;
        node.set_wall_time(get_wall_time());
        node.set_sent_bytes(self.network.context.multiplexer.get_sent_wire_bytes());
        node.set_sent_control_bytes(self.network.context.multiplexer.get_sent_control_bytes());
        let mut has_handled_timeout = false;
        let mut last_turn = None;
        loop {
            while let Some(output) = node.poll_output() {
                self.report_activity(Activity::Output(&output));
                self.network.apply_output(output);
            }
            if let Some(event) = node.poll_event() {
                handle_event(&mut node, now, event);
            } else if let Some((input, delay)) =
                self.network.pop_input().or_else(|| self.network.pop_request())
            {
                node.set_input_delay(delay);
                self.report_activity(Activity::Input(&input));
                node.handle_input(now, input);
            } else if let Some(connection) = last_turn.take() {
                self.report_activity(Activity::Receive);
                let Network { websockets, context, .. } = &mut *self.network;
                websockets.finish_turn(context, connection, node.is_connection_trusted(connection));
            } else if let Some(connection) = self.network.take_turn() {
                last_turn = Some(connection);
            } else {
                let deadline = node.poll_timeout();
                if has_handled_timeout || deadline.is_none_or(|deadline| deadline > now) {
                    return deadline;
                }
                has_handled_timeout = true;
                self.report_activity(Activity::Timeout);
                if self.network.websockets.is_overloaded() {
                    node.handle_overload(now);
                }
                node.handle_timeout(now);
            }
        }
    }

    fn poll_deadline(
        &mut self,
        task: &mut Context<'_>,
        mut sleep: Pin<&mut Sleep>,
        deadline: Option<Timestamp>,
    ) -> Poll<()> {
        let Some(deadline) = deadline else { return Poll::Pending };
        if self.sleep_deadline != Some(deadline) || sleep.is_elapsed() {
            let delay = deadline - get_time();
            if delay.is_zero() {
                return Poll::Ready(());
            }
            sleep.as_mut().reset(Instant::now() + delay.min(MAX_SLEEP));
            self.sleep_deadline = Some(deadline);
        }
        sleep.poll(task)
    }
}
