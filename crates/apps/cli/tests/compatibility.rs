//! The current programs open the files in `fixtures`, which earlier releases wrote.
//!
//! These tests use only commands and HTTP, so that they outlive changes to internal APIs.

#[path = "compatibility/clock.rs"]
mod clock;
#[path = "compatibility/festival.rs"]
mod festival;
mod support;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use clock::EarlierClock;
use festival::{
    postgresql_keeps_tickets_passes_and_receipts, repeated_import_adds_no_revision,
    sqlite_keeps_tickets_passes_and_receipts,
};
use reqwest::{
    Method,
    blocking::{Client, RequestBuilder},
    header,
};
use serde_json::{Value, json};
use support::{ChildGuard, create_command, wait_until};
use tempfile::TempDir;

const ROUTER_COUNT: usize = 3;
const TAB_COUNT: usize = 3;

/// The ports of the routers and then the storefront in the fixture's configuration files.
const RECORDED_PORTS: [u16; ROUTER_COUNT + 1] = [32100, 32101, 32102, 32110];

/// The Unix time at which a fixture's programs start, soon after it was written. One link of v2
/// lasts for two days, and the deleted titles of both for 30. The others use the real clock.
const START_TIMES_S: [(&str, i64); 2] = [("v2", 1_799_530_000), ("v3", 1_799_535_000)];

/// An extracted copy of the fixture, and the nodes that run on it.
struct Fixture {
    expected: Value,
    ports: Vec<u16>,
    // Declared before the directory, so that the nodes stop before it is removed.
    nodes: Vec<ChildGuard>,
    clock: Option<EarlierClock>,
    directory: TempDir,
}

impl Fixture {
    /// Extracts the fixture and replaces `RECORDED_PORTS` with free ports.
    fn extract(version: &str) -> Self {
        let source_directory = (Path::new(env!("CARGO_MANIFEST_DIR")).ancestors())
            .map(|path| path.join("fixtures").join(version))
            .find(|path| path.is_dir())
            .expect("an ancestor of CARGO_MANIFEST_DIR contains the fixture");
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new("tar");
        command.current_dir(&directory).arg("-xJf").arg(source_directory.join("data.tar.xz"));
        assert!(command.status().unwrap().success(), "{command:?} failed");

        let ports = blindcast_process::ports::find_free_ports(RECORDED_PORTS.len()).unwrap();
        for name in
            ["client", "protected", "festival", "operator", "router-0", "router-1", "router-2"]
        {
            let path = directory.path().join(format!("{name}.toml"));
            if !path.exists() {
                continue;
            }
            let mut text = fs::read_to_string(&path).unwrap();
            for (recorded_port, port) in RECORDED_PORTS.iter().zip(&ports) {
                text = text.replace(&format!(":{recorded_port}"), &format!(":{port}"));
            }
            fs::write(path, text).unwrap();
        }
        let expected = fs::read(source_directory.join("expectations.json")).unwrap();
        let expected = serde_json::from_slice(&expected).unwrap();
        let start_time = START_TIMES_S.iter().find(|(name, _)| *name == version);
        let clock = start_time.map(|(_, start_s)| EarlierClock::start(*start_s));
        Self { expected, ports, nodes: Vec::new(), clock, directory }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns `blindcast --json` with the space-separated `arguments`.
    fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command();
        command.current_dir(&self.directory).env("BLINDCAST_CONFIG", self.get_path("client.toml"));
        command.arg("--json").args(arguments.split(' '));
        if let Some(clock) = &self.clock {
            clock.apply_to(&mut command);
        }
        command
    }

    /// Returns the printed object, or the standard error of a failed command.
    fn try_command(&self, arguments: &str) -> Result<Value, String> {
        let output = self.create_command(arguments).output().unwrap();
        if output.status.success() {
            Ok(serde_json::from_slice(&output.stdout).unwrap())
        } else {
            Err(String::from_utf8_lossy(&output.stderr).into_owned())
        }
    }

    fn run_command(&self, arguments: &str) -> Value {
        self.try_command(arguments).unwrap_or_else(|error| panic!("`{arguments}` failed: {error}"))
    }

    fn start_node(&mut self, arguments: &str) {
        let log = fs::File::options().create(true).append(true).open(self.get_path("nodes.log"));
        let mut command = self.create_command(arguments);
        command.stdout(Stdio::null()).stderr(log.unwrap());
        self.nodes.push(ChildGuard(command.spawn().unwrap()));
    }

    /// Like `start_node`, with a `--router` option for each router.
    fn start_peer(&mut self, arguments: &str) {
        let ports = self.ports[..ROUTER_COUNT].iter();
        let options: Vec<_> = ports.map(|port| format!("--router=ws://127.0.0.1:{port}")).collect();
        self.start_node(&format!("{arguments} {}", options.join(" ")));
    }

    fn start_routers(&mut self) {
        for id in 0..ROUTER_COUNT {
            self.start_node(&format!("router --config-file=router-{id}.toml"));
        }
        // The fixture has no stamps, so routers await its archive, which most tests never start.
        wait_until("the first router is ready", || {
            let reply = self.try_command("routers list").unwrap_or_default();
            let status = &reply["routers"][0]["status"];
            if status["awaited_archive_count"].as_u64() > Some(0) {
                self.try_command("routers confirm 0").ok();
            }
            status["is_ready"] == true
        });
        self.run_command(&format!("routers wait --count={ROUTER_COUNT} --timeout=2m"));
    }

    /// Starts the routers on the fixture's data directories, which they detect as copies.
    fn resume_routers(&mut self) {
        for id in 0..ROUTER_COUNT {
            self.run_command(&format!("catalog confirm-directory --config-file=router-{id}.toml"));
        }
        self.start_routers();
    }

    /// Deletes the routers' data directories and starts the routers from `backup_name` alone.
    fn restore_routers(&mut self, backup_name: &str) {
        fs::remove_dir_all(self.get_path("routers")).unwrap();
        let archives = self.expected["archives"].as_array().into_iter().flatten();
        let options: String = (archives.filter(|archive| archive["is_retired"] == false))
            .map(|archive| format!(" --without-archive={}", get_string(&archive["key"])))
            .collect();
        self.run_command(&format!(
            "catalog restore {backup_name} --backup-only --config-file=router-0.toml{options}"
        ));
        self.start_routers();
    }

    fn start_tabs(&mut self) {
        for index in 0..TAB_COUNT {
            self.start_peer(&format!("tab --data-dir=tabs/{index}"));
        }
        self.wait_for_tab_statistic("counted_count", TAB_COUNT as u64);
    }

    fn start_archive(&mut self) {
        self.start_peer("archive --store=archive --token-file=archive.token");
    }

    fn start_storefront(&mut self) {
        self.start_storefront_with("--data-dir=storefront");
    }

    fn start_storefront_with(&mut self, database_options: &str) {
        let port = self.ports[ROUTER_COUNT];
        self.start_peer(&format!(
            "storefront {database_options} --listen=127.0.0.1:{port} \
             --checkout-url=http://127.0.0.1:{port}/pay --webhook-secret=whsec_{}",
            data_encoding::BASE64.encode(&[9; 32])
        ));
        wait_until("the storefront has started", || {
            self.create_request(Method::GET, "healthz").send().is_ok()
        });
    }

    fn wait_for_tab_statistic(&self, field: &str, minimum: u64) {
        wait_until(&format!("every router reports {field} of at least {minimum}"), || {
            self.try_command("routers list").is_ok_and(|reply| {
                get_array(&reply["routers"]).iter().all(|router| {
                    router["status"]["statistics"]["tabs"][field].as_u64() >= Some(minimum)
                })
            })
        });
    }

    /// Returns a request for `path` on the storefront.
    fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        let client = Client::builder().no_proxy().build().unwrap();
        client.request(method, format!("http://127.0.0.1:{}/{path}", self.ports[ROUTER_COUNT]))
    }

    /// Runs each command of `case["reads"]` on `link`, and requires its `blake3` or its `error`.
    fn assert_reads(&self, link: &str, case: &Value) {
        for read in get_array(&case["reads"]) {
            let command = get_string(&read["command"]);
            let context = format!("`{command}` with link {}", case["name"]);
            match (self.try_command(&format!("{command} {link}")), read["error"].as_str()) {
                (Ok(_), None) => {
                    let output_path = self.get_path(command.split_once("--output=").unwrap().1);
                    let hash = blake3::hash(&fs::read(&output_path).unwrap());
                    assert_eq!(hash.to_string(), read["blake3"], "{context}");
                    fs::remove_file(output_path).unwrap();
                }
                (Err(actual), Some(expected)) if actual.contains(expected) => {}
                (actual, _) => panic!("{context}: expected {read}, actual {actual:?}"),
            }
        }
    }

    /// Returns the storefront's reply about the rentals of `viewer`.
    fn fetch_access(&self, title_id: &str, viewer: &Value) -> Value {
        let request = self.create_request(Method::GET, &format!("api/titles/{title_id}/access"));
        request
            .header(header::COOKIE, get_string(&viewer["cookie"]))
            .send()
            .unwrap()
            .json()
            .unwrap()
    }

    fn get_link_case(&self, name: &str) -> &Value {
        get_array(&self.expected["links"]).iter().find(|case| case["name"] == name).unwrap()
    }

    /// Checks the members, the owner's titles and every link.
    fn assert_catalog(&self) {
        for (command, field) in [("member list", "members"), ("list", "titles")] {
            assert_fields(&self.run_command(command)[field], &self.expected[field], field);
        }
        for case in get_array(&self.expected["links"]) {
            self.assert_reads(get_string(&case["link"]), case);
        }
    }
}

impl Drop for Fixture {
    /// Shows the nodes' log when a test fails.
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.get_path("nodes.log")).unwrap_or_default());
        }
    }
}

fn get_array(value: &Value) -> &[Value] {
    value.as_array().unwrap_or_else(|| panic!("expected an array, actual {value}"))
}

fn get_string(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("expected a string, actual {value}"))
}

/// Requires that `actual` equals `expected`, except that its objects may have additional fields.
/// An expected field `min_NAME` is a lower bound of `NAME`.
fn assert_fields(actual: &Value, expected: &Value, path: &str) {
    match expected {
        Value::Object(fields) => {
            for (name, field) in fields {
                match name.strip_prefix("min_") {
                    Some(name) => assert!(
                        actual[name].as_u64() >= field.as_u64(),
                        "{path}.{name}: expected at least {field}, actual {}",
                        actual[name]
                    ),
                    None => assert_fields(&actual[name], field, &format!("{path}.{name}")),
                }
            }
        }
        Value::Array(elements) => {
            assert_eq!(get_array(actual).len(), elements.len(), "length of {path}: {actual}");
            for (index, element) in elements.iter().enumerate() {
                assert_fields(&actual[index], element, &format!("{path}[{index}]"));
            }
        }
        Value::Number(number) => assert_eq!(actual.as_f64(), number.as_f64(), "{path}"),
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// Defines a module that runs each function as a test on the fixture `$version`.
macro_rules! define_tests {
    ($version:ident: $($function:ident),* $(,)?) => {
        mod $version {
            $(#[test]
            fn $function() {
                super::$function(super::Fixture::extract(stringify!($version)));
            })*
        }
    };
}

/// Defines the tests of every fixture, and one for each further function.
macro_rules! define_fixture_tests {
    ($version:ident $(, $function:ident)*) => {
        define_tests!($version:
            data_directories_serve_every_link,
            raft_log_rebuilds_the_catalog,
            backup_restores_the_catalog,
            archive_store_serves_every_link_without_tabs,
            client_configuration_manages_its_titles,
            storefront_honors_rentals_and_vouchers,
            stores_are_verified_against_the_backup_before_an_upgrade,
            $($function),*
        );
    };
}

define_fixture_tests!(v1);
define_fixture_tests!(
    v2,
    archive_restores_the_catalog,
    deleted_title_is_restored_from_the_archive,
    film_is_repaired_from_its_source,
    chapter_rental_follows_an_edit_and_a_remux,
    storefront_backup_has_the_rentals_and_earnings,
    upgrade_steps_compensate_the_outage_of_the_routers
);
define_fixture_tests!(
    v3,
    archive_restores_the_catalog,
    deleted_title_is_restored_from_the_archive,
    flagged_streams_are_repaired_from_their_source,
    chapter_rental_follows_an_edit_and_a_remux,
    storefront_backup_has_the_rentals_and_earnings,
    pending_restore_ends_beside_a_retired_archive,
    rental_survives_a_revoked_interval,
    flagged_streams_keep_their_tracks,
    protected_secret_opens_with_its_passphrase
);
define_fixture_tests!(
    v4,
    archive_restores_the_catalog,
    storefront_backup_has_the_rentals_and_earnings,
    pending_restore_ends_beside_a_retired_archive,
    rental_survives_a_revoked_interval,
    repeated_import_adds_no_revision,
    sqlite_keeps_tickets_passes_and_receipts
);

#[test]
#[ignore = "needs scripts/with-postgres"]
fn postgresql_database_of_v4_is_migrated() {
    postgresql_keeps_tickets_passes_and_receipts(Fixture::extract("v4"));
}

fn data_directories_serve_every_link(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_tabs();
    fixture.assert_catalog();

    let title_id = get_string(&fixture.expected["raw_title_id"]);
    let status = fixture.run_command(&format!("status {title_id}"));
    let mut holders: Vec<_> =
        get_array(&status["packs"][0]["holders"]).iter().map(get_string).collect();
    holders.sort_unstable();
    assert_eq!(json!(holders), fixture.expected["native_tab_ids"]);
}

fn raft_log_rebuilds_the_catalog(mut fixture: Fixture) {
    let catalog_path = fixture.get_path("routers/0/catalog.redb");
    fs::rename(fixture.get_path("initial-catalog.redb"), catalog_path).unwrap();
    // Only router 0 has the first entries. Its log is complete, so no leader sends it a snapshot.
    fixture.resume_routers();
    fixture.nodes.clear();

    fixture.run_command("catalog backup --output=replayed.backup --config-file=router-0.toml");
    fixture.restore_routers("replayed.backup");
    fixture.start_tabs();
    fixture.assert_catalog();
}

fn backup_restores_the_catalog(mut fixture: Fixture) {
    fixture.restore_routers("catalog.backup");
    fixture.start_tabs();
    fixture.assert_catalog();
}

fn archive_store_serves_every_link_without_tabs(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_archive();
    let pack_count = fixture.expected["saved_pack_count"].as_u64().unwrap();
    fixture.wait_for_tab_statistic("archived_pack_count", pack_count);
    fixture.assert_catalog();
}

fn client_configuration_manages_its_titles(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_tabs();
    // An upload waits for an archive that the catalog has enrolled.
    if !fixture.expected["archives"].is_null() {
        fixture.start_archive();
    }
    let upload = fixture.run_command("upload --raw raw.bin");
    let expected = json!({ "title_id": fixture.expected["raw_title_id"], "new_chunk_count": 0 });
    assert_fields(&upload, &expected, "upload");
    assert_fields(&fixture.run_command("list")["titles"], &fixture.expected["titles"], "titles");

    let film_id = get_string(&fixture.expected["storefront"]["title_id"]);
    let grant = fixture.run_command(&format!("grant {film_id}"));
    let whole_film = fixture.get_link_case("whole film");
    fixture.assert_reads(get_string(&grant["link"]), whole_film);

    let upload = fixture.run_command("upload --raw unfinished.bin");
    fixture.run_command(&format!("download {} --output=finished.bin", get_string(&upload["link"])));
    let read_file = |name| fs::read(fixture.get_path(name)).unwrap();
    assert!(read_file("finished.bin") == read_file("unfinished.bin"), "finished.bin differs");

    let raw_id = get_string(&fixture.expected["raw_title_id"]);
    let edit = fixture.run_command(&format!("edit {raw_id} --name=renamed"));
    fixture.run_command(&format!("download {} --output=renamed.bin", get_string(&edit["link"])));
    assert!(read_file("renamed.bin") == read_file("raw.bin"), "renamed.bin differs");
}

fn storefront_honors_rentals_and_vouchers(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_tabs();
    fixture.start_storefront();
    let expected = &fixture.expected["storefront"];
    let title_id = get_string(&expected["title_id"]);

    let fetch_path = |path: &str| fixture.create_request(Method::GET, path).send().unwrap();
    let config: Value = fetch_path("config.json").json().unwrap();
    assert_eq!(config["public_key"], expected["public_key"]);
    let listing: Value = fetch_path(&format!("api/titles/{title_id}")).json().unwrap();
    assert_fields(&listing, &expected["listing"], "listing");
    let poster = fetch_path(get_string(&listing["poster_url"]).trim_start_matches('/'));
    assert_eq!(blake3::hash(&poster.bytes().unwrap()).to_string(), expected["poster_blake3"]);
    let reply = fixture.run_command(&format!("rentals {title_id}"));
    assert_fields(&reply["rentals"], &expected["rentals"], "rentals");

    let fetch_access = |viewer| fixture.fetch_access(title_id, viewer);
    let [free, voucher, paid, refunded] = get_array(&expected["viewers"]) else {
        panic!("expected 4 viewers, actual {}", expected["viewers"]);
    };
    for viewer in [free, voucher, paid] {
        let access = fetch_access(viewer);
        assert_fields(&access["entitlements"], &viewer["entitlements"], "entitlements");
        fixture.assert_reads(get_string(&access["link"]), viewer);
    }
    assert_fields(&fetch_access(refunded), &json!({ "link": null, "entitlements": [] }), "access");

    for (field, expected_status) in [("used_voucher", 403), ("unused_voucher", 200)] {
        let request = fixture
            .create_request(Method::POST, &format!("api/offers/{title_id}:film/claim"))
            .header(header::COOKIE, get_string(&refunded["cookie"]))
            .json(&json!({ "voucher": expected[field] }));
        assert_eq!(request.send().unwrap().status(), expected_status, "{field}");
    }
    fixture.assert_reads(get_string(&fetch_access(refunded)["link"]), voucher);
}

/// Starts the storefront and the routers in the order of `packaging/upgrade.sh`.
fn upgrade_steps_compensate_the_outage_of_the_routers(mut fixture: Fixture) {
    let (script, outage_s) = (include_str!("../../../../packaging/upgrade.sh"), 20);
    let find_step = |command| script.find(command).expect(command);
    let mut steps = ["restart blindcast-storefront", "stop blindcast-router"];
    steps.sort_by_key(|command| find_step(*command));
    for command in steps {
        if command.ends_with("storefront") {
            fixture.start_storefront();
        } else {
            std::thread::sleep(std::time::Duration::from_secs(outage_s));
            fixture.resume_routers();
            fixture.start_tabs();
        }
    }
    let recorded = &fixture.expected["storefront"];
    let command = format!("rentals {}", get_string(&recorded["title_id"]));
    let get_expiry = |reply: &Value| {
        let mut rentals = get_array(&reply["rentals"]).iter();
        rentals.find(|rental| rental["is_revoked"] == false).unwrap()["expires_at"]
            .as_u64()
            .unwrap()
    };
    // The storefront's first check follows its start by a second.
    let expected = get_expiry(recorded) + outage_s - 3;
    wait_until("the rental is extended", || get_expiry(&fixture.run_command(&command)) >= expected);
}

fn stores_are_verified_against_the_backup_before_an_upgrade(fixture: Fixture) {
    let pack_count = &fixture.expected["saved_pack_count"];
    // Only the archive has the deleted title.
    fixture.run_command("catalog verify catalog.backup --store=archive");
    let verify = "catalog verify catalog.backup --skip-deleted";
    for stores in ["--store=archive", "--store=tabs/0 --store=tabs/1 --store=tabs/2"] {
        let reply = fixture.run_command(&format!("{verify} {stores}"));
        assert_eq!(reply["pack_count"], *pack_count);
    }
    let error = fixture.try_command(&format!("{verify} --store=storefront")).unwrap_err();
    let expected = format!("{pack_count} of {pack_count} saved packs have no intact copy");
    assert!(error.contains(&expected), "{error}");
}

fn archive_restores_the_catalog(mut fixture: Fixture) {
    fs::remove_dir_all(fixture.get_path("routers")).unwrap();
    fixture.run_command("catalog restore --config-file=router-0.toml");
    fixture.start_archive();
    fixture.start_routers();
    fixture.start_tabs();
    fixture.assert_catalog();
    let archives = fixture.run_command("archives list");
    assert_fields(&archives["archives"], &fixture.expected["archives"], "archives");
    let film_id = get_string(&fixture.expected["storefront"]["title_id"]);
    let screeners = fixture.run_command(&format!("screeners {film_id}"));
    assert_fields(&screeners, &fixture.expected["screeners"], "screeners");
}

fn deleted_title_is_restored_from_the_archive(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_archive();
    fixture.start_tabs();
    let pack_count = fixture.expected["saved_pack_count"].as_u64().unwrap();
    fixture.wait_for_tab_statistic("archived_pack_count", pack_count);
    let title_id = get_string(&fixture.expected["deleted_title_id"]);
    fixture.run_command(&format!("undelete {title_id}"));
    let grant = fixture.run_command(&format!("grant {title_id}"));
    fixture.run_command(&format!("download {} --output=restored.bin", get_string(&grant["link"])));
    let read_file = |name| fs::read(fixture.get_path(name)).unwrap();
    assert!(read_file("restored.bin") == read_file("deleted.bin"), "restored.bin differs");
}

fn film_is_repaired_from_its_source(mut fixture: Fixture) {
    fs::remove_dir_all(fixture.get_path("tabs")).unwrap();
    fixture.restore_routers("catalog.backup");
    fixture.start_tabs();
    let film_id = get_string(&fixture.expected["storefront"]["title_id"]);
    let upload = fixture.run_command(&format!(
        "upload film.mp4 --revision-of={film_id} --subtitle=en=en-3.srt --subtitle=fr=fr.srt"
    ));
    assert_eq!(upload["title_id"], film_id);
    assert_fields(&fixture.run_command("list")["titles"], &fixture.expected["titles"], "titles");
    let whole_film = fixture.get_link_case("whole film");
    fixture.assert_reads(get_string(&whole_film["link"]), whole_film);
}

fn chapter_rental_follows_an_edit_and_a_remux(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_tabs();
    fixture.start_archive();
    fixture.start_storefront();
    let expected = &fixture.expected["storefront"];
    let (title_id, viewer) = (get_string(&expected["title_id"]), &expected["viewers"][0]);
    let paths = ["film.mp4", "copy.mp4"].map(|name| fixture.get_path(name));
    support::run_program(
        "ffmpeg",
        "-i {} -c copy -metadata comment=copy {}",
        &[&paths[0], &paths[1]],
    );
    for command in [
        format!("edit {title_id} --subtitle=de=fr.srt"),
        format!("upload copy.mp4 --revision-of={title_id}"),
    ] {
        fixture.run_command(&command);
        fixture.run_command(&format!("publish {title_id} --latest"));
        let access = fixture.fetch_access(title_id, viewer);
        assert_fields(&access["entitlements"], &viewer["entitlements"], &command);
    }
}

fn storefront_backup_has_the_rentals_and_earnings(mut fixture: Fixture) {
    let database_path = fixture.get_path("storefront/storefront.sqlite");
    fs::rename(fixture.get_path("storefront.backup"), database_path).unwrap();
    fixture.resume_routers();
    fixture.start_tabs();
    fixture.start_storefront();
    let expected = &fixture.expected["storefront"];
    let reply = fixture.run_command(&format!("rentals {}", get_string(&expected["title_id"])));
    assert_fields(&reply["rentals"], &expected["rentals"], "rentals");
    let due_refund = json!([{ "price": "2.00 EUR", "reason": "wrong amount" }]);
    assert_fields(&reply["due_refunds"], &due_refund, "due_refunds");
    let statement = fixture.run_command("statement 2027-01 --data-dir=storefront");
    assert_fields(&statement, &expected["statement"], "statement");
}

fn pending_restore_ends_beside_a_retired_archive(mut fixture: Fixture) {
    fs::remove_dir_all(fixture.get_path("routers")).unwrap();
    fs::rename(fixture.get_path("restoring-routers"), fixture.get_path("routers")).unwrap();
    fixture.run_command("catalog confirm-directory --config-file=router-0.toml");
    fixture.start_peer("archive --store=retired-archive --token-file=archive.token");
    fixture.start_archive();
    fixture.start_routers();
    fixture.start_tabs();
    fixture.assert_catalog();
    let archives = fixture.run_command("archives list");
    assert_fields(&archives["archives"], &fixture.expected["archives"], "archives");
}

fn rental_survives_a_revoked_interval(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_tabs();
    fixture.start_storefront();
    let rental = &fixture.expected["storefront"]["restored_rental"];
    let access = fixture.fetch_access(get_string(&rental["title_id"]), rental);
    fixture.assert_reads(get_string(&access["link"]), rental);
    fixture.assert_catalog();
}

fn flagged_streams_keep_their_tracks(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_tabs();
    fixture.start_archive();
    let title_id = get_string(&fixture.expected["streams_title_id"]);
    let paths = ["streams.mkv", "copy.mkv"].map(|name| fixture.get_path(name));
    let options = "-i {} -map 0 -c copy -metadata comment=copy {}";
    support::run_program("ffmpeg", options, &[&paths[0], &paths[1]]);
    let list_tracks = |titles: &Value| {
        get_array(titles).iter().find(|title| title["title_id"] == title_id).unwrap()["tracks"]
            .clone()
    };
    for name in ["streams.mkv", "copy.mkv"] {
        let upload = fixture.run_command(&format!("upload {name} --revision-of={title_id}"));
        let titles = &fixture.run_command("list")["titles"];
        assert_eq!(list_tracks(titles), list_tracks(&fixture.expected["titles"]), "{name}");
        fixture.assert_reads(get_string(&upload["link"]), fixture.get_link_case("flagged streams"));
    }
}

fn flagged_streams_are_repaired_from_their_source(mut fixture: Fixture) {
    fs::remove_dir_all(fixture.get_path("tabs")).unwrap();
    fixture.restore_routers("catalog.backup");
    fixture.start_tabs();
    let upload = fixture.run_command("upload streams.mkv");
    assert_eq!(upload["title_id"], fixture.expected["streams_title_id"]);
    assert_fields(&fixture.run_command("list")["titles"], &fixture.expected["titles"], "titles");
    let case = fixture.get_link_case("flagged streams");
    fixture.assert_reads(get_string(&case["link"]), case);
}

fn protected_secret_opens_with_its_passphrase(mut fixture: Fixture) {
    fixture.resume_routers();
    let mut command = fixture.create_command("--config=protected.toml list");
    command.env("BLINDCAST_PASSPHRASE", get_string(&fixture.expected["passphrase"]));
    let reply: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
    assert_fields(&reply["titles"], &fixture.expected["titles"], "titles");
}
