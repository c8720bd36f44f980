//! Decrypted segments, which an owner chooses and a viewer's `seek` and `download` parse.

use std::process::Command;

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_media::{PackageOptions, WorkDirectory, package_film};
use blindcast_packaging::{
    MuxTrack, join_subtitle_segments,
    layout::{SeekIndex, SeekShares, SegmentTable, reorder_segment, restore_segment},
    mp4::read_movie_tracks,
    mux_clip, parse_initialization, shift_media_segment,
};

use crate::{Target, fixture::encode_value};

pub(crate) const SUBTITLES: Target = Target {
    name: "subtitles",
    check_input: check_subtitles,
    create_seeds: || {
        let srt =
            "1\r\n00:00:01,000 --> 00:00:02,500 X1:1\r\n{\\an8}<font color=red><i>A & B</i>\r\n";
        let vtt = "WEBVTT\n\nNOTE a\n\nid\n01:02.000 --> 01:03.000 line:0\n<v Ann>A &amp; B\n";
        let ass = "[Events]\nDialogue: 0,0:00:01.00,0:00:02.00,,,0,0,0,,{\\i1}A\\N{\\p1}m 0 0\n";
        vec![srt.into(), vtt.into(), ass.into()]
    },
};

/// The input is an initialization segment and a media segment.
pub(crate) const MP4: Target =
    Target { name: "mp4", check_input: check_segment, create_seeds: package_sample_film };

/// The input is an initialization segment with a seek index, and a reordered segment.
pub(crate) const LAYOUT: Target = Target {
    name: "layout",
    check_input: check_layout,
    create_seeds: || {
        let (initialization, segment): (Vec<u8>, Vec<u8>) =
            postcard::from_bytes(&package_sample_film()[0]).unwrap();
        let segment =
            reorder_segment(&parse_initialization(&initialization).unwrap(), &segment).unwrap();
        let index = SeekIndex::from(vec![[40, 160, 10]]);
        vec![encode_value(&([initialization, index.encode()].concat(), segment))]
    },
};

/// Planned ranges are ordered and within the chunk, and a restored segment has the same frames.
fn check_layout(input: &[u8]) -> bool {
    let Ok((initialization, stored)) = postcard::from_bytes::<(Vec<u8>, Vec<u8>)>(input) else {
        return false;
    };
    let plan = SeekIndex::parse(&initialization)
        .and_then(|index| index.plan_seek(SegmentIndex(0), 0.4..0.5));
    if let Some(SeekShares { urgent: [head, tail], skipped }) = plan {
        assert!([0.0, head.end, skipped.start, skipped.end, tail.start, tail.end, 1.0].is_sorted());
    }
    let Ok(header) = parse_initialization(&SeekIndex::remove_box(initialization)) else {
        return false;
    };
    let mut restored = stored.clone();
    let is_restored = restore_segment(&mut restored).is_ok() && restored != stored;
    let Ok(Some(table)) = SegmentTable::parse(&header, &stored) else { return false };
    assert!(table.get_preroll_end(2000) < 2000);
    if is_restored {
        let samples = SegmentTable::parse(&header, &restored).unwrap().unwrap().samples;
        let frames = samples.into_iter().map(|sample| &restored[sample.data]);
        assert!(frames.eq(table.samples.into_iter().map(|sample| &stored[sample.data])));
    }
    is_restored
}

/// The document that a subtitle file becomes can be parsed again.
fn check_subtitles(input: &[u8]) -> bool {
    let Ok(document) = join_subtitle_segments(&[input.to_vec()]) else { return false };
    join_subtitle_segments(&[document.into()]).unwrap();
    true
}

fn check_segment(input: &[u8]) -> bool {
    postcard::from_bytes::<(Vec<u8>, Vec<u8>)>(input).is_ok_and(|(initialization, mut segment)| {
        let _ = read_movie_tracks(&mut std::io::Cursor::new(&initialization));
        let Ok(header) = parse_initialization(&initialization) else { return false };
        let _ = header.find_seek_hazard(&segment, true);
        let _ = header.is_disposable(&segment);
        let _ = shift_media_segment(&header, &mut segment, 1);
        let track = MuxTrack { header: &header, first_segment: &segment, language: None };
        mux_clip(&[track], 0).is_ok()
    })
}

/// Returns the first segment of the video and of the audio. Needs ffmpeg.
fn package_sample_film() -> Vec<Vec<u8>> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("film.mp4");
    let options = "-v error -f lavfi -i color=s=16x16:d=0.2 -f lavfi -i anullsrc=d=0.1";
    assert!(Command::new("ffmpeg").args(options.split(' ')).arg(&path).status().unwrap().success());
    let work = WorkDirectory::create_temporary().unwrap();
    let film = package_film(&path, &PackageOptions::default(), &work, &|_| ()).unwrap();
    let encode_track = |track| {
        let segment = film.read_segment(track, SegmentIndex(0)).unwrap();
        encode_value(&(film.get_initialization(track), segment))
    };
    [0, 1].map(TrackIndex).map(encode_track).into()
}
