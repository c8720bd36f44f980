//! The titles and sales of the second member in `fixtures/v4`.

use std::process::Command;

use reqwest::{Method, blocking::Response, header};
use serde_json::{Value, json};

use super::{Fixture, assert_fields, get_array, get_string};

pub(super) fn sqlite_keeps_tickets_passes_and_receipts(fixture: Fixture) {
    assert_sales(fixture, "--data-dir=storefront");
}

pub(super) fn postgresql_keeps_tickets_passes_and_receipts(fixture: Fixture) {
    let server_url = std::env::var("BLINDCAST_TEST_DATABASE_URL").unwrap();
    // The dump names the schema `public`, so it needs a database of its own.
    let name = format!("fixture_{}", std::process::id());
    let url = server_url.replacen("///postgres?", &format!("///{name}?"), 1);
    for arguments in [
        [&server_url, &format!("--command=CREATE DATABASE {name}")],
        [&url, &format!("--file={}", fixture.get_path("storefront.sql").display())],
    ] {
        let mut command = Command::new("psql");
        let output =
            command.args(["-Xq", "--set=ON_ERROR_STOP=1"]).args(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    assert_sales(fixture, &format!("--data-dir=postgres-storefront --database-url={url}"));
}

pub(super) fn repeated_import_adds_no_revision(mut fixture: Fixture) {
    fixture.resume_routers();
    fixture.start_tabs();
    fixture.start_archive();
    fixture.start_storefront();
    let expected = &fixture.expected["festival"];
    fixture.run_command("--config=festival.toml import catalog.csv");
    let titles = &fixture.run_command("--config=festival.toml list")["titles"];
    assert_fields(titles, &expected["titles"], "titles");
}

fn fetch_listing(fixture: &Fixture, title_id: &str) -> Value {
    let request = fixture.create_request(Method::GET, &format!("api/titles/{title_id}"));
    request.send().unwrap().json().unwrap()
}

fn get_cookie(response: &Response) -> String {
    response.headers()[header::SET_COOKIE].to_str().unwrap().split(';').next().unwrap().into()
}

/// Posts `body` as a new viewer, and returns the status and that viewer.
fn post_as_new_viewer(fixture: &Fixture, path: &str, body: &Value) -> (u16, Value) {
    let cookie = get_cookie(&fixture.create_request(Method::GET, "api/rentals").send().unwrap());
    let request = fixture.create_request(Method::POST, path).header(header::COOKIE, &cookie);
    (request.json(body).send().unwrap().status().as_u16(), json!({ "cookie": cookie }))
}

fn assert_sales(mut fixture: Fixture, database_options: &str) {
    fixture.resume_routers();
    fixture.start_tabs();
    fixture.start_storefront_with(database_options);
    let expected = &fixture.expected["festival"];
    for sales in get_array(&expected["sales"]) {
        let title_id = get_string(&sales["title_id"]);
        let reply = fixture.run_command(&format!("--config=festival.toml rentals {title_id}"));
        for field in ["rentals", "due_refunds"] {
            assert_fields(&reply[field], &sales[field], field);
        }
    }
    let statement = fixture.run_command(&format!("statement 2027-01 {database_options}"));
    assert_fields(&statement, &fixture.expected["storefront"]["statement"], "statement");

    let assert_rental = |viewer: &Value, case: &Value| {
        let access = fixture.fetch_access(get_string(&case["title_id"]), viewer);
        fixture.assert_reads(get_string(&access["link"]), case);
    };
    let viewers = get_array(&expected["viewers"]);
    viewers.iter().for_each(|viewer| assert_rental(viewer, viewer));
    let find_viewer = |name: &str| viewers.iter().find(|viewer| viewer["name"] == name).unwrap();

    let (_, code) = get_string(&expected["receipt_link"]).split_once("#rentals=").unwrap();
    let (status, viewer) = post_as_new_viewer(&fixture, "api/recovery", &json!({ "code": code }));
    assert_eq!(status, 200, "the receipt's link");
    assert_rental(&viewer, find_viewer("credit"));

    let path = format!("api/offers/{}/claim", get_string(&expected["pass"]["offer"]));
    let claim_pass = |field: &str| {
        post_as_new_viewer(&fixture, &path, &json!({ "voucher": expected["pass"][field] }))
    };
    assert_eq!(claim_pass("used_voucher").0, 403);
    assert_rental(&claim_pass("unused_voucher").1, find_viewer("voucher pass"));

    let premiere = &expected["premiere"];
    let title_id = get_string(&premiere["title_id"]);
    assert_fields(&fetch_listing(&fixture, title_id)["showing"], &premiere["showing"], "showing");
    let ticket = json!({ "link": null, "entitlements": [{ "starts_at": premiere["showing"]["starts_at"] }] });
    for cookie in get_array(&premiere["ticket_cookies"]) {
        let access = fixture.fetch_access(title_id, &json!({ "cookie": cookie }));
        assert_fields(&access, &ticket, "ticket");
    }
}
