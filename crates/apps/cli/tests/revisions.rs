//! Uploads of a film that is saved already: they repair it, and undo no edit.

mod support;

use std::{collections::BTreeSet, fs, path::PathBuf};

use blindcast_holder_core::store::parse_record_name;
use rustix::process::Signal;
use serde_json::{Value, json};
use support::{
    ChildGuard, Cluster, Film, Node, create_subtitles, hash_frames, run_program, wait_until,
};

fn get_title(cluster: &Cluster) -> Value {
    cluster.run_command(&["list"])["titles"][0].clone()
}

fn list_records(cluster: &Cluster) -> BTreeSet<PathBuf> {
    let entries =
        cluster.tabs.iter().flat_map(|tab| fs::read_dir(&tab.data_dir).unwrap()).flatten();
    let is_record =
        |entry: &fs::DirEntry| parse_record_name(entry.file_name().to_str().unwrap()).is_some();
    entries.filter(is_record).map(|entry| entry.path()).collect()
}

fn lose_all_packs(cluster: Cluster) -> Cluster {
    list_records(&cluster).iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.crash_and_restart()
}

/// Writes a copy of the film with the input and output `options` to `name`.
fn remux_film(cluster: &Cluster, options: &str, name: &str) {
    let options = options.replace("DIRECTORY/", cluster.get_path("").to_str().unwrap());
    let paths = ["film.mp4", name].map(|name| cluster.get_path(name));
    run_program(
        "ffmpeg",
        &format!("-i {{}} {options} -c:v copy -c:a copy {{}}"),
        &[&paths[0], &paths[1]],
    );
}

#[test]
fn repair_uses_the_saved_revisions_tracks_and_keeps_a_later_cut() {
    let cluster = Cluster::start(1, 3);
    let film = Film::generate(&cluster.get_path(""));
    remux_film(&cluster, "-t 12 -map_chapters -1", "recut.mp4");
    run_program("ffmpeg", "-f lavfi -i sine=f=880:d=12 {}", &[&cluster.get_path("de.wav")]);
    let first = cluster.upload_file(&film.path, &["--rendition=144p"]);
    let title_id = &*first.title_id;
    let edit = cluster.run_command(&["edit", title_id, "--remove-track=video:144p"]);
    cluster.run_command(&["edit", title_id, "--subtitle=fr=fr.vtt"]);
    let recut = ["upload", "recut.mp4", "--revision-of", title_id, "--remove-track=subtitle:fr"];
    let recut_link = cluster.run_command(&recut)["link"].clone();
    cluster.run_command(&["edit", title_id, "--audio=de=de.wav"]);
    let expected = get_title(&cluster);
    assert_eq!(expected["tracks"], json!(["video", "audio", "audio:de"]));
    cluster.assert_failure(&["upload", "film.mp4", "--no-renditions"], "may be from another file");

    let cluster = lose_all_packs(cluster);
    cluster.assert_failure(&["upload", "film.mp4"], "links to revision 3 cannot read subtitle:fr");
    for link in [&*first.link, edit["link"].as_str().unwrap()] {
        assert_eq!(hash_frames("", &cluster.download_link(link, "download.mp4")), film.frames);
    }
    cluster.assert_failure(&recut, "links to revision 5 (the latest) cannot read audio:de");
    cluster.download_link(recut_link.as_str().unwrap(), "download.mp4");
    let repair = cluster.run_command(&["edit", title_id, "--audio=de=de.wav"]);
    cluster.download_link(repair["link"].as_str().unwrap(), "download.mp4");
    assert_eq!(get_title(&cluster), expected);
}

#[test]
fn upload_of_the_same_film_keeps_edited_subtitles_and_removals() {
    let cluster = Cluster::start(1, 3);
    Film::generate(&cluster.get_path(""));
    let streams = "-i DIRECTORY/en.vtt -i DIRECTORY/fr.vtt -map 0:v -map 0:a -map 1 -map 2 \
                   -metadata:s:s:0 language=en -metadata:s:s:1 language=fr";
    remux_film(&cluster, streams, "film.mkv");
    remux_film(&cluster, &format!("{streams} -metadata comment=copy"), "copy.mkv");
    fs::write(cluster.get_path("corrected.vtt"), create_subtitles("corrected", &[1])).unwrap();
    let title_id = &*cluster.upload_file(&cluster.get_path("film.mkv"), &[]).title_id;
    cluster.run_command(&[
        "edit",
        title_id,
        "--subtitle=en=corrected.vtt",
        "--remove-track=subtitle:fr",
    ]);
    let expected = get_title(&cluster);

    cluster.assert_failure(
        &["upload", "film.mkv", "--rotate-keys"],
        "cannot keep the tracks subtitle:en",
    );
    for command in [
        &["upload", "film.mkv", "--rotate-keys", "--subtitle=en=corrected.vtt"],
        &["upload", "copy.mkv", "--revision-of", title_id],
    ] {
        cluster.run_command(command);
        let actual = get_title(&cluster);
        assert_eq!(
            (&actual["chapters"], &actual["tracks"]),
            (&expected["chapters"], &expected["tracks"])
        );
        assert!(download_subtitles(&cluster, title_id).contains("corrected"), "{command:?}");
    }
}

#[test]
fn first_file_does_not_revert_the_sound_of_a_later_export() {
    let cluster = Cluster::start(1, 3);
    let film = Film::generate(&cluster.get_path(""));
    let paths = [&*film.path, &cluster.get_path("mix.mp4")];
    run_program("ffmpeg", "-i {} -c:v copy -af volume=0.5 {}", &paths);
    let title_id = &*cluster.upload_file(&film.path, &[]).title_id;
    cluster.run_command(&["upload", "mix.mp4", "--revision-of", title_id]);
    for option in ["--subtitle=fr=fr.vtt", "--rotate-keys"] {
        cluster.assert_failure(&["upload", "film.mp4", option], "may be from another file");
    }
}

/// Writes a copy of the film whose embedded English subtitles contain `name`.
fn export_with_subtitles(cluster: &Cluster, name: &str, options: &str) {
    fs::write(cluster.get_path("embedded.vtt"), create_subtitles(name, &[1])).unwrap();
    let streams = "-i DIRECTORY/embedded.vtt -map 0:v -map 0:a -map 1 -metadata:s:s:0 language=en";
    remux_film(cluster, &format!("{streams} {options}"), name);
}

/// Saves two exports that differ only in their subtitles and a chapter title.
fn upload_subtitle_exports(cluster: &Cluster) -> String {
    Film::generate(&cluster.get_path(""));
    export_with_subtitles(cluster, "first.mkv", "-metadata:c:1 title=First");
    export_with_subtitles(cluster, "second.mkv", "-metadata:c:1 title=Second");
    let title_id = cluster.upload_file(&cluster.get_path("first.mkv"), &[]).title_id;
    cluster.run_command(&["upload", "second.mkv", "--revision-of", &title_id]);
    title_id
}

fn download_subtitles(cluster: &Cluster, title_id: &str) -> String {
    let link = cluster.grant_link(title_id, &["--track=subtitle:en"]);
    cluster.read_subtitles(cluster.download_link(&link, "download.vtt"))
}

#[test]
fn earlier_export_restores_its_subtitles_and_chapter_titles() {
    let cluster = Cluster::start(1, 3);
    let title_id = upload_subtitle_exports(&cluster);
    cluster.run_command(&["upload", "first.mkv", "--revision-of", &title_id]);
    assert!(download_subtitles(&cluster, &title_id).contains("first.mkv"));
    assert_eq!(get_title(&cluster)["chapters"][1], "First");
}

#[test]
fn recut_replaces_the_subtitles_of_an_earlier_export() {
    let cluster = Cluster::start(1, 3);
    let title_id = upload_subtitle_exports(&cluster);
    export_with_subtitles(&cluster, "recut.mkv", "-t 12 -map_chapters -1");
    cluster.run_command(&["upload", "recut.mkv", "--revision-of", &title_id]);
    assert!(download_subtitles(&cluster, &title_id).contains("recut.mkv"));
}

#[test]
fn repair_covers_a_rotation_with_other_options() {
    let mut cluster = Cluster::start(1, 3);
    let film = Film::generate(&cluster.get_path(""));
    let uploads = [&[][..], &["--rotate-keys", "--rendition=144p"]]
        .map(|options| cluster.upload_file(&film.path, options));
    for options in [&[][..], &["--rendition=144p"]] {
        cluster = lose_all_packs(cluster);
        let repair = cluster.run_command(&[&["upload", "film.mp4"], options].concat());
        let status = cluster.run_command(&["status", &uploads[0].title_id]);
        assert_eq!(repair["healed_pack_count"], status["packs"].as_array().unwrap().len());
        for upload in &uploads {
            let download = cluster.download_link(&upload.link, "download.mp4");
            assert_eq!(hash_frames("", &download), film.frames);
        }
    }
}

#[test]
fn repair_rebuilds_the_packs_that_hold_a_removed_rendition() {
    let cluster = Cluster::start(1, 3);
    let film = Film::generate(&cluster.get_path(""));
    remux_film(&cluster, "-t 12 -map_chapters -1", "recut.mp4");
    let title_id = &*cluster.upload_file(&film.path, &[]).title_id;
    let revise_title =
        |option| cluster.run_command(&["upload", "recut.mp4", "--revision-of", title_id, option]);
    let first = revise_title("--rendition=144p");
    cluster.run_command(&["edit", title_id, "--remove-track=video:144p"]);
    let latest = revise_title("--subtitle=fr=fr.vtt");
    let cluster = lose_all_packs(cluster);
    cluster.run_command(&[
        "upload",
        "recut.mp4",
        "--revision-of",
        title_id,
        "--subtitle=fr=fr.vtt",
    ]);
    for upload in [first, latest] {
        cluster.download_link(upload["link"].as_str().unwrap(), "download.mp4");
    }
}

#[test]
fn repair_reproduces_a_rendition_that_was_encoded_beside_a_removed_one() {
    let cluster = Cluster::start(1, 3);
    generate_heavy_film(&cluster, "film.mp4", 1);
    let upload = cluster.upload_file(&cluster.get_path("film.mp4"), &["--remove-track=video:480p"]);
    assert_eq!(get_title(&cluster)["tracks"], json!(["video", "video:360p"]));
    let cluster = lose_all_packs(cluster);
    cluster.run_command(&["upload", "film.mp4"]);
    let link = cluster.grant_link(&upload.title_id, &["--track=video:360p"]);
    cluster.download_link(&link, "download.mp4");
}

#[test]
fn added_rendition_leaves_the_smaller_ones_unchanged() {
    let cluster = Cluster::start(1, 3);
    generate_heavy_film(&cluster, "film.mp4", 1);
    let [first, second] = ["--rendition=144p", "--rendition=240p"]
        .map(|option| cluster.upload_file(&cluster.get_path("film.mp4"), &[option]));
    assert_eq!(second.new_chunk_count, second.chunk_count - first.chunk_count);
}

#[test]
fn export_with_other_keyframes_is_no_recut() {
    let cluster = Cluster::start(1, 3);
    let (film, upload) = cluster.upload_film();
    let export = cluster.get_path("export.mp4");
    let options = "-i {} -s 160x90 -c:v libx264 -sc_threshold 0 -c:a copy \
                   -force_key_frames expr:not(mod(mod(n,200),67)) {}";
    run_program("ffmpeg", options, &[&film.path, &export]);
    let revision =
        cluster.run_command(&["upload", "export.mp4", "--revision-of", &upload.title_id]);
    assert_ne!(revision["chunk_count"], upload.chunk_count);
    let edit = cluster.run_command(&["edit", &upload.title_id, "--name=Harbour"]);
    assert_eq!(edit["epoch"], 0);
    assert!(download_subtitles(&cluster, &upload.title_id).contains("en 3"));
    let download = cluster.download_link(edit["link"].as_str().unwrap(), "download.mp4");
    assert_eq!(hash_frames("", &download), hash_frames("", &export));
}

#[test]
fn export_whose_keyframes_move_the_parts_keeps_added_subtitles() {
    let cluster = Cluster::start(1, 3);
    // The second part starts at 300 s in one export, and at 301 s in the other.
    for (name, interval, duration_s) in [("a.mp4", 4, 310), ("b.mp4", 7, 310), ("c.mp4", 4, 311)] {
        let options = format!(
            "-f lavfi -i testsrc2=s=32x32:r=2:d={duration_s} -g {interval} -sc_threshold 0 {{}}"
        );
        run_program("ffmpeg", &options, &[&cluster.get_path(name)]);
    }
    let [first_cue, second_cue] =
        ["00:04:59.000 --> 00:05:00.800\nOne", "00:05:00.900 --> 00:05:03.000\nTwo"];
    let document = format!("WEBVTT\n\n{first_cue}\n\n{second_cue}\n");
    fs::write(cluster.get_path("en.vtt"), &document).unwrap();
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mp4"), &[]).title_id;
    let (edit, revise) = (
        ["edit", title_id, "--subtitle=en=en.vtt"],
        ["upload", "b.mp4", "--revision-of", title_id],
    );
    cluster.run_command(&edit);
    cluster.run_command(&["publish", title_id, "--offer=chapter:1=1"]);
    let root = cluster.run_command(&revise)["merkle_root"].clone();
    assert_eq!(cluster.run_command(&revise)["merkle_root"], root);
    assert_eq!(download_subtitles(&cluster, title_id), document);
    // After a recut, the storefront asks for the chapter prices again.
    cluster.run_command(&["publish", title_id, "--latest"]);
    let part_link = cluster.grant_link(title_id, &["--chapter=2"]);
    let recut = ["upload", "c.mp4", "--revision-of", title_id];
    cluster.assert_failure(&recut, "cannot keep the tracks subtitle:en");

    let cluster = lose_all_packs(cluster);
    let repair = cluster.run_command(&[&revise[..], &["--subtitle=en=en.vtt"]].concat());
    assert_eq!(repair["new_chunk_count"], 0);
    let part = cluster.read_subtitles(cluster.download_link(&part_link, "part.vtt"));
    assert_eq!(part, "WEBVTT\n\n00:05:01.000 --> 00:05:03.000\nTwo\n");
    cluster.download_link(&part_link, "part.mp4");
}

#[test]
fn export_without_a_middle_audio_stream_keeps_every_language_under_its_name() {
    let cluster = Cluster::start(1, 3);
    let options = "-f lavfi -i testsrc2=s=32x32:d=2 -f lavfi -i sine=300:d=2 -f lavfi -i sine=500:d=2 \
                   -f lavfi -i sine=700:d=2 -map 0 -map 1 -map 2 -map 3 -metadata:s:a:0 language=eng \
                   -metadata:s:a:1 language=deu -metadata:s:a:2 language=fra {}";
    run_program("ffmpeg", options, &[&cluster.get_path("film.mp4")]);
    let paths = ["film.mp4", "export.mp4"].map(|name| cluster.get_path(name));
    run_program("ffmpeg", "-i {} -map 0 -map -0:a:1 -c:v copy -t 2 {}", &[&paths[0], &paths[1]]);
    let title_id = &*cluster.upload_file(&paths[0], &[]).title_id;
    let revise = ["upload", "export.mp4", "--revision-of", title_id];
    cluster.run_command(&revise);
    let list_languages = |cluster: &Cluster, link: &str| {
        let path = cluster.download_link(link, "download.mp4");
        let options = "-select_streams a -show_entries stream_tags=language -of csv=p=0 {}";
        run_program("ffprobe", options, &[&path]).trim().to_owned()
    };
    let assert_language = |cluster: &Cluster, track: &str, expected: &str| {
        let link = cluster.grant_link(title_id, &["--track", track]);
        assert_eq!(list_languages(cluster, &link), expected, "{track}");
    };
    assert_language(&cluster, "audio:2", "deu");

    let cluster = lose_all_packs(cluster);
    cluster.run_command(&["upload", "film.mp4"]);
    let expected = cluster.run_command(&["grant", title_id])["link"].clone();
    cluster.run_command(&revise);
    cluster.download_link(expected.as_str().unwrap(), "download.mp4");
    assert_language(&cluster, "audio:3", "fra");
    cluster.run_command(&["edit", title_id, "--remove-track=audio:3"]);
    cluster.run_command(&revise);
    assert_eq!(get_title(&cluster)["tracks"], json!(["video", "audio", "audio:2"]));
    assert_language(&cluster, "audio:2", "deu");

    // No revision of this title has the French stream that its first upload removes.
    let title_id = &*cluster.upload_file(&paths[1], &["--remove-track=audio:2"]).title_id;
    let revision = cluster.upload_file(&paths[0], &["--revision-of", title_id]);
    assert_eq!(list_languages(&cluster, &revision.link), "eng\ndeu");
}

#[test]
fn reordered_export_sets_the_default_audio_and_restores_no_removed_track() {
    let cluster = Cluster::start(1, 3);
    let upload_export = |languages: [&str; 3], arguments: &[&str]| {
        let path = cluster.get_path("film.mp4");
        let streams = [0, 1, 2]
            .map(|index| format!("-map 1 -metadata:s:a:{index} language={}", languages[index]));
        let inputs = "-f lavfi -i testsrc2=s=32x32:d=1 -f lavfi -i sine=d=1";
        run_program("ffmpeg", &format!("-y {inputs} -map 0 {} {{}}", streams.join(" ")), &[&path]);
        let upload = cluster.upload_file(&path, arguments);
        let path = cluster.download_link(&upload.link, "download.mp4");
        let options = "-select_streams a -show_entries stream_tags=language -of csv=p=0 {}";
        (upload.title_id, run_program("ffprobe", options, &[&path]).trim().replace('\n', " "))
    };
    let (title_id, _) = upload_export(["eng", "fra", "deu"], &["--remove-track=audio:2"]);
    let revise = ["--revision-of", &title_id];
    assert_eq!(upload_export(["fra", "eng", "deu"], &revise).1, "eng deu");
    assert_eq!(upload_export(["deu", "fra", "eng"], &revise).1, "deu eng");
    cluster.run_command(&["edit", &title_id, "--remove-track=audio:3"]);
    assert_eq!(upload_export(["deu", "eng", "fra"], &revise).1, "eng");
    let untagged = [&revise[..], &["--map=audio=audio:3", "--map=audio:3=audio:2"]].concat();
    assert_eq!(upload_export(["und", "eng", "und"], &untagged).1, "eng");
}

#[test]
fn export_with_only_a_dub_is_identified_by_its_sound_or_refused() {
    let cluster = Cluster::start(1, 3);
    let options = "-f lavfi -i testsrc2=s=32x32:d=2 -f lavfi -i sine=300:d=2 -f lavfi -i sine=500:d=2 \
                   -map 0 -map 1 -map 2 -metadata:s:a:1 language=fra {}";
    run_program("ffmpeg", options, &[&cluster.get_path("film.mp4")]);
    let first = cluster.upload_file(&cluster.get_path("film.mp4"), &[]);
    let hash_audio = |link: &str| {
        let path = cluster.download_link(link, "download.mp4");
        run_program("ffmpeg", "-i {} -map 0:a -f streamhash -", &[&path])
    };
    let (expected, revise) = (hash_audio(&first.link), ["--revision-of", &first.title_id]);
    let upload_export =
        |name| hash_audio(&cluster.upload_file(&cluster.get_path(name), &revise).link);
    remux_film(&cluster, "-map 0:v -map 0:a:1", "dub.mp4");
    assert_eq!(upload_export("dub.mp4"), expected);

    let paths = ["dub.mp4", "quiet.mp4"].map(|name| cluster.get_path(name));
    run_program("ffmpeg", "-i {} -c:v copy -af volume=0.5 -t 2 {}", &[&paths[0], &paths[1]]);
    cluster.assert_failure(
        &["upload", "quiet.mp4", "--revision-of", &first.title_id],
        "--map audio=audio:2  if it is a version of \"French\"",
    );
    remux_film(&cluster, "-map 0:v -map 0:a:0 -metadata:s:a:0 language=fra", "tagged.mp4");
    assert_eq!(upload_export("tagged.mp4"), expected);
}

/// Writes a film of 2 s with the further inputs and output `options` to `name`.
fn generate_export(cluster: &Cluster, name: &str, options: &str) {
    let options = options.replace("DIRECTORY/", cluster.get_path("").to_str().unwrap());
    let options = format!("-f lavfi -i testsrc2=s=32x32:d=2 {options} {{}}");
    run_program("ffmpeg", &options, &[&cluster.get_path(name)]);
}

/// Writes a file `TEXT.srt` with one cue, and returns the option that reads it.
fn write_cue(cluster: &Cluster, text: &str) -> String {
    let document = format!("1\n00:00:01,000 --> 00:00:01,500\n{text}\n");
    fs::write(cluster.get_path(&format!("{text}.srt")), document).unwrap();
    format!("-i DIRECTORY/{text}.srt ")
}

/// Writes an export with one subtitle stream for each of `texts`.
fn generate_subtitled_export(cluster: &Cluster, name: &str, texts: &[&str], options: &str) {
    let inputs: String = texts.iter().map(|text| write_cue(cluster, text)).collect();
    let maps: String = (0..=texts.len()).map(|index| format!("-map {index} ")).collect();
    generate_export(cluster, name, &format!("{inputs} {maps} {options}"));
}

/// Returns the last line of each subtitle track of the latest revision.
fn list_cue_texts(cluster: &Cluster, title_id: &str) -> Vec<String> {
    let names: Vec<String> = serde_json::from_value(get_title(cluster)["tracks"].clone()).unwrap();
    let read_text = |name: &String| {
        let link = cluster.grant_link(title_id, &["--track", name]);
        let document = cluster.read_subtitles(cluster.download_link(&link, "download.vtt"));
        document.lines().last().unwrap().to_owned()
    };
    names.iter().filter(|name| name.starts_with("subtitle:")).map(read_text).collect()
}

#[test]
fn forced_subtitles_do_not_replace_the_complete_ones() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["Complete", "Sign"], "-disposition:s:1 forced");
    generate_subtitled_export(&cluster, "b.mkv", &["Signs"], "-disposition:s:0 forced");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    cluster.run_command(&["upload", "b.mkv", "--revision-of", title_id]);
    assert_eq!(list_cue_texts(&cluster, title_id), ["Complete", "Signs"]);
}

#[test]
fn reordered_subtitle_streams_replace_their_own_tracks_and_are_repaired() {
    let cluster = Cluster::start(1, 3);
    for (name, texts) in [("a.mkv", ["A1", "B1"]), ("b.mkv", ["B2", "A2"])] {
        let titles =
            [0, 1].map(|index| format!("-metadata:s:s:{index} title={}", &texts[index][..1]));
        generate_subtitled_export(&cluster, name, &texts, &titles.join(" "));
    }
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let revise = ["upload", "b.mkv", "--revision-of", title_id, "--rotate-keys"];
    let root = cluster.run_command(&revise)["merkle_root"].clone();
    let cluster = lose_all_packs(cluster);
    for _ in 0..2 {
        assert_eq!(cluster.run_command(&revise[..4])["merkle_root"], root);
    }
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B2"]);
}

#[test]
fn subtitles_keep_their_track_under_every_code_of_their_language() {
    for is_edit in [false, true] {
        let cluster = Cluster::start(1, 3);
        let options = "-c:s mov_text -metadata:s:s language=fra";
        generate_subtitled_export(&cluster, "a.mp4", &["Faulty"], options);
        generate_subtitled_export(&cluster, "b.mkv", &["Faulty"], "-metadata:s:s language=fre");
        write_cue(&cluster, "Corrected");
        let subtitle = "--subtitle=fr=Corrected.srt";
        let upload = &["upload", "a.mp4", subtitle][..if is_edit { 2 } else { 3 }];
        let first = cluster.run_command(upload);
        let title_id = first["title_id"].as_str().unwrap();
        let cluster = lose_all_packs(cluster);
        cluster.run_command(upload);
        if is_edit {
            cluster.run_command(&["edit", title_id, subtitle]);
        }
        assert_eq!(list_cue_texts(&cluster, title_id), ["Corrected"]);
        cluster.run_command(&["upload", "b.mkv", "--revision-of", title_id]);
        assert_eq!(list_cue_texts(&cluster, title_id), ["Corrected"]);
    }
}

#[test]
fn downloaded_subtitles_keep_their_times_when_they_are_added_again() {
    let cluster = Cluster::start(1, 3);
    generate_export(
        &cluster,
        "a.mp4",
        "-f lavfi -i sine=d=2 -vf trim=start=0.2 -fps_mode passthrough",
    );
    write_cue(&cluster, "One");
    let first = cluster.run_command(&["upload", "a.mp4", "--subtitle=en=One.srt"]);
    let title_id = first["title_id"].as_str().unwrap();
    let expected = download_subtitles(&cluster, title_id);
    assert!(expected.contains("00:00:00.800 -->"), "{expected}");
    cluster.run_command(&["edit", title_id, "--subtitle=en=download.vtt"]);
    assert_eq!(download_subtitles(&cluster, title_id), expected);
}

#[test]
fn stream_replaces_an_added_dub_but_not_its_later_correction() {
    let cluster = Cluster::start(1, 3);
    let options = "-f lavfi -i sine=d=2 -map 0 -map 1 -metadata:s:a:0 language=eng";
    generate_export(&cluster, "a.mp4", options);
    let options = format!("{options} -map 1 -metadata:s:a:1 language=fra");
    generate_export(&cluster, "b.mp4", &options);
    generate_export(&cluster, "c.mp4", &format!("{options} -metadata comment=copy"));
    run_program("ffmpeg", "-f lavfi -i sine=d=2 -ac 2 {}", &[&cluster.get_path("fr.wav")]);
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mp4"), &[]).title_id;
    let dub = "--audio=fr=fr.wav";
    for (command, expected_channels) in [
        (&["edit", title_id, dub][..], "1\n2\n"),
        (&["upload", "b.mp4", "--revision-of", title_id], "1\n1\n"),
        (&["edit", title_id, dub], "1\n2\n"),
        (&["upload", "c.mp4", "--revision-of", title_id], "1\n2\n"),
        (&["upload", "c.mp4", "--revision-of", title_id, "--rotate-keys", dub], "1\n2\n"),
        (&["edit", title_id, "--remove-track=audio:fr"], "1\n"),
        (&["upload", "b.mp4", "--revision-of", title_id], "1\n"),
    ] {
        let link = cluster.run_command(command)["link"].clone();
        let path = cluster.download_link(link.as_str().unwrap(), "download.mp4");
        let options = "-select_streams a -show_entries stream=channels -of csv=p=0 {}";
        assert_eq!(run_program("ffprobe", options, &[&path]), expected_channels, "{command:?}");
    }
}

#[test]
fn subtitle_option_overrides_later_streams_only_if_it_replaced_one() {
    for has_replaced_stream in [false, true] {
        let cluster = Cluster::start(1, 3);
        generate_export(&cluster, "a.mp4", "");
        for (name, text) in [("b.mkv", "Second"), ("c.mkv", "Third")] {
            generate_subtitled_export(&cluster, name, &[text], "-metadata:s:s language=fre");
        }
        write_cue(&cluster, "File");
        let first = cluster.upload_file(&cluster.get_path("a.mp4"), &["--subtitle=fr=File.srt"]);
        let revise = format!("--revision-of={}", first.title_id);
        if has_replaced_stream {
            cluster.run_command(&["upload", "b.mkv", &revise, "--subtitle=fre=File.srt"]);
        }
        cluster.run_command(&["upload", "c.mkv", &revise]);
        let expected = if has_replaced_stream { "File" } else { "Third" };
        assert_eq!(list_cue_texts(&cluster, &first.title_id), [expected]);
    }
}

#[test]
fn subtitle_file_does_not_replace_the_stream_of_another_track() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["A1", "B1"], "-metadata:s:s:1 title=B");
    generate_subtitled_export(&cluster, "b.mkv", &["B2"], "-metadata:s:s:0 title=B");
    write_cue(&cluster, "A2");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let revise = ["upload", "b.mkv", "--revision-of", title_id, "--subtitle=und=A2.srt"];
    let root = cluster.run_command(&revise)["merkle_root"].clone();
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B2"]);
    let cluster = lose_all_packs(cluster);
    // The first revision's packs hold the video.
    cluster.run_command(&["upload", "a.mkv"]);
    for _ in 0..2 {
        assert_eq!(cluster.run_command(&revise)["merkle_root"], root);
    }
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B2"]);
}

#[test]
fn replaced_stream_does_not_overwrite_a_track_with_the_same_title() {
    let cluster = Cluster::start(1, 3);
    for (name, texts) in [("a.mkv", ["A1", "B1"]), ("b.mkv", ["A1", "B2"])] {
        generate_subtitled_export(&cluster, name, &texts, "-metadata:s:s title=Cinema");
    }
    write_cue(&cluster, "A2");
    let subtitle = "--subtitle=und=A2.srt";
    let first = cluster.run_command(&["upload", "a.mkv", subtitle]);
    let title_id = first["title_id"].as_str().unwrap();
    let repeat = cluster.run_command(&["upload", "a.mkv", "--revision-of", title_id, subtitle]);
    assert_eq!(repeat["merkle_root"], first["merkle_root"]);
    // No revision has the replaced stream's cues, so nothing shows which stream has changed.
    let command = ["upload", "b.mkv", "--revision-of", title_id, subtitle];
    let choices = ["subtitle:und=subtitle:und", "subtitle:und:2=subtitle:und:2"];
    upload_with_choices(&cluster, &command, &choices);
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B2"]);
}

#[test]
fn subtitle_file_does_not_replace_an_untitled_hearing_impaired_stream() {
    for is_edit in [false, true] {
        let cluster = Cluster::start(1, 3);
        let options = "-metadata:s:s language=eng -disposition:s hearing_impaired";
        generate_subtitled_export(&cluster, "a.mkv", &["Sounds"], options);
        write_cue(&cluster, "Dialogue");
        let subtitle = "--subtitle=en=Dialogue.srt";
        let upload = &["upload", "a.mkv", subtitle][..if is_edit { 2 } else { 3 }];
        let first = cluster.run_command(upload);
        let title_id = first["title_id"].as_str().unwrap();
        let cluster = lose_all_packs(cluster);
        cluster.run_command(upload);
        if is_edit {
            cluster.run_command(&["edit", title_id, subtitle]);
        }
        let mut texts = list_cue_texts(&cluster, title_id);
        texts.sort();
        assert_eq!(texts, ["Dialogue", "Sounds"], "is_edit {is_edit}");
    }
}

#[test]
fn untitled_hearing_impaired_stream_replaces_its_own_track() {
    let cluster = Cluster::start(1, 3);
    let flag = |index| format!("-disposition:s:{index} hearing_impaired");
    generate_subtitled_export(&cluster, "a.mkv", &["A1", "B1"], &flag(1));
    generate_subtitled_export(&cluster, "b.mkv", &["B2"], &flag(0));
    generate_subtitled_export(&cluster, "c.mkv", &["B3"], &flag(0));
    write_cue(&cluster, "A2");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let (revise, choices) =
        (&*format!("--revision-of={title_id}"), ["subtitle:und=subtitle:und:2"]);
    upload_with_choices(&cluster, &["upload", "b.mkv", revise], &choices);
    assert_eq!(list_cue_texts(&cluster, title_id), ["A1", "B2"]);
    upload_with_choices(&cluster, &["upload", "c.mkv", revise, "--subtitle=und=A2.srt"], &choices);
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B3"]);
}

/// Requires that `command` is refused with a `--map` option for each of `choices`, and runs it with them.
fn upload_with_choices(cluster: &Cluster, command: &[&str], choices: &[&str]) {
    let mut arguments = command.to_vec();
    for choice in choices {
        cluster.assert_failure(command, &format!("--map {choice} "));
        arguments.extend(["--map", choice]);
    }
    cluster.run_command(&arguments);
}

#[test]
fn omitting_one_of_two_hearing_impaired_flags_swaps_no_tracks() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["A1", "B1"], "-disposition:s hearing_impaired");
    generate_subtitled_export(
        &cluster,
        "b.mkv",
        &["A2", "B2"],
        "-disposition:s:1 hearing_impaired",
    );
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let choices = ["subtitle:und=subtitle:und", "subtitle:und:2=subtitle:und:2"];
    upload_with_choices(&cluster, &["upload", "b.mkv", "--revision-of", title_id], &choices);
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B2"]);
}

#[test]
fn stream_with_the_earlier_cues_of_an_edited_track_replaces_no_other_track() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["A1", "B1"], "");
    generate_subtitled_export(&cluster, "b.mkv", &["B2", "A1"], "");
    write_cue(&cluster, "A2");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    cluster.run_command(&["edit", title_id, "--subtitle=und=A2.srt"]);
    let choices = ["subtitle:und=subtitle:und:2", "subtitle:und:2=subtitle:und"];
    upload_with_choices(&cluster, &["upload", "b.mkv", "--revision-of", title_id], &choices);
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B2"]);
}

#[test]
fn chosen_tracks_can_be_corrected_and_are_repaired_without_the_option() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["A1", "B1"], "");
    generate_subtitled_export(&cluster, "b.mkv", &["B2"], "");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let revise = ["upload", "b.mkv", "--revision-of", title_id];
    let revise_with = |option| cluster.run_command(&[&revise[..], &[option]].concat());
    upload_with_choices(&cluster, &revise, &["subtitle:und=subtitle:und"]);
    revise_with("--map=subtitle:und=subtitle:und:3");
    assert_eq!(list_cue_texts(&cluster, title_id), ["B2", "B1", "B2"]);
    // The mistakes were no edits, so they do not keep the first file's stream out.
    cluster.run_command(&[
        "upload",
        "a.mkv",
        "--revision-of",
        title_id,
        "--remove-track=subtitle:und:3",
    ]);
    let root = revise_with("--map=subtitle:und=subtitle:und:2")["merkle_root"].clone();
    assert_eq!(revise_with("--map=subtitle:und=subtitle:und:2")["merkle_root"], root);

    let cluster = lose_all_packs(cluster);
    cluster.run_command(&["upload", "a.mkv"]);
    for _ in 0..2 {
        assert_eq!(cluster.run_command(&revise)["merkle_root"], root);
    }
    assert_eq!(list_cue_texts(&cluster, title_id), ["A1", "B2"]);
}

#[test]
fn file_replaces_a_stream_with_invalid_text_in_a_revision_and_its_repair() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["A1"], "-c:s copy");
    fs::write(cluster.get_path("latin1.srt"), b"1\n00:00:01,000 --> 00:00:01,500\nCaf\xe9\n")
        .unwrap();
    generate_export(&cluster, "b.mkv", "-i DIRECTORY/latin1.srt -c:s copy -vf hflip");
    write_cue(&cluster, "A2");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let revise = ["upload", "b.mkv", "--revision-of", title_id, "--subtitle=und=A2.srt"];
    cluster.assert_failure(&revise[..4], "is not valid UTF-8");
    cluster.run_command(&revise);
    let cluster = lose_all_packs(cluster);
    cluster.run_command(&revise);
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2"]);
}

#[test]
fn equal_cues_outweigh_a_hearing_impaired_flag_that_moved() {
    for texts in [["A1", "B2"], ["A2", "B1"]] {
        let cluster = Cluster::start(1, 3);
        let flag = |index| format!("-disposition:s:{index} hearing_impaired");
        generate_subtitled_export(&cluster, "a.mkv", &["A1", "B1"], &flag(0));
        generate_subtitled_export(&cluster, "b.mkv", &texts, &flag(1));
        let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
        cluster.run_command(&["upload", "b.mkv", "--revision-of", title_id]);
        assert_eq!(list_cue_texts(&cluster, title_id), texts);
        generate_subtitled_export(&cluster, "c.mkv", &["A3", "B3"], &flag(1));
        cluster.run_command(&["upload", "c.mkv", "--revision-of", title_id]);
        assert_eq!(list_cue_texts(&cluster, title_id), ["A3", "B3"]);
    }
}

#[test]
fn forced_track_that_is_titled_with_its_language_does_not_resemble_an_untitled_stream() {
    let cluster = Cluster::start(1, 3);
    let language = "-metadata:s:s language=eng";
    let options = format!(
        "{language} -metadata:s:s:0 title=Dialogue -metadata:s:s:1 title=English -disposition:s:1 forced"
    );
    generate_subtitled_export(&cluster, "a.mkv", &["A1", "B1"], &options);
    generate_subtitled_export(&cluster, "b.mkv", &["A2"], language);
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    cluster.run_command(&["upload", "b.mkv", "--revision-of", title_id]);
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B1"]);
}

#[test]
fn streams_with_one_title_are_matched_by_their_cues() {
    let cluster = Cluster::start(1, 3);
    let exports = [("a.mkv", &["A1", "B1"][..]), ("b.mkv", &["B1"]), ("c.mkv", &["B1", "A2"])];
    for (name, texts) in exports {
        generate_subtitled_export(&cluster, name, texts, "-metadata:s:s title=Cinema");
    }
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    for (name, expected) in [("b.mkv", ["A1", "B1"]), ("c.mkv", ["A2", "B1"])] {
        cluster.run_command(&["upload", name, "--revision-of", title_id]);
        assert_eq!(list_cue_texts(&cluster, title_id), expected, "{name}");
    }
}

#[test]
fn forced_stream_does_not_replace_a_track_that_was_flagged_by_mistake() {
    for (is_flag_restored, text) in [(true, "A2"), (false, "A1")] {
        let cluster = Cluster::start(1, 3);
        generate_subtitled_export(&cluster, "a.mkv", &["A1"], "");
        generate_subtitled_export(&cluster, "b.mkv", &["A1"], "-disposition:s forced");
        generate_subtitled_export(&cluster, "c.mkv", &[text, "B1"], "-disposition:s:1 forced");
        let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
        for name in
            ["b.mkv"].into_iter().chain(is_flag_restored.then_some("a.mkv")).chain(["c.mkv"])
        {
            cluster.run_command(&["upload", name, "--revision-of", title_id]);
        }
        assert_eq!(list_cue_texts(&cluster, title_id), [text, "B1"]);
    }
}

#[test]
fn removal_with_an_export_that_lacks_the_tracks_keeps_only_earlier_streams_out() {
    let cluster = Cluster::start(1, 3);
    let inputs = format!("-f lavfi -i sine=d=2 {} -map 0 -map 1", write_cue(&cluster, "One"));
    generate_export(&cluster, "a.mkv", &format!("{inputs} -map 1"));
    generate_export(&cluster, "b.mkv", &format!("{inputs} -vf hflip"));
    generate_export(
        &cluster,
        "c.mkv",
        &format!("{inputs} -map 1 -map 2 -metadata:s:s language=eng -vf vflip"),
    );
    let first = cluster.upload_file(&cluster.get_path("a.mkv"), &["--subtitle=eng=One.srt"]);
    let revise = format!("--revision-of={}", first.title_id);
    cluster.run_command(&[
        "upload",
        "b.mkv",
        &revise,
        "--remove-track=audio:2",
        "--remove-track=subtitle:eng",
    ]);
    cluster.run_command(&["upload", "c.mkv", &revise]);
    assert_eq!(get_title(&cluster)["tracks"], json!(["video", "audio", "subtitle:eng"]));
}

#[test]
fn removal_with_an_export_that_lacks_the_tracks_admits_streams_with_other_titles() {
    let cluster = Cluster::start(1, 3);
    for (name, title, frequency) in
        [("a.mkv", "Commentary", 500), ("c.mkv", "Commentary", 600), ("d.mkv", "Description", 700)]
    {
        let options = format!(
            "-f lavfi -i sine=d=2 -f lavfi -i sine={frequency}:d=2 {} -map 0 -map 1 -map 2 -map 3 \
             -metadata:s:a:1 title={title} -metadata:s:s title={title}",
            write_cue(&cluster, &format!("Cue{frequency}"))
        );
        generate_export(&cluster, name, &options);
    }
    generate_export(&cluster, "b.mkv", "-f lavfi -i sine=d=2 -vf hflip");
    let title_id = cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let revise = format!("--revision-of={title_id}");
    let (audio, subtitles) = ("--remove-track=audio:2", "--remove-track=subtitle:und");
    cluster.run_command(&["upload", "b.mkv", &revise, audio, subtitles]);
    cluster.run_command(&["upload", "c.mkv", &revise]);
    assert_eq!(get_title(&cluster)["tracks"], json!(["video", "audio"]));
    upload_with_choices(
        &cluster,
        &["upload", "d.mkv", &revise],
        &["audio:2=audio:3", "subtitle:und=subtitle:und:2"],
    );
    assert_eq!(
        get_title(&cluster)["tracks"],
        json!(["video", "audio", "audio:3", "subtitle:und:2"])
    );
}

#[test]
fn stream_with_a_restored_forced_flag_replaces_its_track() {
    for [original, changed] in [["0", "forced"], ["forced", "0"]] {
        let cluster = Cluster::start(1, 3);
        for (name, text, disposition) in
            [("a.mkv", "A1", original), ("b.mkv", "A1", changed), ("c.mkv", "A2", original)]
        {
            let options = format!("-metadata:s:s title=Cinema -disposition:s {disposition}");
            generate_subtitled_export(&cluster, name, &[text], &options);
        }
        let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
        for name in ["b.mkv", "c.mkv"] {
            cluster.run_command(&["upload", name, "--revision-of", title_id]);
        }
        assert_eq!(list_cue_texts(&cluster, title_id), ["A2"], "disposition {original}");
    }
}

#[test]
fn downloaded_subtitles_keep_their_times_in_an_export_with_an_audio_lead() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["One"], "-metadata:s:s language=en");
    let options = "-f lavfi -i sine=d=2 -vf trim=start=0.2 -fps_mode passthrough";
    generate_export(&cluster, "b.mp4", options);
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let (expected, subtitle) =
        (download_subtitles(&cluster, title_id), "--subtitle=en=download.vtt");
    cluster.run_command(&["upload", "b.mp4", "--revision-of", title_id, subtitle]);
    assert_eq!(download_subtitles(&cluster, title_id), expected);
}

/// Saves an English film with an added dub, and returns its title ID. Also writes `b.mp4` and
/// `c.mp4`, whose default stream is French. Only `c.mp4` has other keyframes.
fn upload_dubbed_film(cluster: &Cluster) -> String {
    let streams = "-map 1 -metadata:s:a:0 language=fra";
    for (name, streams, keyframe_s) in
        [("a.mp4", "", 2.0), ("b.mp4", streams, 2.0), ("c.mp4", streams, 2.4)]
    {
        let options = format!(
            "-f lavfi -i testsrc2=s=32x32:d=5 -f lavfi -i sine=d=5 -map 0 -map 1 \
             -metadata:s:a language=eng {streams} -force_key_frames 0,{keyframe_s} {{}}"
        );
        run_program("ffmpeg", &options, &[&cluster.get_path(name)]);
    }
    run_program("ffmpeg", "-f lavfi -i sine=600:d=5 {}", &[&cluster.get_path("fr.wav")]);
    let title_id = cluster.upload_file(&cluster.get_path("a.mp4"), &[]).title_id;
    cluster.run_command(&["edit", &title_id, "--audio=fr=fr.wav"]);
    title_id
}

#[test]
fn default_stream_that_replaces_an_added_dub_becomes_the_default() {
    let cluster = Cluster::start(1, 3);
    let title_id = upload_dubbed_film(&cluster);
    for name in ["b.mp4", "a.mp4"] {
        let link = cluster.upload_file(&cluster.get_path(name), &["--revision-of", &title_id]).link;
        let path = cluster.download_link(&link, "download.mp4");
        let options = "-select_streams a -show_entries stream_tags=language -of csv=p=0 {}";
        assert_eq!(run_program("ffprobe", options, &[&path]), "fra\neng\n", "{name}");
    }
}

#[test]
fn audio_file_that_replaces_the_default_stream_stays_the_default() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*upload_dubbed_film(&cluster);
    cluster.run_command(&["upload", "b.mp4", "--revision-of", title_id]);
    let expected = get_title(&cluster)["tracks"].clone();
    assert_eq!(expected[1], "audio:fr");
    for name in ["b.mp4", "c.mp4"] {
        cluster.run_command(&["upload", name, "--revision-of", title_id, "--audio=fr=fr.wav"]);
        assert_eq!(get_title(&cluster)["tracks"], expected, "{name}");
    }
}

#[test]
fn export_with_other_keyframes_cannot_keep_a_corrected_dub() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*upload_dubbed_film(&cluster);
    cluster.run_command(&["upload", "b.mp4", "--revision-of", title_id]);
    cluster.run_command(&["edit", title_id, "--audio=fr=fr.wav"]);
    let revise = ["upload", "c.mp4", "--revision-of", title_id, "--audio=fr=fr.wav"];
    cluster.assert_failure(&revise[..4], "track audio:fr does not fit the new video's segments");
    cluster.run_command(&revise);
}

#[test]
fn export_with_other_keyframes_is_asked_for_an_audio_stream_that_it_lacks() {
    let cluster = Cluster::start(1, 3);
    let inputs = "-f lavfi -i sine=d=1.9 -map 0 -map 1";
    generate_export(&cluster, "a.mp4", &format!("{inputs} -map 1"));
    generate_export(&cluster, "b.mp4", &format!("{inputs} -vf fps=50 -t 1.98"));
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mp4"), &[]).title_id;
    cluster.assert_failure(
        &["upload", "b.mp4", "--revision-of", title_id, "--map=audio=audio"],
        "audio:2 does not fit the new video's segments: export the film with that stream",
    );
}

#[test]
fn untitled_audio_description_replaces_its_own_track() {
    let cluster = Cluster::start(1, 3);
    let inputs = "-f lavfi -i sine=d=2 -map 0 -map 1";
    let options = format!("{inputs} -map 1 -c:a flac -disposition:a:1 visual_impaired");
    generate_export(&cluster, "a.mkv", &options);
    let options = format!("{inputs} -c:a flac -af volume=0.5 -disposition:a visual_impaired");
    generate_export(&cluster, "b.mkv", &options);
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let read_tracks = || {
        let path = cluster.download_link(&cluster.grant_link(title_id, &[]), "download.mkv");
        [0, 1].map(|index| {
            run_program("ffmpeg", &format!("-i {{}} -map 0:a:{index} -f md5 -"), &[&path])
        })
    };
    let [mix, description] = read_tracks();
    upload_with_choices(
        &cluster,
        &["upload", "b.mkv", "--revision-of", title_id],
        &["audio=audio:2"],
    );
    let actual = read_tracks();
    assert_eq!((actual[0] == mix, actual[1] == description), (true, false));
}

#[test]
fn repair_that_names_an_inherited_file_keeps_the_latest_revision() {
    let cluster = Cluster::start(1, 3);
    for (name, options) in [("a.mp4", ""), ("b.mp4", "-vf hflip"), ("c.mp4", "-t 1.6")] {
        generate_export(&cluster, name, options);
    }
    write_cue(&cluster, "One");
    let subtitle = "--subtitle=en=One.srt";
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mp4"), &[]).title_id;
    let root = cluster.run_command(&["edit", title_id, subtitle])["merkle_root"].clone();
    let cluster = lose_all_packs(cluster);
    let repaired_root = cluster.run_command(&["upload", "a.mp4", subtitle])["merkle_root"].clone();

    let revise = ["upload", "b.mp4", "--revision-of", title_id, subtitle];
    let link = cluster.run_command(&revise[..4])["link"].clone();
    let recut = cluster.run_command(&["upload", "c.mp4", "--revision-of", title_id, subtitle]);
    let cluster = lose_all_packs(cluster);
    cluster.assert_failure(&revise, "a repair never changes the latest revision");
    assert_eq!(get_title(&cluster)["merkle_root"], recut["merkle_root"]);
    cluster.download_link(link.as_str().unwrap(), "download.mp4");
    assert_eq!(repaired_root, root);
}

#[test]
fn repeated_edit_whose_revision_is_lost_does_not_change_a_later_export() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["One"], "");
    generate_export(&cluster, "b.mp4", "-t 1.6");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let edit = ["edit", title_id, "--remove-track=subtitle:und", "--name=a"];
    cluster.run_command(&edit[..3]);
    let cluster = lose_all_packs(cluster);
    cluster.run_command(&["upload", "b.mp4", "--revision-of", title_id, "--subtitle=und=One.srt"]);
    cluster.assert_failure(&edit[..3], "links to revision 2 cannot read video");
    assert_eq!(list_cue_texts(&cluster, title_id), ["One"]);
    cluster.run_command(&edit);
    assert_eq!(get_title(&cluster)["tracks"], json!(["video"]));
}

#[test]
fn first_command_repairs_a_title_that_was_renamed() {
    let cluster = Cluster::start(1, 3);
    generate_export(&cluster, "a.mp4", "");
    let first = cluster.upload_file(&cluster.get_path("a.mp4"), &["--name=Draft"]);
    cluster.run_command(&["edit", &first.title_id, "--name=Final"]);
    let cluster = lose_all_packs(cluster);
    cluster.run_command(&["upload", "a.mp4", "--name=Draft"]);
    cluster.download_link(&first.link, "download.mp4");
    for options in [&["--name=Other"][..], &["--name=Draft", "--rotate-keys"]] {
        cluster.assert_failure(&[&["upload", "a.mp4"], options].concat(), "one file is one title");
    }
    assert_eq!(get_title(&cluster)["name"], "Final");
}

/// Writes `en.vtt`, and `a.mp4` and `b.mkv`, which differ in their keyframes and audio leads.
fn generate_exports_with_other_leads(cluster: &Cluster) {
    let chapters = cluster.get_path("chapters.txt");
    let text =
        [0, 4].map(|start| format!("[CHAPTER]\nTIMEBASE=1/1\nSTART={start}\nEND={}\n", start + 4));
    fs::write(&chapters, format!(";FFMETADATA1\n{}", text.concat())).unwrap();
    // In Matroska, the AAC delay of 32 ms counts as an audio lead.
    for (name, interval) in [("a.mp4", 50), ("b.mkv", 51)] {
        let options = format!(
            "-f lavfi -i testsrc2=s=32x32:r=25 -f lavfi -i sine=r=32000 -i {{}} -map_chapters 2 -t 8 \
             -c:a aac -g {interval} -sc_threshold 0 {{}}"
        );
        run_program("ffmpeg", &options, &[&chapters, &cluster.get_path(name)]);
    }
    fs::write(cluster.get_path("en.vtt"), create_subtitles("Cue", &[1, 2])).unwrap();
}

#[test]
fn repair_reproduces_copied_subtitles_whatever_the_export_s_options() {
    let cluster = Cluster::start(1, 3);
    generate_exports_with_other_leads(&cluster);
    let (subtitle, encoding) = ("--subtitle=en=en.vtt", "--subtitle-encoding=de=latin1");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mp4"), &[subtitle]).title_id;
    let revise = ["upload", "b.mkv", "--revision-of", title_id, encoding, subtitle];
    let link = cluster.run_command(&revise[..5])["link"].clone();
    let cluster = lose_all_packs(cluster);
    cluster.assert_failure(&revise, "lost packs were restored");
    cluster.download_link(link.as_str().unwrap(), "download.mp4");
}

#[test]
fn repair_reproduces_subtitles_that_an_export_with_another_audio_lead_copied() {
    let cluster = Cluster::start(1, 3);
    generate_exports_with_other_leads(&cluster);
    let subtitle = "--subtitle=en=en.vtt";
    let first = cluster.run_command(&["upload", "a.mp4", subtitle]);
    let title_id = first["title_id"].as_str().unwrap();
    let revise = ["upload", "b.mkv", "--revision-of", title_id, subtitle];
    cluster.run_command(&revise[..4]);
    let link = cluster.grant_link(title_id, &["--track=subtitle:en"]);
    let expected = download_subtitles(&cluster, title_id);

    let cluster = lose_all_packs(cluster);
    assert_ne!(cluster.run_command(&revise)["healed_pack_count"], 0);
    assert_eq!(cluster.read_subtitles(cluster.download_link(&link, "copy.vtt")), expected);
    // The latest revision has the named file, shifted by the export's lead.
    assert_ne!(download_subtitles(&cluster, title_id), expected);
}

#[test]
fn repair_copies_subtitle_streams_from_the_earlier_revision_again() {
    let cluster = Cluster::start(1, 3);
    let texts = ["First", "Second", "Forced"];
    let inputs: String = texts.iter().map(|text| write_cue(&cluster, text)).collect();
    let streams = format!("{inputs} -map 0 -map 1 -map 2 -map 3 -disposition:s:2 forced");
    generate_export(&cluster, "a.mkv", &streams);
    // Each export ends 20 ms before its predecessor, so each copies the subtitles.
    generate_export(&cluster, "b.mp4", "-vf fps=50 -t 1.98");
    generate_export(&cluster, "c.mp4", "-vf fps=50 -t 1.96");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let [second, third] =
        ["b.mp4", "c.mp4"].map(|name| ["upload", name, "--revision-of", title_id]);
    let link = cluster.run_command(&second)["link"].clone();
    cluster.run_command(&["edit", title_id, "--name=Final"]);
    cluster.run_command(&third);
    let expected = get_title(&cluster);

    let cluster = lose_all_packs(cluster);
    cluster.run_command(&["upload", "a.mkv"]);
    cluster.assert_failure(&second, "a repair never changes the latest revision");
    cluster.download_link(link.as_str().unwrap(), "download.mkv");
    cluster.run_command(&third);
    assert_eq!(get_title(&cluster), expected);
    assert_eq!(list_cue_texts(&cluster, title_id), texts);
}

#[test]
fn repair_copies_corrected_subtitles_again_although_the_export_has_their_stream() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "a.mkv", &["Outdated"], "");
    generate_subtitled_export(&cluster, "b.mkv", &["Outdated"], "-vf fps=50 -t 1.98");
    write_cue(&cluster, "Corrected");
    let title_id = &*cluster.upload_file(&cluster.get_path("a.mkv"), &[]).title_id;
    let revise = ["upload", "b.mkv", "--revision-of", title_id];
    cluster.run_command(&["edit", title_id, "--subtitle=und=Corrected.srt"]);
    let earlier_records = list_records(&cluster);
    cluster.run_command(&revise);
    let expected = get_title(&cluster);
    assert_eq!(expected["tracks"], json!(["video", "subtitle:und"]));

    for path in list_records(&cluster).difference(&earlier_records) {
        fs::remove_file(path).unwrap();
    }
    let cluster = cluster.crash_and_restart();
    cluster.run_command(&revise);
    assert_eq!(get_title(&cluster), expected);
    assert_eq!(list_cue_texts(&cluster, title_id), ["Corrected"]);
}

#[test]
fn repair_restores_a_default_rendition_that_no_option_can_name() {
    let cluster = Cluster::start(1, 3);
    let options = "-f lavfi -i testsrc2=s=320x54:d=1,noise=alls=90:allf=t -b:v 3M {}";
    run_program("ffmpeg", options, &[&cluster.get_path("film.mp4")]);
    let title_id = cluster.upload_file(&cluster.get_path("film.mp4"), &[]).title_id;
    let link = cluster.grant_link(&title_id, &["--track=video:54p"]);
    let cluster = lose_all_packs(cluster);
    cluster.run_command(&["upload", "film.mp4"]);
    cluster.download_link(&link, "download.mp4");
}

#[test]
fn revision_that_repairs_a_title_also_renames_it() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("film.mp4");
    run_program("ffmpeg", "-f lavfi -i testsrc2=s=32x32:d=1 {}", &[&path]);
    let upload = cluster.upload_file(&path, &[]);
    let cluster = lose_all_packs(cluster);
    cluster.upload_file(&path, &["--revision-of", &upload.title_id, "--name=Final"]);
    assert_eq!(get_title(&cluster)["name"], "Final");
    cluster.download_link(&upload.link, "download.mp4");
}

#[test]
fn raw_revision_of_another_length_sends_only_its_new_chunks() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("master.bin");
    fs::write(&path, vec![1; 3 << 20]).unwrap();
    let title_id = cluster.upload_file(&path, &["--raw"]).title_id;
    let options = ["--raw", "--revision-of", &title_id];
    for (length_mib, expected_count) in [(5, 2), (3, 0), (6, 1)] {
        fs::write(&path, vec![1; length_mib << 20]).unwrap();
        let actual_count = cluster.upload_file(&path, &options).new_chunk_count;
        assert_eq!(actual_count, expected_count, "length_mib {length_mib}");
    }
    let cluster = lose_all_packs(cluster);
    let download = cluster.download_link(&cluster.upload_file(&path, &options).link, "copy.bin");
    assert!(fs::read(download).unwrap() == fs::read(path).unwrap());
}

/// Writes a film whose bit rate calls for the default renditions.
fn generate_heavy_film(cluster: &Cluster, name: &str, duration_s: u32) {
    let options = format!(
        "-f lavfi -i testsrc2=s=1280x720:r=25:d={duration_s} -c:v libx264 -preset ultrafast -b:v 4M -g 25 {{}}"
    );
    run_program("ffmpeg", &options, &[&cluster.get_path(name)]);
}

#[test]
fn revision_of_a_title_without_renditions_adds_none() {
    let cluster = Cluster::start(1, 3);
    generate_heavy_film(&cluster, "first.mp4", 1);
    generate_heavy_film(&cluster, "second.mp4", 2);
    let title_id =
        cluster.upload_file(&cluster.get_path("first.mp4"), &["--no-renditions"]).title_id;
    cluster.run_command(&["upload", "second.mp4", "--revision-of", &title_id]);
    assert_eq!(get_title(&cluster)["tracks"], json!(["video"]));
}

#[test]
fn repeated_upload_removes_the_work_of_a_run_that_failed_after_its_commit() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=3", "--archive=archive"], &[]);
    generate_heavy_film(&cluster, "film.mp4", 1);
    let temporary_directory = cluster.get_path("temporary");
    fs::create_dir(&temporary_directory).unwrap();
    let mut command = cluster.create_command(&["upload", "film.mp4"]);
    command.env("TMPDIR", &temporary_directory);
    let description = fs::read(cluster.get_path("cluster/cluster.json")).unwrap();
    let description: Value = serde_json::from_slice(&description).unwrap();
    let archive: Node = serde_json::from_value(description["archive"].clone()).unwrap();
    archive.send_signal(Signal::STOP);
    let interrupted = ChildGuard(command.spawn().unwrap());
    wait_until("the revision is committed", || !get_title(&cluster).is_null());
    drop(interrupted);
    assert_eq!(fs::read_dir(&temporary_directory).unwrap().count(), 1);
    archive.send_signal(Signal::CONT);
    assert!(command.output().unwrap().status.success());
    assert_eq!(fs::read_dir(&temporary_directory).unwrap().count(), 0);
}

#[test]
fn title_can_be_edited_after_an_earlier_deletion_was_undone() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=3", "--archive=archive"], &[]);
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    fs::copy(cluster.get_config_path(), cluster.get_path("second.toml")).unwrap();
    let [first, _] = [(); 2].map(|()| {
        let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
        cluster.run_command(&["--config=second.toml", "delete", &upload.title_id, "--force"]);
        upload
    });
    cluster.run_command(&["undelete", &first.title_id, "--root", &first.merkle_root]);
    cluster.run_command(&["edit", &first.title_id, "--name=First"]);
    cluster.run_command(&["--config=second.toml", "edit", &first.title_id, "--name=Second"]);
}

#[test]
fn incomplete_ticket_id_is_refused() {
    let cluster = Cluster::start(1, 3);
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    let title_id = &*cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]).title_id;
    let grant = cluster.run_command(&["grant", title_id]);
    let ticket_id = grant["ticket_id"].as_str().unwrap();
    cluster.assert_failure(&["revoke", title_id, "--ticket", &ticket_id[..15]], "16 hexadecimal");
    cluster.run_command(&["revoke", title_id, "--ticket", ticket_id]);
}

#[test]
fn upload_waits_longer_for_its_first_answer_than_other_commands() {
    let cluster = Cluster::start(1, 3);
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    cluster.routers[0].send_signal(Signal::STOP);
    cluster.assert_failure(&["upload", "--raw", "master.bin"], "not saved: no result within 30 s");
    cluster.routers[0].send_signal(Signal::CONT);
}

#[test]
fn encoded_hdr_film_is_repaired_after_its_h264_rendition_was_removed() {
    let cluster = Cluster::start(1, 3);
    let source = "-f lavfi -i testsrc2=s=160x96:d=3 -c:v prores \
        -vf setparams=color_primaries=bt2020:colorspace=bt2020nc:color_trc=arib-std-b67 {}";
    run_program("ffmpeg", source, &[&cluster.get_path("hdr.mov")]);
    let first = cluster.upload_file(&cluster.get_path("hdr.mov"), &["--rendition=64p"]);
    let expected = hash_frames("", &cluster.download_link(&first.link, "before.mp4"));
    let edit = cluster.run_command(&["edit", &first.title_id, "--remove-track=video:96p"]);

    let cluster = lose_all_packs(cluster);
    assert_ne!(cluster.run_command(&["upload", "hdr.mov"])["healed_pack_count"], 0);
    for (link, name) in [(&*first.link, "first.mp4"), (edit["link"].as_str().unwrap(), "edit.mp4")]
    {
        assert_eq!(hash_frames("", &cluster.download_link(link, name)), expected);
    }
}

#[test]
fn rotation_with_a_later_export_needs_its_title() {
    let cluster = Cluster::start(1, 3);
    generate_export(&cluster, "first.mp4", "");
    generate_export(&cluster, "second.mp4", "-vf negate");
    let title_id = &*cluster.upload_file(&cluster.get_path("first.mp4"), &[]).title_id;
    cluster.run_command(&["upload", "second.mp4", "--revision-of", title_id]);
    cluster.assert_failure(&["upload", "second.mp4", "--rotate-keys"], "--revision-of");
    assert_eq!(cluster.run_command(&["list"])["titles"].as_array().unwrap().len(), 1);
}

#[test]
fn equal_streams_that_both_changed_need_a_choice() {
    let cluster = Cluster::start(1, 3);
    generate_subtitled_export(&cluster, "first.mkv", &["A", "B"], "");
    generate_subtitled_export(&cluster, "second.mkv", &["B2", "A2"], "");
    let title_id = &*cluster.upload_file(&cluster.get_path("first.mkv"), &[]).title_id;
    let choices = ["subtitle:und=subtitle:und:2", "subtitle:und:2=subtitle:und"];
    upload_with_choices(&cluster, &["upload", "second.mkv", "--revision-of", title_id], &choices);
    assert_eq!(list_cue_texts(&cluster, title_id), ["A2", "B2"]);
}

#[test]
fn hevc_export_gets_its_h264_rendition_although_that_size_was_removed() {
    let cluster = Cluster::start(1, 3);
    generate_export(&cluster, "first.mp4", "-s 128x128");
    generate_export(&cluster, "hevc.mp4", "-s 64x64 -c:v libx265 -x265-params log-level=error");
    let first = cluster.upload_file(&cluster.get_path("first.mp4"), &["--rendition=64p"]);
    cluster.run_command(&["edit", &first.title_id, "--remove-track=video:64p"]);
    cluster.run_command(&["upload", "hevc.mp4", "--revision-of", &first.title_id]);
    let removal = ["edit", &first.title_id, "--remove-track=video:64p"];
    cluster.assert_failure(&removal, "only H.264 track");
    assert_eq!(get_title(&cluster)["tracks"], json!(["video", "video:64p"]));
}

#[test]
fn encoding_of_an_embedded_stream_can_be_corrected_repeatedly() {
    let cluster = Cluster::start(1, 3);
    fs::write(cluster.get_path("a.srt"), b"1\n00:00:01,000 --> 00:00:01,500\n\xc4\xe0\n").unwrap();
    generate_export(&cluster, "a.mkv", "-i DIRECTORY/a.srt -c:s copy -metadata:s:s language=rus");
    let path = cluster.get_path("a.mkv");
    let title_id = &*cluster.upload_file(&path, &["--subtitle-encoding=rus=latin1"]).title_id;
    for option in ["--subtitle-encoding=rus=koi8-r", "--subtitle-encoding=rus=windows-1251"] {
        cluster.upload_file(&path, &["--revision-of", title_id, option]);
    }
    assert_eq!(list_cue_texts(&cluster, title_id), ["Да"]);
}

#[test]
fn download_prefers_a_copy_with_wide_pixels_to_its_rendition() {
    let cluster = Cluster::start(1, 3);
    let options = "-s 64x64 -aspect 2 -c:v libx265 -x265-params log-level=error";
    generate_export(&cluster, "a.mp4", options);
    let link = cluster.upload_file(&cluster.get_path("a.mp4"), &[]).link;
    assert_eq!(get_title(&cluster)["tracks"], json!(["video", "video:64p"]));
    let reply = cluster.run_command(&["download", &link, "--output", "download.mp4"]);
    assert_eq!(reply["tracks"], json!(["video"]));
}
