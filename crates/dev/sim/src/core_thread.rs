//! A router's core thread as one server, behind which its inputs wait.
//!
//! Inputs are served in the native driver's order: those of trusted connections first, and then
//! the others in turns, and locate requests by `RequestQueue`. Timeouts do not wait. Work takes effect
//! when it starts, and then keeps the thread busy for its cost.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Debug,
    io::{Cursor, Write},
    net::IpAddr,
    sync::LazyLock,
    time::Duration,
};

use blindcast_protocol::{ConnectionId, Input, Output, Timestamp, session::get_client_network};
use blindcast_testkit::router_costs::{CostTable, Work};
use blindcast_transport::{FairQueue, MAX_INPUTS_PER_TURN, RequestQueue};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    signal::{Context, Signal, Timer},
    workers::RANGE_COSTS,
};

pub(crate) static COSTS: LazyLock<CostTable> = LazyLock::new(|| {
    CostTable::parse(include_str!("../router-costs.toml")).expect("router-costs.toml is valid")
});

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// An accepted connection that the router does not trust. It waits for a turn while it has inputs.
struct Client {
    network: IpAddr,
    inputs: VecDeque<Input>,
}

#[derive(Default)]
pub(crate) struct CoreThread {
    cpu_factor: f64,
    /// The rest of the current turn, and the inputs of trusted connections.
    ready_inputs: VecDeque<Input>,
    clients: FxHashMap<ConnectionId, Client>,
    range_connections: FxHashSet<ConnectionId>,
    fair_queue: FairQueue,
    requests: RequestQueue,
    /// The latest `Multiplexer::get_reply_time`.
    pub(crate) reply_at: Timestamp,
    /// In nanoseconds, because many costs are near the resolution of a `Timestamp`.
    busy_until_ns: u64,
    last_timeout: Option<Timestamp>,
    pub(crate) timer: Timer,
    /// The second in which the latest work started, and the cost of all work that started in it.
    current_second: u64,
    current_busy_ns: u64,
    /// Only for the debug log: the count and the microseconds of each activity in `current_second`.
    current_activities: BTreeMap<String, (u32, f64)>,
    max_busy_ns: u64,
    unreported_busy_ns: u64,
}

impl CoreThread {
    /// Multiplies every cost by `cpu_factor`.
    pub(crate) fn new(cpu_factor: f64) -> Self {
        Self { cpu_factor, ..Self::default() }
    }

    pub(crate) fn push_input(&mut self, now: Timestamp, input: Input) {
        let connection = input.get_connection();
        if let Input::RangeAccepted { .. } = input {
            self.range_connections.insert(connection);
        }
        if let Input::Accepted { remote_ip, .. } | Input::RangeAccepted { remote_ip, .. } = input {
            let client = Client { network: get_client_network(remote_ip), inputs: VecDeque::new() };
            self.clients.insert(connection, client);
        }
        let Some(client) = self.clients.get_mut(&connection) else {
            return self.ready_inputs.push_back(input);
        };
        if client.inputs.is_empty() {
            self.fair_queue.push(client.network, connection, now);
        }
        client.inputs.push_back(input);
    }

    /// Returns the next input with its delay and charges for it, unless the thread is busy at `now`.
    pub(crate) fn pop_input(&mut self, now: Timestamp) -> Option<(Input, Duration)> {
        while self.get_idle_time() <= now {
            let next = if let Some(input) = self.ready_inputs.pop_front() {
                let is_range_input = self.range_connections.contains(&input.get_connection());
                if let Input::Closed { connection, .. } = input {
                    self.clients.remove(&connection);
                    self.range_connections.remove(&connection);
                }
                if is_range_input {
                    let name = || format!("range {}", describe_input(&input));
                    self.charge_cpu_time(now, RANGE_COSTS.node_input_us, name);
                    return Some((input, self.fair_queue.get_last_wait()));
                }
                let name = || format!("receive {}", describe_input(&input));
                self.charge_work(now, Work::for_reception(&input), name);
                let delay = self.fair_queue.get_last_wait();
                self.requests.admit_input(now, delay, input).map(|input| (input, delay))
            } else if let Some(request) =
                self.requests.pop_input(now, self.reply_at, &self.fair_queue)
            {
                Some(request)
            } else if self.take_turn(now)
                || self.requests.poll_timeout(self.reply_at).is_some_and(|time| time <= now)
            {
                None
            } else {
                break;
            };
            if let Some((input, delay)) = next {
                let work = Work::for_input(&input);
                self.charge_work(now, work, || format!("handle {:?}", work.kind));
                return Some((input, delay));
            }
        }
        None
    }

    /// Returns false if no connection is waiting.
    fn take_turn(&mut self, now: Timestamp) -> bool {
        let Some(connection) = self.fair_queue.pop(now) else { return false };
        if let Some(Client { network, inputs }) = self.clients.get_mut(&connection) {
            self.ready_inputs.extend(inputs.drain(..inputs.len().min(MAX_INPUTS_PER_TURN)));
            if !inputs.is_empty() {
                self.fair_queue.push(*network, connection, now);
            }
        }
        true
    }

    pub(crate) fn trust_connection(&mut self, connection: ConnectionId) {
        if let Some(client) = self.clients.remove(&connection) {
            self.ready_inputs.extend(client.inputs);
        }
    }

    /// Charges for `output`, and drops the waiting inputs of a connection that it closes.
    pub(crate) fn handle_output(&mut self, now: Timestamp, output: &Output) {
        if let Output::Send { connection, message, .. } = output {
            if self.range_connections.contains(connection) {
                self.charge_cpu_time(now, RANGE_COSTS.node_message_us, || "range send".to_owned());
            } else if let Some(work) = Work::for_output(output) {
                self.charge_work(now, work, || format!("send {}", describe_variant(message)));
            }
        } else if let Output::Close { connection } = output {
            self.clients.remove(connection);
            self.requests.remove_connection(*connection);
            self.ready_inputs.retain(|input| input.get_connection() != *connection);
        }
    }

    pub(crate) fn charge_timeout(&mut self, now: Timestamp) {
        let previous = self.last_timeout.replace(now).unwrap_or(now);
        self.charge_work(now, Work::for_timeout(now - previous), || "timeout".to_owned());
    }

    /// A process that was paused does not catch up on its periodic tasks.
    pub(crate) fn handle_pause(&mut self) {
        self.last_timeout = None;
    }

    /// See `Node::handle_overload`.
    pub(crate) fn is_overloaded(&self, now: Timestamp) -> bool {
        self.fair_queue.is_overloaded(now)
    }

    /// Schedules a `Signal::CoreThreadTimer` for the next waiting input.
    pub(crate) fn arm_timer(&mut self, context: &mut Context<'_>) {
        let has_input = !self.ready_inputs.is_empty() || !self.fair_queue.is_empty();
        let ready_at =
            has_input.then(Timestamp::default).or(self.requests.poll_timeout(self.reply_at));
        if let Some(time) = ready_at {
            self.timer.arm(context, time.max(self.get_idle_time()), || Signal::CoreThreadTimer);
        }
    }

    /// Returns the highest use over one second since the previous call.
    pub(crate) fn take_max_busy_ratio(&mut self) -> f64 {
        (std::mem::take(&mut self.max_busy_ns) as f64 / NANOSECONDS_PER_SECOND as f64).min(1.0)
    }

    /// Returns the cost of all work since the previous call.
    pub(crate) fn take_busy_duration(&mut self) -> Duration {
        Duration::from_nanos(std::mem::take(&mut self.unreported_busy_ns))
    }

    fn get_idle_time(&self) -> Timestamp {
        Timestamp(self.busy_until_ns / 1000)
    }

    fn charge_work(&mut self, now: Timestamp, work: Work, get_name: impl FnOnce() -> String) {
        self.charge_cpu_time(now, COSTS.get_cpu_us(work), get_name);
    }

    fn charge_cpu_time(&mut self, now: Timestamp, cpu_us: f64, get_name: impl FnOnce() -> String) {
        let cost_ns = (self.cpu_factor * cpu_us * 1e3) as u64;
        let start_ns = self.busy_until_ns.max(now.0 * 1000);
        self.busy_until_ns = start_ns + cost_ns;
        let second = start_ns / NANOSECONDS_PER_SECOND;
        if std::mem::replace(&mut self.current_second, second) != second {
            let activities = std::mem::take(&mut self.current_activities);
            let busy_ms = self.current_busy_ns / 1_000_000;
            tracing::debug!(second, busy_ms, "{activities:.0?}");
            self.current_busy_ns = 0;
        }
        if tracing::enabled!(tracing::Level::DEBUG) {
            let (count, total_us) = self.current_activities.entry(get_name()).or_default();
            (*count, *total_us) = (*count + 1, *total_us + cost_ns as f64 / 1e3);
        }
        self.current_busy_ns += cost_ns;
        self.unreported_busy_ns += cost_ns;
        self.max_busy_ns = self.max_busy_ns.max(self.current_busy_ns);
    }
}

fn describe_input(input: &Input) -> String {
    match input {
        Input::Received { message, .. } => describe_variant(message),
        input => describe_variant(input),
    }
}

/// Returns the names of the nested variants at the start of `value`, such as `Session(Ping`.
fn describe_variant(value: &dyn Debug) -> String {
    let mut cursor = Cursor::new([0; 48]);
    write!(cursor, "{value:?}").ok();
    let text = String::from_utf8_lossy(&cursor.get_ref()[..cursor.position() as usize]);
    let names = text.split(' ').next().unwrap_or_default().split('(');
    Vec::from_iter(names.take(2)).join("(").replace(')', "")
}

#[cfg(test)]
mod tests {
    use blindcast_protocol::locate::LocateMessage;

    use super::*;
    use crate::START_TIME;

    fn create_request(connection: u64) -> Input {
        let message = LocateMessage::FindProbeTargets.into();
        Input::Received { connection: ConnectionId(connection), message }
    }

    /// Returns a thread at which connections 1 to `count` each have one request after their acceptance.
    fn create_busy_thread(cpu_factor: f64, count: u32) -> CoreThread {
        let mut thread = CoreThread::new(cpu_factor);
        for index in 1..=count {
            let (connection, remote_ip) = (ConnectionId(index.into()), index.to_be_bytes().into());
            thread.push_input(
                START_TIME,
                Input::Accepted { connection, remote_ip, early_open: None },
            );
            thread.push_input(START_TIME, create_request(connection.0));
        }
        thread
    }

    /// Returns the connection of the next input, which it serves as early as possible.
    fn serve_input(thread: &mut CoreThread) -> Option<u64> {
        let now = thread.get_idle_time().max(START_TIME);
        thread.pop_input(now).map(|(input, _)| input.get_connection().0)
    }

    #[test]
    fn inputs_wait_for_the_scaled_cost_of_earlier_ones() {
        let measure_duration_s = |cpu_factor| {
            let mut thread = create_busy_thread(cpu_factor, 100);
            assert!(thread.pop_input(START_TIME).is_some());
            assert!(thread.pop_input(START_TIME).is_none());
            assert_eq!(std::iter::from_fn(|| serve_input(&mut thread)).count(), 199);
            let duration_s = (thread.get_idle_time() - START_TIME).as_secs_f64();
            assert!((thread.take_max_busy_ratio() - duration_s).abs() < 2e-6);
            duration_s
        };
        assert!((measure_duration_s(3.0) / measure_duration_s(1.0) - 3.0).abs() < 0.01);
    }

    #[test]
    fn trusted_connection_goes_first_and_closed_one_is_not_served() {
        let mut thread = create_busy_thread(1.0, 3);
        thread.trust_connection(ConnectionId(3));
        thread.push_input(START_TIME, create_request(3));
        let actual = [(); 4].map(|()| serve_input(&mut thread));
        assert_eq!(actual, [3, 3, 3, 1].map(Some));
        for connection in [1, 2].map(ConnectionId) {
            thread.handle_output(START_TIME, &Output::Close { connection });
        }
        assert_eq!(serve_input(&mut thread), None);
    }

    #[test]
    fn is_overloaded_only_during_a_lasting_backlog() {
        let mut thread = create_busy_thread(100.0, 10_000);
        serve_input(&mut thread);
        assert!(!thread.is_overloaded(thread.get_idle_time()));
        assert_eq!(std::iter::from_fn(|| serve_input(&mut thread)).take(19_000).count(), 19_000);
        assert!(thread.is_overloaded(thread.get_idle_time()));
        assert!(thread.take_max_busy_ratio() > 0.99);
        while serve_input(&mut thread).is_some() {}
        assert!(!thread.is_overloaded(thread.get_idle_time()));
    }
}
