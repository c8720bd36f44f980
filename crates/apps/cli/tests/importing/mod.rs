//! A repeated `import` applies what its rows have changed, and undoes nothing else.

use std::fs;

use blindcast_client::{
    ClientConfig,
    importing::{ExpectedTitle, identify_film, save_or_repair_film},
};
use blindcast_holder_core::store::parse_record_name;
use blindcast_media::{PackageOptions, TrackFile};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{ChildGuard, Cluster, run_program, wait_until};

/// Writes the film `NAME.mp4` to the catalog's directory.
fn generate_film(cluster: &Cluster, name: &str, duration_s: u32) {
    fs::create_dir_all(cluster.get_path("catalog")).unwrap();
    let options =
        format!("-f lavfi -i testsrc2=s=32x32:d={duration_s} -metadata title={name} {{}}");
    run_program("ffmpeg", &options, &[&cluster.get_path(&format!("catalog/{name}.mp4"))]);
}

fn write_cue(cluster: &Cluster, name: &str, text: &[u8]) {
    let document = [b"1\n00:00:00,100 --> 00:00:00,900\n", text, b"\n"].concat();
    fs::write(cluster.get_path(&format!("catalog/{name}.srt")), document).unwrap();
}

const IMPORT: [&str; 2] = ["import", "catalog/catalog.csv"];

fn write_catalog(cluster: &Cluster, text: &str) {
    fs::write(cluster.get_path(IMPORT[1]), text).unwrap();
}

/// Returns the title ID of each row that is on sale.
#[track_caller]
fn import_catalog(cluster: &Cluster, text: &str, options: &[&str]) -> Vec<String> {
    write_catalog(cluster, text);
    let reply = cluster.run_command(&[&IMPORT, options].concat());
    let titles = reply["titles"].as_array().unwrap().iter();
    titles.map(|title| title["title_id"].as_str().unwrap().into()).collect()
}

fn fetch_listing(cluster: &Cluster, title_id: &str) -> Value {
    let base_url: reqwest::Url = cluster.storefront.url.as_ref().unwrap().parse().unwrap();
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let request = client.get(base_url.join(&format!("api/titles/{title_id}")).unwrap());
    request.send().unwrap().json().unwrap()
}

fn fetch_price(cluster: &Cluster, title_id: &str) -> Option<String> {
    Some(fetch_listing(cluster, title_id)["offers"][0]["price"].as_str()?.into())
}

fn download_cue(cluster: &Cluster, title_id: &str, track: &str) -> String {
    let link = cluster.grant_link(title_id, &["--track", track]);
    let document = cluster.read_subtitles(cluster.download_link(&link, "download.vtt"));
    document.lines().last().unwrap().into()
}

#[test]
fn moved_catalog_applies_only_its_changed_cells() {
    let cluster = Cluster::start(1, 3);
    ["a", "b", "c", "d"].into_iter().for_each(|name| generate_film(&cluster, name, 1));
    let ids = import_catalog(&cluster, "file,price,name\na.mp4,3,A\nb.mp4,3,B\nc.mp4,3,C", &[]);
    cluster.run_command(&["publish", &ids[0], "--offer=film=9"]);
    cluster.run_command(&["unpublish", &ids[1]]);
    cluster.run_command(&["delete", &ids[2], "--yes"]);
    // The copies have other paths and modification times.
    fs::create_dir(cluster.get_path("catalog/films")).unwrap();
    for name in ["a", "b", "c"] {
        let [from, to] = ["", "films/"].map(|prefix| format!("catalog/{prefix}{name}.mp4"));
        fs::copy(cluster.get_path(&from), cluster.get_path(&to)).unwrap();
    }
    let rows = "file,price,name\nfilms/a.mp4,3,New\nfilms/b.mp4,3,New\nfilms/c.mp4,3,New\nd.mp4,3";
    let new_ids = import_catalog(&cluster, rows, &[]);

    assert_eq!(fetch_price(&cluster, &ids[0]).unwrap(), "9.00 EUR");
    assert_eq!(fetch_listing(&cluster, &ids[0])["name"], "New");
    assert_eq!(fetch_price(&cluster, &ids[1]), None);
    assert_eq!(cluster.run_command(&["list"])["titles"].as_array().unwrap().len(), 3);
    assert_eq!((new_ids.len(), &new_ids[0]), (2, &ids[0]));

    // A repeat runs neither ffmpeg nor ffprobe.
    let output = cluster.create_command(&IMPORT).env("PATH", "").output().unwrap();
    assert!(output.status.success(), "{output:?}");

    // A row that returns to a replaced film is a new row.
    import_catalog(&cluster, "file,price\nd.mp4,3", &[]);
    import_catalog(&cluster, "file,price\nb.mp4,3", &[]);
    assert_eq!(fetch_price(&cluster, &ids[1]).unwrap(), "3.00 EUR");
}

#[test]
fn row_without_recorded_cells_fails_until_it_equals_its_listing() {
    let cluster = Cluster::start(1, 3);
    generate_film(&cluster, "a", 1);
    run_program(
        "ffmpeg",
        "-f lavfi -i color -frames:v 1 {}",
        &[&cluster.get_path("catalog/a.png")],
    );
    let create_text = |price, year| format!("file,price,year,poster\na.mp4,{price},{year},a.png");
    let id = &import_catalog(&cluster, &create_text(3, 1990), &[])[0];
    cluster.run_command(&["publish", id, "--offer=film=9"]);
    // Release 0.4.0 recorded only a hash of each step's inputs.
    let steps = serde_json::json!({ "publish 0": id }).to_string();
    fs::write(cluster.get_path("catalog/catalog.csv.progress"), steps).unwrap();

    write_catalog(&cluster, &create_text(3, 1991));
    cluster.assert_failure(&IMPORT, "differs in [price, year]");
    assert_eq!(fetch_price(&cluster, id).unwrap(), "9.00 EUR");
    import_catalog(&cluster, &create_text(9, 1990), &[]);
    import_catalog(&cluster, &create_text(5, 1990), &[]);
    assert_eq!(fetch_price(&cluster, id).unwrap(), "5.00 EUR");
}

#[test]
fn recorded_film_that_the_catalog_never_deleted_is_saved() {
    let cluster = Cluster::start(1, 3);
    generate_film(&cluster, "a", 1);
    // The progress file is newer than the catalog, as after a restore from a backup.
    let config = ClientConfig::load(Some(&cluster.get_config_path()));
    let path = cluster.get_path("catalog/a.mp4");
    let id = identify_film(&config.unwrap(), &path).unwrap();
    let steps = serde_json::json!({ "publish 0": id }).to_string();
    fs::write(cluster.get_path("catalog/catalog.csv.progress"), steps).unwrap();

    assert_eq!(import_catalog(&cluster, "file,price\na.mp4,3", &[]), [id.to_string()]);
    assert_eq!(fetch_price(&cluster, &id.to_string()).unwrap(), "3.00 EUR");
}

/// Replaces the cluster's only router with one that has only the backup `name`.
fn restore_catalog(cluster: &Cluster, name: &str) -> ChildGuard {
    let router = &cluster.routers[0];
    router.send_signal(Signal::KILL);
    let config_path = router.command.iter().find(|word| word.ends_with(".toml")).unwrap();
    wait_until("the router has stopped", || fs::remove_dir_all(&router.data_dir).is_ok());
    let config_path = config_path.rsplit('=').next().unwrap();
    cluster.run_command(&[
        "catalog",
        "restore",
        name,
        "--backup-only",
        "--config-file",
        config_path,
    ]);
    let process = ChildGuard(router.create_restart_command().spawn().unwrap());
    wait_until("the tabs have registered", || {
        let output = cluster.create_command(&["status"]).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["tab_count"] == 3
    });
    process
}

#[test]
fn import_after_a_lossy_restore_releases_only_its_own_revision() {
    let cluster = Cluster::start(1, 3);
    ["a", "b", "c", "d", "recut"].into_iter().for_each(|name| generate_film(&cluster, name, 1));
    write_cue(&cluster, "fr", b"first");
    import_catalog(&cluster, "file,price,subtitles\na.mp4,3,fr=fr.srt", &[]);
    cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    write_cue(&cluster, "fr", b"corrected");
    ["de", "edited"].into_iter().for_each(|name| write_cue(&cluster, name, name.as_bytes()));
    let text = "file,price,subtitles\na.mp4,3,fr=fr.srt;de=de.srt\nb.mp4,3\nc.mp4,3\nd.mp4,3";
    let ids = import_catalog(&cluster, text, &[]);
    cluster.upload_file(&cluster.get_path("catalog/recut.mp4"), &["--revision-of", &ids[1]]);
    cluster.run_command(&["publish", &ids[1], "--latest"]);
    cluster.run_command(&["delete", &ids[2], "--yes"]);
    let _router = restore_catalog(&cluster, "catalog.backup");

    let output = cluster.create_command(&IMPORT).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    let is_failed = |number| errors.contains(&format!("row {number}: its revision on sale"));
    assert_eq!([2, 3, 4, 5].map(is_failed), [true, true, false, false], "{errors}");
    wait_until("the last film is on sale", || fetch_price(&cluster, &ids[3]).is_some());
    assert_eq!([1, 2].map(|index| fetch_price(&cluster, &ids[index])), [None, None]);
    assert_eq!(cluster.run_command(&["list"])["titles"].as_array().unwrap().len(), 3);
    cluster.run_command(&["edit", &ids[0], "--subtitle=de=catalog/edited.srt"]);
    for id in &ids[..2] {
        cluster.run_command(&["publish", id, "--latest"]);
    }
    assert_eq!(import_catalog(&cluster, text, &[]).len(), 3);
    let cues = ["subtitle:fr", "subtitle:de"].map(|name| download_cue(&cluster, &ids[0], name));
    assert_eq!(cues, ["corrected", "edited"]);
}

#[test]
fn import_repeats_the_changes_that_a_restore_of_the_storefront_has_lost() {
    let cluster = Cluster::start(1, 3);
    ["a", "b"].into_iter().for_each(|name| generate_film(&cluster, name, 1));
    write_cue(&cluster, "fr", b"fr");
    let ids = import_catalog(&cluster, "file,price,name\na.mp4,3,A\nb.mp4,3,B", &[]);
    cluster.run_command(&["publish", &ids[0], "--name=Renamed"]);
    let data_dir = cluster.storefront.data_dir.to_str().unwrap();
    cluster.run_command(&["storefront-backup", "--data-dir", data_dir, "--output=backup.sqlite"]);
    let text = "file,price,name,subtitles\na.mp4,4,A,fr=fr.srt\nb.mp4,4,B";
    import_catalog(&cluster, text, &[]);
    cluster.storefront.send_signal(Signal::KILL);
    let url = cluster.storefront.url.as_deref().unwrap();
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    wait_until("the storefront has stopped", || client.get(url).send().is_err());
    cluster.restore_storefront(&cluster.get_path("backup.sqlite"));
    let _storefront = ChildGuard(cluster.storefront.create_restart_command().spawn().unwrap());
    wait_until("the storefront has started", || client.get(url).send().is_ok());
    cluster.run_command(&["publish", &ids[1], "--offer=film=9"]);

    cluster.assert_failure(&IMPORT, "row 3: a restore of the storefront has lost its [price]");
    let prices = Vec::from_iter(ids.iter().map(|id| fetch_price(&cluster, id).unwrap()));
    assert_eq!(prices, ["4.00 EUR", "9.00 EUR"]);
    let listing = fetch_listing(&cluster, &ids[0]);
    assert_eq!([&listing["name"], &listing["subtitle_labels"][0]], ["Renamed", "French"]);
    import_catalog(&cluster, &text.replace("4,B", "9,B"), &[]);
}

#[test]
fn changed_row_keeps_subtitle_edits_and_private_revisions() {
    let cluster = Cluster::start(1, 3);
    generate_film(&cluster, "a", 1);
    generate_film(&cluster, "rough-cut", 1);
    for name in ["fr", "de", "en", "corrected"] {
        write_cue(&cluster, name, name.as_bytes());
    }
    let create_text = |price, languages: &[&str]| {
        let files = languages.iter().map(|language| format!("{language}={language}.srt;"));
        format!("file,price,subtitles\na.mp4,{price},{}", String::from_iter(files))
    };
    let id = &import_catalog(&cluster, &create_text(3, &["fr", "de"]), &[])[0];
    let edit = ["--subtitle=fr=catalog/corrected.srt", "--remove-track=subtitle:de"];
    cluster.run_command(&["edit", id, edit[0], edit[1]]);
    cluster.run_command(&["publish", id, "--latest"]);
    import_catalog(&cluster, &create_text(3, &["fr", "de", "en"]), &[]);
    assert_eq!(download_cue(&cluster, id, "subtitle:fr"), "corrected");
    let expected = fetch_listing(&cluster, id);
    assert_eq!(expected["subtitle_labels"], serde_json::json!(["French", "English"]));

    let options = ["--revision-of", id, "--remove-track=subtitle:fr"];
    let rough_cut = cluster.upload_file(&cluster.get_path("catalog/rough-cut.mp4"), &options);
    import_catalog(&cluster, &create_text(4, &["fr", "de", "en"]), &[]);
    write_cue(&cluster, "en", b"changed");
    write_catalog(&cluster, &create_text(5, &["fr", "de", "en"]));
    cluster.assert_failure(&IMPORT, "--latest");
    assert_eq!(fetch_price(&cluster, id).unwrap(), "5.00 EUR");
    assert_eq!(fetch_listing(&cluster, id)["subtitle_labels"], expected["subtitle_labels"]);
    assert_eq!(cluster.run_command(&["list"])["titles"][0]["merkle_root"], rough_cut.merkle_root);

    // Nor does an import without its progress file publish that revision.
    fs::remove_file(cluster.get_path("catalog/catalog.csv.progress")).unwrap();
    import_catalog(&cluster, &create_text(5, &[]), &[]);
    assert_eq!(fetch_listing(&cluster, id)["subtitle_labels"], expected["subtitle_labels"]);
}

#[test]
fn named_encoding_spares_utf_8_rows_and_can_be_corrected() {
    let cluster = Cluster::start(1, 3);
    ["a", "b"].into_iter().for_each(|name| generate_film(&cluster, name, 1));
    write_cue(&cluster, "a", "Да".as_bytes());
    write_cue(&cluster, "b", b"\xc4\xe0");
    let paths =
        ["a.mp4", "b.srt", "c.mkv"].map(|name| cluster.get_path(&format!("catalog/{name}")));
    let options = "-i {} -i {} -c copy -metadata:s:s language=ru {}";
    run_program("ffmpeg", options, &paths.each_ref().map(|path| &**path));
    let text = "file,price,subtitles\na.mp4,3,ru=a.srt\nb.mp4,3,ru=b.srt\nc.mkv,3";
    for (encoding, expected) in [("windows-1252", "Äà"), ("windows-1251", "Да")] {
        let ids = import_catalog(&cluster, text, &[&format!("--subtitle-encoding=ru={encoding}")]);
        let actual = Vec::from_iter(ids.iter().map(|id| download_cue(&cluster, id, "subtitle:ru")));
        assert_eq!(actual, ["Да", expected, expected]);
    }
}

/// Saves and publishes `file` as release 0.4.0 did, which read even UTF-8 in the named encoding.
fn import_as_earlier_release(cluster: &Cluster, file: &str, subtitles: Option<&str>) -> String {
    let config = ClientConfig::load(Some(&cluster.get_config_path())).unwrap();
    let get_path = |name| cluster.get_path(&format!("catalog/{name}"));
    let subtitles = subtitles.map(|name| TrackFile { language: "ru".into(), path: get_path(name) });
    let package = PackageOptions {
        subtitles: Vec::from_iter(subtitles),
        subtitle_encodings: vec!["ru=windows-1252".parse().unwrap()],
        packaging_version: Some(5),
        ..Default::default()
    };
    let id = identify_film(&config, &get_path(file)).unwrap();
    let title = ExpectedTitle { id, is_saved: false, base_root: None };
    save_or_repair_film(&config, &get_path(file), package, title, |_, _| unreachable!()).unwrap();
    cluster.run_command(&["publish", &id.to_string(), "--offer=film=3"]);
    id.to_string()
}

fn lose_all_packs(cluster: Cluster, title_id: &str) -> Cluster {
    for entry in cluster.tabs.iter().flat_map(|tab| fs::read_dir(&tab.data_dir).unwrap()).flatten()
    {
        if parse_record_name(entry.file_name().to_str().unwrap()).is_some() {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let cluster = cluster.crash_and_restart();
    let is_lost = || cluster.run_command(&["status", title_id])["state"] == "lost";
    wait_until("the title is lost", is_lost);
    cluster
}

#[test]
fn subtitles_that_an_earlier_release_misread_are_corrected_unless_edited() {
    let cluster = Cluster::start(1, 3);
    ["a", "b"].into_iter().for_each(|name| generate_film(&cluster, name, 1));
    write_cue(&cluster, "utf-8", "Да".as_bytes());
    write_cue(&cluster, "legacy", b"\xc4\xe0");
    write_cue(&cluster, "edited", "Нет".as_bytes());
    let paths =
        ["a.mp4", "legacy.srt", "c.mkv"].map(|name| cluster.get_path(&format!("catalog/{name}")));
    let options = "-i {} -i {} -c copy -metadata:s:s language=ru {}";
    run_program("ffmpeg", options, &paths.each_ref().map(|path| &**path));
    let lost_id = import_as_earlier_release(&cluster, "a.mp4", Some("utf-8.srt"));
    let cluster = lose_all_packs(cluster, &lost_id);
    let ids = [
        lost_id,
        import_as_earlier_release(&cluster, "b.mp4", Some("utf-8.srt")),
        import_as_earlier_release(&cluster, "c.mkv", None),
    ];
    cluster.run_command(&["edit", &ids[1], "--subtitle=ru=catalog/edited.srt"]);
    cluster.run_command(&["publish", &ids[1], "--latest"]);
    let steps =
        serde_json::json!({ "publish 0": ids[0], "publish 1": ids[1], "publish 2": ids[2] });
    fs::write(cluster.get_path("catalog/catalog.csv.progress"), steps.to_string()).unwrap();

    let text = "file,price,subtitles\na.mp4,3,ru=utf-8.srt\nb.mp4,3,ru=utf-8.srt\nc.mkv,3";
    let import_with = |encoding: &str| {
        import_catalog(&cluster, text, &[&format!("--subtitle-encoding=ru={encoding}")]);
        ids.each_ref().map(|id| download_cue(&cluster, id, "subtitle:ru"))
    };
    let get_root = || {
        let titles = cluster.run_command(&["list"])["titles"].take();
        let title = titles.as_array().unwrap().iter().find(|title| title["title_id"] == ids[2]);
        title.unwrap()["merkle_root"].clone()
    };
    let expected_root = get_root();
    assert_eq!(import_with("windows-1252"), ["Да", "Нет", "Äà"]);
    assert_eq!(get_root(), expected_root);
    assert_eq!(import_with("windows-1251"), ["Да", "Нет", "Да"]);
}

#[test]
fn added_subtitles_are_free_unless_the_owner_has_priced_all_subtitles() {
    let cluster = Cluster::start(1, 3);
    generate_film(&cluster, "a", 1);
    ["fr", "de", "en"].into_iter().for_each(|name| write_cue(&cluster, name, name.as_bytes()));
    let import_subtitles = |files: &str| {
        let id = import_catalog(&cluster, &format!("file,price,subtitles\na.mp4,3,{files}"), &[]);
        let offers = fetch_listing(&cluster, &id[0])["offers"].take();
        let prices = offers.as_array().unwrap()[1..].iter().map(|offer| {
            format!("{} {}", offer["scope"]["track"], offer["price"]).replace('"', "")
        });
        (id[0].clone(), Vec::from_iter(prices).join(", "))
    };
    let (id, _) = import_subtitles("fr=fr.srt");
    cluster.run_command(&["publish", &id, "--offer=subtitle:fr=1"]);
    write_cue(&cluster, "fr", b"changed");
    assert_eq!(import_subtitles("fr=fr.srt;de=de.srt").1, "subtitle:de null, subtitle:fr 1.00 EUR");
    cluster.run_command(&["publish", &id, "--offer=subtitles=2"]);
    assert!(import_subtitles("en=en.srt").1.contains("subtitle:en 2.00 EUR"));
}

#[test]
fn repeated_import_repairs_a_lost_film_and_adds_no_revision() {
    let cluster = Cluster::start(1, 3);
    generate_film(&cluster, "a", 1);
    ["fr", "en"].into_iter().for_each(|name| write_cue(&cluster, name, name.as_bytes()));
    import_catalog(&cluster, "file,price,subtitles\na.mp4,3,fr=fr.srt", &[]);
    let text = "file,price,subtitles\na.mp4,3,fr=fr.srt;en=en.srt";
    let id = &import_catalog(&cluster, text, &[])[0];
    let expected = cluster.run_command(&["edit", id, "--name=Edited"])["merkle_root"].take();
    let cluster = lose_all_packs(cluster, id);

    import_catalog(&cluster, text, &[]);
    assert_ne!(cluster.run_command(&["status", id])["state"], "lost");
    assert_eq!(download_cue(&cluster, id, "subtitle:en"), "en");
    assert_eq!(cluster.run_command(&["list"])["titles"][0]["merkle_root"], expected);
}
