//! The rendition and the urgency of a stream's reads.

use super::*;

const LARGE: u16 = 0;
const SMALL: u16 = 1;

/// Returns a player with automatic quality, whose reads deliver nothing for `latency_ms`.
fn create_player(bit_s: f64, latency_ms: u64) -> Player {
    let mut player = Player::new(bit_s, Epoch(0));
    player.source.latency = Duration::from_millis(latency_ms);
    player
}

fn play_for(player: &mut Player, duration_ms: u64) {
    for _ in 0..duration_ms / STEP.as_millis() as u64 {
        let buffered_ms = player.list_frame_indices().last().map_or(0, |index| index * FRAME_MS);
        player.playhead += STEP * u32::from(player.playhead.as_millis() < buffered_ms as u128);
        player.advance_time(STEP.as_millis() as u64);
    }
}

#[test]
fn seek_starts_in_the_smallest_rendition_and_its_next_segment_in_the_best() {
    let mut player = create_player(20e6, 150);
    for time_ms in [0, 30_000] {
        player.seek_to(time_ms, false);
        player.advance_time(1500);
        assert_eq!(player.list_segment_tracks(), [SMALL, LARGE, LARGE]);
    }
}

#[test]
fn seek_starts_in_the_best_rendition_once_that_is_predicted_within_the_budget() {
    let mut player = create_player(1e9, 50);
    for (time_ms, expected_track) in [(0, SMALL), (30_000, LARGE)] {
        player.seek_to(time_ms, false);
        player.advance_time(1000);
        assert_eq!(player.list_segment_tracks()[0], expected_track);
    }
}

#[test]
fn page_starts_in_the_rendition_that_its_own_download_predicts() {
    for (initial_bit_s, expected_track) in [(2e6, SMALL), (200e6, LARGE)] {
        let mut player = create_player(initial_bit_s, 50);
        let policy = PlaybackPolicy { initial_bit_s: Some(initial_bit_s), ..Default::default() };
        player.stream = Stream::new(policy, player.stream.get_title().clone());
        player.seek_to(0, false);
        assert_eq!(player.source.requests[0].0.0, TrackIndex(expected_track));
    }
}

#[test]
fn fixed_quality_wins_at_the_start_and_on_a_slow_link() {
    let mut player = create_player(400e3, 150);
    player.tracks.video = Some(TrackIndex(LARGE));
    player.seek_to(0, false);
    play_for(&mut player, 9000);
    assert_eq!(player.list_segment_tracks(), [LARGE; 3]);
}

#[test]
fn next_segment_is_small_too_if_the_larger_one_would_be_late() {
    let mut player = create_player(4e6, 150);
    player.seek_to(1900, false);
    player.advance_time(2000);
    assert_eq!(player.list_segment_tracks()[..3], [SMALL, SMALL, LARGE]);
}

#[test]
fn seek_to_the_end_of_a_segment_also_reads_the_next_one_unless_the_link_is_slow() {
    for (bit_s, time_ms, expected_count) in [(20e6, 31_900, 2), (20e6, 31_500, 1), (4e5, 31_900, 1)]
    {
        let mut player = create_player(bit_s, 150);
        player.seek_to(0, false);
        player.advance_time(5000);
        player.seek_to(time_ms, false);
        player.advance_time(50);
        assert_eq!(player.source.reads.len(), expected_count, "{bit_s}, {time_ms}");
    }
}

#[test]
fn link_that_cannot_sustain_the_larger_rendition_never_reads_it() {
    let mut player = create_player(500e3, 100);
    player.seek_to(0, false);
    play_for(&mut player, 30_000);
    assert!(player.source.requests.iter().all(|((track, _), _)| track.0 == SMALL));
}

#[test]
fn overhead_of_reads_counts_against_a_larger_rendition() {
    for (read_overhead_bytes, expected_track) in [(0, LARGE), (3 * BLOCK_LENGTH, SMALL)] {
        let mut player = create_player(1.05e6, 50);
        player.source.read_overhead_bytes = read_overhead_bytes;
        player.seek_to(0, false);
        play_for(&mut player, 20_000);
        assert_eq!(player.list_segment_tracks().last(), Some(&expected_track));
    }
}

#[test]
fn stopped_player_keeps_its_picture_until_a_better_one_is_complete() {
    for state in [PlayerState::Idle, PlayerState::Paused] {
        let mut player = create_player(4e6, 100);
        player.state = state;
        player.seek_to(500, false);
        player.advance_time(250);
        let mut first_tracks = Vec::new();
        for _ in 0..100 {
            player.advance_time(50);
            first_tracks.push(player.list_segment_tracks()[0]);
        }
        first_tracks.dedup();
        assert_eq!(first_tracks, [SMALL, LARGE], "{state:?}");
        let requests = player.source.requests.iter();
        assert_eq!(requests.filter(|((_, segment), _)| segment.0 == 0).count(), 2, "{state:?}");
    }
}

#[test]
fn playback_is_not_restarted_for_a_better_first_segment() {
    let mut player = create_player(2e6, 100);
    player.state = PlayerState::Idle;
    player.seek_to(0, false);
    while player.source.requests.len() < 2 {
        player.advance_time(50);
    }
    player.state = PlayerState::Playing;
    player.advance_time(3000);
    assert_eq!(player.list_segment_tracks()[..2], [SMALL, LARGE]);
}

#[test]
fn abandons_a_rendition_that_has_become_too_large_and_returns_to_it() {
    let mut player = create_player(8e6, 100);
    player.seek_to(0, false);
    player.advance_time(2000);
    player.source.bit_s = 300e3;
    player.seek_to(10_000, false);
    play_for(&mut player, 12_000);
    assert!(player.playhead > Duration::from_secs(19), "{:?}", player.playhead);
    assert!(player.list_segment_tracks()[..5] == [SMALL; 5]);
    player.source.bit_s = 8e6;
    play_for(&mut player, 8000);
    assert_eq!(player.list_segment_tracks()[9..12], [LARGE; 3]);
    assert!(player.list_frame_indices().windows(2).all(|pair| pair[1] == pair[0] + 1));
}

#[test]
fn keeps_its_rendition_while_slow_reads_meet_their_deadlines() {
    let mut player = create_player(4e6, 100);
    player.source.channel_bit_s = 300e3;
    player.seek_to(0, false);
    play_for(&mut player, 30_000);
    assert!(player.list_segment_tracks()[1..].iter().all(|track| *track == LARGE));
    assert!(player.playhead > Duration::from_millis(29_500));
}

/// Reads that may take their time over slow channels never show that the link has recovered.
#[test]
fn moves_up_after_a_slow_start_although_its_channels_stay_slow() {
    let mut player = create_player(300e3, 100);
    player.source.channel_bit_s = 300e3;
    player.seek_to(0, false);
    play_for(&mut player, 4000);
    player.source.bit_s = 8e6;
    play_for(&mut player, 30_000);
    assert_eq!(player.list_segment_tracks().last(), Some(&LARGE));
}

#[test]
fn higher_bit_rate_ranks_above_a_rendition_of_the_same_size() {
    let mut player = create_player(8e6, 100);
    let title = player.stream.get_title();
    let mut metadata = title.get_metadata().clone();
    for track in &mut metadata.tracks {
        let TrackKind::Video { width, .. } = &mut track.kind else { continue };
        *width = 320;
    }
    let (header, grant) = (title.get_header().clone(), title.get_grant().clone());
    player.stream.set_title(OpenTitle::with_metadata(header, grant, metadata).unwrap());
    player.seek_to(0, false);
    player.advance_time(2000);
    assert_eq!(player.list_segment_tracks(), [SMALL, LARGE, LARGE]);
}

/// Returns a player that has played for 16 s while its router reports `router_delay_ms`.
fn play_with_busy_router(router_delay_ms: u64, is_relayed: bool) -> Player {
    let mut player = create_player(20e6, 100);
    player.source.router_delay = Duration::from_millis(router_delay_ms);
    player.source.is_relayed = is_relayed;
    player.seek_to(0, false);
    play_for(&mut player, 16_000);
    player
}

#[test]
fn busy_router_gets_fewer_and_later_reads_of_the_same_rendition() {
    let [idle, busy] = [0, 150].map(|delay_ms| play_with_busy_router(delay_ms, true));
    assert!(busy.source.requests.len() + 5 < idle.source.requests.len());
    assert!(busy.source.starts[1].1 > idle.source.starts[1].1);
    assert_eq!(busy.list_segment_tracks()[1..9], [LARGE; 8]);
}

#[test]
fn overloaded_router_lowers_the_quality_of_its_relayed_viewers_until_it_recovers() {
    let direct = play_with_busy_router(800, false);
    assert_eq!(direct.list_segment_tracks()[1..9], [LARGE; 8]);
    let mut relayed = play_with_busy_router(800, true);
    assert_eq!(relayed.list_segment_tracks()[3..9], [SMALL; 6]);
    relayed.source.router_delay = Duration::ZERO;
    play_for(&mut relayed, 10_000);
    assert_eq!(relayed.list_segment_tracks().last(), Some(&LARGE));
}

#[test]
fn overdue_requests_keep_the_rendition_until_the_router_recovers() {
    let mut player = create_player(20e6, 100);
    player.source.is_router_overloaded = true;
    player.seek_to(0, false);
    play_for(&mut player, 4000);
    assert_eq!(player.list_segment_tracks().last(), Some(&SMALL));
    player.source.is_router_overloaded = false;
    play_for(&mut player, 10_000);
    assert_eq!(player.list_segment_tracks().last(), Some(&LARGE));
}

#[test]
fn switches_up_only_when_the_larger_segment_fits_in_the_buffered_time() {
    for (bit_s, start_ms, expected_tracks) in [
        (1.2e6, 0, [SMALL, LARGE, LARGE]),
        (4e6, 0, [SMALL, LARGE, LARGE]),
        (1.2e6, 1600, [SMALL, SMALL, LARGE]),
        (4e6, 1600, [SMALL, LARGE, LARGE]),
    ] {
        let mut player = Player::new(bit_s, Epoch(0));
        player.source.measured_bit_s = Some(1e6);
        player.seek_to(start_ms, false);
        player.source.measured_bit_s = Some(bit_s);
        play_for(&mut player, 300);
        let expected_playhead = player.playhead + Duration::from_secs(5);
        play_for(&mut player, 5000);
        let actual = (&player.list_segment_tracks()[..3], player.playhead);
        assert_eq!(
            actual,
            (&expected_tracks[..], expected_playhead),
            "{bit_s} bit/s from {start_ms} ms"
        );
    }
}

#[test]
fn pause_of_a_retransmission_does_not_abandon_a_rendition() {
    let mut player = Player::with_seek_index(3e6, Epoch(0), LARGE_RENDITIONS, 0);
    player.source.latency = Duration::from_millis(100);
    player.seek_to(0, false);
    while player.source.requests.len() < 2 {
        play_for(&mut player, 50);
    }
    player.source.bit_s = 0.0;
    play_for(&mut player, 900);
    player.source.bit_s = 3e6;
    play_for(&mut player, 6000);
    assert_eq!(player.list_segment_tracks()[..4], [SMALL, LARGE, LARGE, LARGE]);
}

#[test]
fn capacity_of_a_slow_link_bounds_the_rate_of_a_short_read() {
    for (is_downlink_slow, expected_track) in [(false, LARGE), (true, SMALL)] {
        let mut player = create_player(4e6, 100);
        (player.source.measured_bit_s, player.source.is_downlink_slow) =
            (Some(700e3), is_downlink_slow);
        player.seek_to(0, false);
        play_for(&mut player, 2000);
        assert_eq!(player.list_segment_tracks()[1], expected_track);
    }
}

#[test]
fn next_read_does_not_overtake_a_late_playback_read() {
    let mut player = create_player(4e6, 100).with_fixed_quality();
    player.seek_to(0, false);
    while !matches!(player.source.requests.last(), Some((_, ReadMode::Playback))) {
        play_for(&mut player, 50);
    }
    let request_count = player.source.requests.len();
    player.source.bit_s = 0.0;
    play_for(&mut player, 4000);
    player.source.bit_s = 1e6;
    while player.list_segment_tracks().len() < request_count {
        assert_eq!(player.source.requests.len(), request_count);
        play_for(&mut player, 50);
    }
}
