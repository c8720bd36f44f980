//! Seeded mutation fuzzing of the decoders of peer input. `FUZZ_ITERATIONS` sets a longer run.
//!
//! An input that decodes to a new shape joins the corpus, so the fuzzer finds message variants
//! without a seed for each.

mod support;

use std::collections::HashSet;

use blindcast_protocol::{Message, Priority, signal::SessionDescription};
use blindcast_transport::{Description, Limits};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use support::{
    BROWSER_SDP, CONNECTIONS, START, create_data, create_multiplexer, create_ping, drain_frames,
};

const MAX_INPUT_LENGTH: usize = 4096;

fn mutate(rng: &mut StdRng, corpus: &[Vec<u8>]) -> Vec<u8> {
    let mut bytes = corpus.choose(rng).unwrap().clone();
    for _ in 0..rng.random_range(1..4) {
        // Tags and lengths are near the start.
        let bound = if rng.random() { bytes.len() } else { bytes.len().min(4) };
        let start = rng.random_range(0..=bound);
        let end = bytes.len().min(start + [0, 1, 1, 1, 8, 1000].choose(rng).unwrap());
        let replacement = match rng.random_range(0..7) {
            0 => Vec::new(),
            1 => vec![rng.random()],
            2 | 3 => vec![rng.random_range(0..32)],
            // The longest variable-length integers, as lengths and counts.
            4 => [vec![0xff; rng.random_range(1..10)], vec![1]].concat(),
            5 => vec![rng.random_range(0..2); rng.random_range(0..200)],
            _ => {
                let other = corpus.choose(rng).unwrap();
                other[rng.random_range(0..=other.len())..].to_vec()
            }
        };
        bytes.splice(start..end, replacement);
    }
    bytes.truncate(MAX_INPUT_LENGTH);
    bytes
}

/// Runs `decode`, which returns the shape of its result. Returns the distinct shapes.
fn run_fuzzer(mut corpus: Vec<Vec<u8>>, decode: impl Fn(&[u8]) -> String) -> HashSet<String> {
    let iteration_count = std::env::var("FUZZ_ITERATIONS").map_or(200_000, |n| n.parse().unwrap());
    let (mut rng, mut shapes) = (StdRng::seed_from_u64(1), HashSet::new());
    for _ in 0..iteration_count {
        let input = mutate(&mut rng, &corpus);
        if shapes.insert(decode(&input)) {
            corpus.push(input);
        }
    }
    shapes
}

/// Returns the first type and variant names in the debug form of `value`.
fn get_shape(value: &impl std::fmt::Debug) -> String {
    let text = format!("{value:?}");
    let words = text.split(|character: char| !character.is_ascii_alphabetic());
    let is_name = |word: &&str| word.len() > 1 && word.starts_with(char::is_uppercase);
    words.filter(is_name).take(5).collect::<Vec<_>>().join(" ")
}

#[test]
fn decoded_message_has_a_stable_encoding() {
    let corpus = vec![create_ping().encode(), create_data(1, 100).encode()];
    let shapes = run_fuzzer(corpus, |input| {
        let Ok(message) = Message::decode(input) else { return String::new() };
        let encoded = message.encode();
        assert_eq!(Message::decode(&encoded).unwrap().encode(), encoded, "input {input:?}");
        get_shape(&message)
    });
    for family in ["Session", "Signal", "Transfer", "Locate", "Storage", "Mesh", "Owner"] {
        assert!(shapes.iter().any(|shape| shape.starts_with(family)), "no {family} message");
    }
}

#[test]
fn invalid_frame_fails_its_own_connection_only() {
    let mut sender = create_multiplexer(Limits::default());
    sender.send(CONNECTIONS[0], Priority::Control, create_ping());
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(1, 50));
    sender.send(CONNECTIONS[0], Priority::Seek, create_data(2, 50));
    let corpus: Vec<_> = drain_frames(&mut sender, START).into_iter().map(|(_, f)| f).collect();
    let valid_frame = corpus[0].clone();
    let shapes = run_fuzzer(corpus, |input| {
        let mut receiver = create_multiplexer(Limits::default());
        (0..3).for_each(|_| receiver.receive_frame(CONNECTIONS[0], input, drop));
        let mut delivered_count = 0;
        receiver.receive_frame(CONNECTIONS[1], &valid_frame, |_| delivered_count += 1);
        assert_eq!(delivered_count, 1, "input {input:?}");
        get_shape(&receiver.poll_failure())
    });
    for error in ["InvalidLength", "UnknownPriority", "TruncatedPrefix", "MessageTooLong", "Decode"]
    {
        assert!(shapes.iter().any(|shape| shape.contains(error)), "no {error} error");
    }
}

#[test]
fn decoded_description_adds_no_sdp_line() {
    let corpus = vec![Description::from_sdp(BROWSER_SDP).unwrap().encode().0.to_vec()];
    let shapes = run_fuzzer(corpus, |input| {
        let result = Description::decode(&SessionDescription(input.to_vec().into()));
        let Ok(description) = result else { return String::new() };
        let line_count = description.to_sdp().split(['\r', '\n']).filter(|s| !s.is_empty()).count();
        assert_eq!(line_count, 14 + description.candidates.len(), "input {input:?}");
        get_shape(&(description.role, description.candidates))
    });
    assert!(shapes.len() > 5);
}

#[test]
fn parsed_sdp_survives_the_codec() {
    let shapes = run_fuzzer(vec![BROWSER_SDP.into()], |input| {
        let Ok(description) = Description::from_sdp(&String::from_utf8_lossy(input)) else {
            return String::new();
        };
        assert_eq!(Description::decode(&description.encode()).as_ref(), Ok(&description));
        get_shape(&description.candidates)
    });
    assert!(shapes.len() > 3);
}
