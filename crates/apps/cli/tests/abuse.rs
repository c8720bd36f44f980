//! Ordinary viewers beside clients that misbehave, on real processes.
//!
//! The misbehaving clients connect only to the test's own cluster, from loopback addresses.

mod abusive_clients;
mod support;

use std::{
    fs,
    thread::sleep,
    time::{Duration, Instant},
};

use abusive_clients::{Abuse, Behavior, ChannelAbuse, ChannelBehavior, Target};
use blindcast_protocol::{Priority, storage::REPLICA_COUNT};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use support::{ChildGuard, Cluster, Node, wait_until};

/// The promised bound on a seek, here for the whole command. It is not a performance target.
const SEEK_DEADLINE: Duration = Duration::from_secs(2);

/// Long enough that a relay flood is not served from one cached block.
const FLOODED_FILE_LENGTH: usize = 32 << 20;

/// Their channels exceed the number that a tab accepts.
const FLOODING_VIEWER_COUNT: usize = 32;

/// Time from the first channel of those viewers until all have tried to open theirs.
const CHANNEL_WARM_UP_DURATION: Duration = Duration::from_millis(500);

/// A typical volunteer's uplink. Without a limit, no queue forms on loopback.
const TAB_UPLINK_OPTION: &str = "--upload-mbit-s=30";

/// A flooded tab that allocates more aborts, as a browser would end it.
const TAB_MEMORY_BYTES: u64 = 1 << 30;

struct Fixture {
    target: Target,
    film_link: String,
    cluster: Cluster,
}

/// What ordinary viewers experienced during one behavior.
struct Outcome {
    /// Ascending. A failed seek counts as `Duration::MAX`.
    seek_durations: Vec<Duration>,
    refusal_count: u64,
}

impl Fixture {
    fn start(router_count: usize) -> Self {
        Self::start_with_tabs(router_count, 6)
    }

    fn start_with_tabs(router_count: usize, tab_count: usize) -> Self {
        let cluster = Cluster::start(router_count, tab_count);
        let (_, film) = cluster.upload_film();
        let path = cluster.get_path("master.bin");
        fs::write(&path, vec![7; FLOODED_FILE_LENGTH]).unwrap();
        let file = cluster.upload_file(&path, &["--raw"]);
        let urls = cluster.routers.iter().map(|router| router.url.clone().unwrap());
        let target = Target::locate(urls.collect(), &file.link);
        Self { target, film_link: film.link, cluster }
    }

    /// Starts three tabs, so that each holds both the film and the flooded file, and limits their
    /// uplinks. The tabs stop when the second value is dropped.
    fn start_with_paced_holders() -> (Self, Vec<ChildGuard>) {
        let fixture = Self::start_with_tabs(1, REPLICA_COUNT);
        let wait_for_tabs = |expected: usize| {
            wait_until(&format!("{expected} tabs count"), || {
                fixture.cluster.run_command(&["status"])["tab_count"] == expected
            });
        };
        fixture.cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
        wait_for_tabs(0);
        let restart_tab = |tab: &Node| {
            ChildGuard(tab.create_restart_command().arg(TAB_UPLINK_OPTION).spawn().unwrap())
        };
        let tabs = Vec::from_iter(fixture.cluster.tabs.iter().map(restart_tab));
        wait_for_tabs(REPLICA_COUNT);
        // Until it has executed the tab's program, the process is `blindcast`, which reserves 1 GiB.
        for tab in &tabs {
            let limit = Rlimit { current: Some(TAB_MEMORY_BYTES), maximum: Some(TAB_MEMORY_BYTES) };
            prlimit(Some(Pid::from_child(&tab.0)), Resource::Data, limit).unwrap();
        }
        (fixture, tabs)
    }

    /// Seeks to each of `times_s` in turn with new commands, alternately over data channels and
    /// through the relay. Returns the durations in ascending order, `Duration::MAX` for a failure.
    fn measure_seeks(&self, times_s: &[u32], duration: Duration) -> Vec<Duration> {
        let (end, mut seek_durations) = (Instant::now() + duration, Vec::new());
        while Instant::now() < end || seek_durations.len() < times_s.len().max(4) {
            let time = format!("--time={}", times_s[seek_durations.len() % times_s.len()]);
            let arguments = ["seek", &self.film_link, &time, "--output=clip.mp4"];
            let mut command = self.cluster.create_command(&arguments);
            command.args((seek_durations.len() % 2 == 1).then_some("--relay-only"));
            let started = Instant::now();
            let is_success = command.output().unwrap().status.success();
            seek_durations.push(if is_success { started.elapsed() } else { Duration::MAX });
        }
        seek_durations.sort();
        seek_durations
    }

    fn seek_during(&self, behavior: Behavior, session_count: usize, duration: Duration) -> Outcome {
        let abuse = Abuse::start(&self.target, behavior, session_count);
        wait_until("the misbehaving clients are active", || abuse.is_active());
        let seek_durations = self.measure_seeks(&[3], duration);
        Outcome { seek_durations, refusal_count: abuse.get_refusal_count() }
    }

    /// Seeks once to each of eight segments, because a router's cache would answer a repeated seek.
    fn seek_during_channel_abuse(&self, behavior: ChannelBehavior) -> Vec<Duration> {
        let abuse = ChannelAbuse::start(&self.target, behavior, FLOODING_VIEWER_COUNT);
        let has_reads =
            !matches!(behavior, ChannelBehavior::IdleChannels | ChannelBehavior::HandshakeFlood);
        wait_until("the misbehaving viewers are active", || {
            abuse.count_opened_channels() > 0 && (!has_reads || abuse.count_received_blocks() > 0)
        });
        sleep(CHANNEL_WARM_UP_DURATION);
        self.measure_seeks(&[21, 15, 9, 3, 19, 13, 7, 1], Duration::ZERO)
    }

    /// Returns `None` if a router does not answer.
    fn count_tab_departures(&self) -> Option<u64> {
        let output = self.cluster.create_command(&["routers", "list"]).output().unwrap();
        let reply: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
        let routers = reply["routers"].as_array()?.iter();
        routers
            .map(|router| router["status"]["statistics"]["repair"]["departure_count"].as_u64())
            .sum()
    }
}

/// Returns the highest peak among the processes that still run.
fn read_peak_rss_mib(pids: impl Iterator<Item = i32>) -> u64 {
    let read_kib = |pid| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        value.trim_end_matches("kB").trim().parse::<u64>().ok()
    };
    pids.filter_map(read_kib).max().unwrap_or(0) >> 10
}

/// Returns the count, the median, the maximum and the number of late or failed seeks.
fn format_seeks(seek_durations: &[Duration]) -> String {
    let count = seek_durations.len();
    let late_count = seek_durations.iter().filter(|duration| **duration >= SEEK_DEADLINE).count();
    let [median, maximum] = [count / 2, count - 1].map(|index| match seek_durations[index] {
        Duration::MAX => "failed".to_owned(),
        duration => format!("{} ms", duration.as_millis()),
    });
    format!("{count}, {median}, {maximum}, {late_count}")
}

fn count_exits(processes: &mut [ChildGuard]) -> usize {
    processes.iter_mut().filter_map(|process| process.0.try_wait().unwrap()).count()
}

#[test]
fn seeks_meet_their_deadline_beside_misbehaving_clients() {
    let fixture = Fixture::start(1);
    for behavior in Behavior::ALL {
        let outcome = fixture.seek_during(behavior, 32, Duration::from_secs(1));
        let slowest = *outcome.seek_durations.last().unwrap();
        assert!(slowest < SEEK_DEADLINE, "{behavior:?}: a seek took {slowest:?}");
    }
    assert_eq!(fixture.count_tab_departures(), Some(0));
}

#[test]
fn seeks_meet_their_deadline_beside_viewers_that_flood_the_holders() {
    for behavior in [ChannelBehavior::ContinuousReads(Priority::Fill), ChannelBehavior::ReadFlood] {
        // Each behavior gets a router with an empty cache.
        let (fixture, mut tabs) = Fixture::start_with_paced_holders();
        let slowest = fixture.seek_during_channel_abuse(behavior).pop().unwrap();
        assert!(slowest < SEEK_DEADLINE, "{behavior:?}: a seek took {slowest:?}");
        assert_eq!(count_exits(&mut tabs), 0, "{behavior:?} ended a tab");
    }
}

#[test]
fn router_refuses_clients_that_exceed_a_limit() {
    let fixture = Fixture::start(1);
    for behavior in [
        Behavior::OversizedMessages,
        Behavior::HttpFlood,
        Behavior::ConnectionFlood,
        Behavior::LocateFlood,
        Behavior::RelayFlood,
    ] {
        let abuse = Abuse::start(&fixture.target, behavior, 4);
        wait_until(&format!("{behavior:?} is refused"), || abuse.get_refusal_count() > 0);
    }
}

/// `ABUSE_SESSION_COUNT` sets the number of misbehaving sessions per router.
#[test]
#[ignore = "a benchmark of several minutes; see docs/contributor/testing.md"]
fn measure_seeks_beside_misbehaving_clients() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let session_count =
        std::env::var("ABUSE_SESSION_COUNT").map_or(500, |count| count.parse().unwrap());
    println!("behavior, seeks, p50, max, over 2 s or failed, refusals, tab departures, peak RSS");
    for behavior in Behavior::ALL {
        let fixture = Fixture::start(2);
        let Outcome { seek_durations, refusal_count } =
            fixture.seek_during(behavior, session_count, Duration::from_secs(10));
        println!(
            "{behavior:?}, {}, {refusal_count}, {:?}, {} MiB",
            format_seeks(&seek_durations),
            fixture.count_tab_departures(),
            read_peak_rss_mib(fixture.cluster.routers.iter().map(|router| router.pid)),
        );
    }
}

#[test]
#[ignore = "a benchmark of a minute; see docs/contributor/testing.md"]
fn measure_seeks_beside_viewers_that_flood_the_holders() {
    println!("behavior, seeks, p50, max, over 2 s or failed, tab exits, tabs' peak RSS");
    for behavior in ChannelBehavior::ALL {
        let (fixture, mut tabs) = Fixture::start_with_paced_holders();
        let seek_durations = fixture.seek_during_channel_abuse(behavior);
        let peak_rss_mib = read_peak_rss_mib(tabs.iter().map(|tab| tab.0.id() as i32));
        let (seeks, exit_count) = (format_seeks(&seek_durations), count_exits(&mut tabs));
        println!("{behavior:?}, {seeks}, {exit_count}, {peak_rss_mib} MiB");
    }
}
