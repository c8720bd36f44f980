//! The notes name everything in a source that its tracks lack.

use blindcast_media::{PackageOptions, TrackFile};

use crate::support::{AUDIO, H264, VIDEO, Workspace, assert_note, package_once, patch_file};

#[test]
fn names_every_stream_that_is_left_out() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", "1\n00:00:00,100 --> 00:00:00,500\nText\n");
    let arguments = format!("{VIDEO} -i a.srt -t 1 -map 0 -map 0 -map 1 -c:s ttml");
    let source = workspace.generate_source("a.mp4", &arguments);
    let path = workspace.generate_source("dub.mka", &format!("{AUDIO} -t 1 -map 0 -map 0"));
    let audio = vec![TrackFile { language: "fr".into(), path }];
    let film = package_once(&source, &PackageOptions { audio, ..Default::default() }).unwrap();
    assert_note(&film, "stream 1: left out, because a title has only the default video");
    assert_note(&film, "stream 2: left out, because ffmpeg cannot read TTML");
    assert_note(&film, "audio:fr: stream 1: left out");

    let source = workspace.generate_source("a.mkv", &format!("{VIDEO} -i a.srt -t 1 -c:s srt"));
    patch_file(&source, b"S_TEXT/UTF8", 7, b"NEW8");
    assert_note(&package_once(&source, &Default::default()).unwrap(), "ffmpeg cannot extract");
}

#[test]
fn reports_frames_that_the_demuxer_skips() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mkv", &format!("{VIDEO} -g 1"));
    let position: usize =
        workspace.probe_entries(&source, "-show_entries packet=pos")[50].parse().unwrap();
    let mut bytes = std::fs::read(source).unwrap();
    bytes[position - 3..][..20].fill(0);
    let film = package_once(&workspace.write_file("a.mkv", bytes), &Default::default()).unwrap();
    assert_note(&film, "container: damaged");
}

#[test]
fn reports_damage_in_audio_that_is_never_copied() {
    let workspace = Workspace::new();
    let mut bytes =
        std::fs::read(workspace.generate_source("a.ac3", &format!("{AUDIO} -b:a 96k"))).unwrap();
    bytes.chunks_mut(384).skip(100).take(30).for_each(|frame| frame[8..200].fill(0xaa));
    workspace.write_file("a.ac3", bytes);
    let source = workspace.generate_source("a.mkv", &format!("{VIDEO} -i a.ac3 {H264} -c:a copy"));
    assert_note(&package_once(&source, &Default::default()).unwrap(), "concealed damaged data");
}

#[test]
fn takes_matroska_chapter_titles_from_tags() {
    let workspace = Workspace::new();
    workspace.generate_source("a.mp4", &format!("{VIDEO} -g 25"));
    let (mut atoms, mut tags) = (String::new(), String::new());
    for (uid, start_s, title) in [(11, 0, "Overture"), (u64::MAX - 1, 4, "Finale")] {
        let uid = format!("<ChapterUID>{uid}</ChapterUID>");
        atoms += &format!(
            "<ChapterAtom>{uid}<ChapterTimeStart>00:00:0{start_s}</ChapterTimeStart></ChapterAtom>"
        );
        tags += &format!(
            "<Tag><Targets>{uid}</Targets>\
             <Simple><Name>TITLE</Name><String>{title}</String></Simple></Tag>"
        );
    }
    let header = "<?xml version=\"1.0\"?>";
    let chapters = format!("{header}<Chapters><EditionEntry>{atoms}</EditionEntry></Chapters>");
    workspace.write_file("chapters.xml", chapters);
    workspace.write_file("tags.xml", format!("{header}<Tags>{tags}</Tags>"));
    workspace.run_mkvmerge("-o a.mkv --chapters chapters.xml --global-tags tags.xml a.mp4");
    let film = package_once(&workspace.get_path("a.mkv"), &PackageOptions::default()).unwrap();
    let titles = film.metadata.chapters.iter().map(|chapter| &*chapter.title);
    assert_eq!(Vec::from_iter(titles), ["Overture", "Finale"]);
}

#[test]
fn takes_the_visible_chapters_of_the_default_matroska_edition() {
    let workspace = Workspace::new();
    workspace.generate_source("a.mp4", &format!("{VIDEO} -g 25"));
    let create_edition = |is_default: u8, chapters: &[(u8, &str, u8)]| {
        let atoms = chapters.iter().map(|(start_s, title, is_hidden)| {
            format!(
                "<ChapterAtom><ChapterTimeStart>00:00:0{start_s}</ChapterTimeStart>\
                 <ChapterFlagHidden>{is_hidden}</ChapterFlagHidden><ChapterDisplay>\
                 <ChapterString>{title}</ChapterString></ChapterDisplay></ChapterAtom>"
            )
        });
        let flag = format!("<EditionFlagDefault>{is_default}</EditionFlagDefault>");
        format!("<EditionEntry>{flag}{}</EditionEntry>", atoms.collect::<String>())
    };
    let editions = create_edition(0, &[(0, "Reel 1", 0), (3, "Reel 2", 0)])
        + &create_edition(1, &[(0, "One", 0), (4, "Three", 0), (2, "Two", 0), (1, "Hidden", 1)]);
    workspace
        .write_file("a.xml", format!("<?xml version=\"1.0\"?><Chapters>{editions}</Chapters>"));
    workspace.run_mkvmerge("-o a.mkv --chapters a.xml a.mp4");
    for (packaging_version, expected) in
        [(Some(2), ["Reel 1", "Reel 2", "Three"]), (None, ["One", "Two", "Three"])]
    {
        let options = PackageOptions { packaging_version, ..Default::default() };
        let film = package_once(&workspace.get_path("a.mkv"), &options).unwrap();
        let titles = film.metadata.chapters.iter().map(|chapter| &*chapter.title);
        assert_eq!(Vec::from_iter(titles), expected);
        if packaging_version.is_none() {
            assert_note(&film, "chapters: 3 left out as hidden or outside the default edition");
        }
    }
}

#[test]
fn notes_nested_matroska_chapters() {
    let workspace = Workspace::new();
    let atoms = [4, 2, 0].iter().fold(String::new(), |child, start_s| {
        let start = format!("<ChapterTimeStart>00:00:0{start_s}</ChapterTimeStart>");
        format!("<ChapterAtom>{start}{child}</ChapterAtom>")
    });
    let film = package_edition(&workspace, &atoms);
    assert_note(&film, "chapters: 2 left out");
}

#[test]
fn takes_the_first_title_of_each_enabled_matroska_chapter() {
    let workspace = Workspace::new();
    let titles = ["Opening", "Anfang"].map(|title| {
        format!("<ChapterDisplay><ChapterString>{title}</ChapterString></ChapterDisplay>")
    });
    let atoms = [(0, 1), (4, 0)].map(|(start_s, is_enabled)| {
        format!(
            "<ChapterAtom><ChapterTimeStart>00:00:0{start_s}</ChapterTimeStart>\
             <ChapterFlagEnabled>{is_enabled}</ChapterFlagEnabled>{}</ChapterAtom>",
            titles.concat()
        )
    });
    let flag = "<EditionFlagOrdered>1</EditionFlagOrdered>";
    let film = package_edition(&workspace, &format!("{flag}{}", atoms.concat()));
    let titles = film.metadata.chapters.iter().map(|chapter| &*chapter.title);
    assert_eq!(Vec::from_iter(titles), ["Opening"]);
    assert_note(&film, "chapters: 1 left out");
    assert_note(&film, "ordered edition");
}

/// Packages a Matroska file whose only edition has the XML `content`.
fn package_edition(workspace: &Workspace, content: &str) -> blindcast_media::PackagedFilm {
    workspace.generate_source("a.mp4", &format!("{VIDEO} -g 25"));
    let chapters = format!("<Chapters><EditionEntry>{content}</EditionEntry></Chapters>");
    workspace.write_file("a.xml", format!("<?xml version=\"1.0\"?>{chapters}"));
    workspace.run_mkvmerge("-o a.mkv --chapters a.xml a.mp4");
    package_once(&workspace.get_path("a.mkv"), &PackageOptions::default()).unwrap()
}

#[test]
fn leaves_out_a_text_stream_that_exceeds_a_chapter_s_limit() {
    let workspace = Workspace::new();
    let text = "altitude ".repeat(100);
    let cues = (0..3000).map(|index| {
        let time = format!("00:00:{:02},{:03}", index / 1000, index % 1000);
        format!("{index}\n{time} --> 00:00:04,000\n{text}\n\n")
    });
    workspace.write_file("a.srt", String::from_iter(cues));
    let source = workspace.generate_source("a.mkv", &format!("{VIDEO} -i a.srt -c:s copy"));
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_note(&film, "subtitle:und: subrip stream 1 (UTF-8) is left out");
    assert!(film.metadata.tracks.iter().all(|track| track.is_video()));
}
