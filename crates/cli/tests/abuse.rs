//! Ordinary viewers beside clients that misbehave, on real processes.
//!
//! The misbehaving clients connect only to the test's own cluster, from a second loopback address.

mod abusive_clients;
mod support;

use std::{
    fs,
    time::{Duration, Instant},
};

use abusive_clients::{Abuse, Behavior, Target};
use support::{Cluster, wait_until};

/// The promised bound on a seek, here for the whole command. It is not a performance target.
const SEEK_DEADLINE: Duration = Duration::from_secs(2);

/// Long enough that a relay flood is not served from one cached block.
const FLOODED_FILE_LENGTH: usize = 32 << 20;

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
        let cluster = Cluster::start(router_count, 6);
        let (_, film) = cluster.upload_film();
        let path = cluster.get_path("master.bin");
        fs::write(&path, vec![7; FLOODED_FILE_LENGTH]).unwrap();
        let file = cluster.upload_file(&path, &["--raw"]);
        let urls = cluster.routers.iter().map(|router| router.url.clone().unwrap());
        let target = Target::locate(urls.collect(), &file.link);
        Self { target, film_link: film.link, cluster }
    }

    /// Seeks with new commands, alternately over data channels and through the relay.
    fn seek_during(&self, behavior: Behavior, session_count: usize, duration: Duration) -> Outcome {
        let abuse = Abuse::start(&self.target, behavior, session_count);
        wait_until("the misbehaving clients are active", || abuse.is_active());
        let (end, mut seek_durations) = (Instant::now() + duration, Vec::new());
        while Instant::now() < end || seek_durations.len() < 4 {
            let arguments = ["seek", &self.film_link, "--time=3", "--output=clip.mp4"];
            let mut command = self.cluster.create_command(&arguments);
            command.args((seek_durations.len() % 2 == 1).then_some("--relay-only"));
            let started = Instant::now();
            let is_success = command.output().unwrap().status.success();
            seek_durations.push(if is_success { started.elapsed() } else { Duration::MAX });
        }
        seek_durations.sort();
        Outcome { seek_durations, refusal_count: abuse.get_refusal_count() }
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

    fn read_peak_rss_mib(&self) -> u64 {
        let read_kib = |pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
            let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
            value.trim_end_matches("kB").trim().parse::<u64>().ok()
        };
        self.cluster.routers.iter().filter_map(|router| read_kib(router.pid)).max().unwrap_or(0)
            >> 10
    }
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
#[ignore = "a benchmark of several minutes; docs/threat-model.md has its figures"]
fn measure_seeks_beside_misbehaving_clients() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let session_count =
        std::env::var("ABUSE_SESSION_COUNT").map_or(500, |count| count.parse().unwrap());
    println!("behavior, seeks, p50, max, over 2 s or failed, refusals, tab departures, peak RSS");
    for behavior in Behavior::ALL {
        let fixture = Fixture::start(2);
        let Outcome { seek_durations, refusal_count } =
            fixture.seek_during(behavior, session_count, Duration::from_secs(10));
        let count = seek_durations.len();
        println!(
            "{behavior:?}, {count}, {:.0?}, {:.0?}, {}, {refusal_count}, {:?}, {} MiB",
            seek_durations[count / 2],
            seek_durations[count - 1],
            seek_durations.iter().filter(|duration| **duration >= SEEK_DEADLINE).count(),
            fixture.count_tab_departures(),
            fixture.read_peak_rss_mib(),
        );
    }
}
