use std::fs;

use super::*;

#[test]
fn prunes_by_uptime_so_that_no_clock_step_deletes_a_row() {
    let fixture = Fixture::new();
    fixture.transact(|store| store.record_nonce([5; 16]));
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    let unpaid = fixture.transact(|store| store.create_order(OTHER_VIEWER, &parse_offer("film")));
    let paid = fixture.pay_offer("film");
    let prune_rows = |now_s, elapsed_s| {
        fixture.database.transact_at(now_s, |store| store.prune_rows(elapsed_s)).unwrap();
        fixture.transact(|store| {
            Ok((
                store.list_title_rentals(TITLE_ID)?.len(),
                store.get_order_title(&unpaid.order_id).is_ok(),
            ))
        })
    };
    assert_eq!(prune_rows(100 * RETENTION_S, 3600), (2, true));
    assert!(fixture.database.transact_at(1, |store| store.record_nonce([5; 16])).is_err());
    assert_eq!(prune_rows(0, RETENTION_S), (2, false));
    assert_eq!(prune_rows(2 * PERIOD_S, 3600), (2, false));
    assert_eq!(prune_rows(2 * PERIOD_S, RETENTION_S), (1, false));
    let rentals = fixture.transact(|store| store.list_title_rentals(TITLE_ID));
    assert_eq!(rentals[0].source, "payment");
    let settle_order =
        |payment| fixture.database.transact_at(0, |store| store.settle_order(payment));
    assert_eq!([&paid, &unpaid].map(settle_order), [Ok(()), Err(ApiError::NotFound("order"))]);
}

#[test]
fn issues_links_while_writes_fail_and_reports_the_cause_until_one_succeeds() {
    let fixture = Fixture::new();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let check_health = || runtime.block_on(fixture.database.check_health());
    let set_read_only = |is_read_only: bool| {
        fixture.transact(|store| {
            let sql = match fixture.schema {
                None => format!("PRAGMA query_only = {is_read_only}"),
                Some(_) => format!("SET default_transaction_read_only = {is_read_only}"),
            };
            store.execute(&sql, ())
        });
    };
    fixture.pay_offer("film");
    set_read_only(true);
    assert!(matches!(fixture.claim_offer(0, VIEWER, "chapter:2", None), Err(ApiError::Storage(_))));
    assert_eq!(fixture.list_unlocked(0), [true, true, false]);
    // A storage error closes a connection to PostgreSQL, and its setting with it.
    if fixture.schema.is_some() {
        set_read_only(true);
    }
    assert!(check_health().unwrap_err().to_string().replace('-', "").contains("readonly"));
    set_read_only(false);
    assert_eq!(check_health(), Ok(()));
}

#[test]
fn writes_nothing_while_its_directory_is_replaced_by_an_empty_one() {
    let fixture = Fixture::create_in_sqlite();
    let [path, detached_path] =
        ["data", "detached"].map(|name| fixture.directory.path().join(name));
    let payment = fixture.create_order("film").unwrap();
    let settle_order = || fixture.database.transact_at(0, |store| store.settle_order(&payment));
    fs::rename(&path, &detached_path).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(settle_order().unwrap_err().to_string().contains("is its volume mounted"));
    fs::remove_dir(&path).unwrap();
    fs::rename(&detached_path, &path).unwrap();
    settle_order().unwrap();
    assert_eq!(fixture.list_unlocked(0), [true, true, false]);
}

#[test]
fn migrates_an_open_order_and_the_tickets_of_version_1() {
    let directory = tempfile::tempdir().unwrap();
    let connection =
        rusqlite::Connection::open(directory.path().join("storefront.sqlite")).unwrap();
    connection.execute_batch(include_str!("../migrations/1.sql")).unwrap();
    let title =
        create_title(&SigningKey::from_seed(&[0; 32]), 0, ["", ""], "subtitle:fr").to_text();
    let listing = r#"{"name":"Été","description":"","currency":"JPY","rental_period_s":100,
        "offers":[{"scope":"Film","price":350},{"scope":{"Chapter":2},"price":null}]}"#;
    let viewer = hex::encode(VIEWER.0);
    let rows = format!(
        "PRAGMA user_version = 1;
        INSERT INTO identity VALUES (zeroblob(32));
        INSERT INTO titles VALUES ('{TITLE_ID}', '{title}', '{listing}', 'été', 1, NULL, 0, 0);
        INSERT INTO rentals VALUES (1, x'{viewer}', '{TITLE_ID}', 'chapter:2', 'free', 0, 100, 0);
        INSERT INTO rentals VALUES (2, x'{viewer}', '{TITLE_ID}', 'chapter:2', 'voucher', 0, 200, 0);
        INSERT INTO tickets VALUES (1, '0000000000000007');
        INSERT INTO orders VALUES ('a', x'{viewer}', '{TITLE_ID}', 'film', 350, 'JPY', 100, 0, NULL, 0);"
    );
    connection.execute_batch(&rows).unwrap();
    let fixture = Fixture::open_directory(directory);
    let listing = fixture.transact(|store| store.search_titles("ete", &[], 0, 1)).remove(0).listing;
    assert_eq!(
        listing.offers.iter().map(|offer| offer.price).collect::<Vec<_>>(),
        [Some(Amount(3500)), None]
    );
    let payment =
        Payment { order_id: "a".into(), amount: "3.50".parse().unwrap(), currency: "JPY".into() };
    fixture.transact(|store| store.settle_order(&payment));
    assert_eq!(fixture.list_unlocked(0), [true, true, false]);
    fixture.transact(|store| store.revoke_rental(TITLE_ID, 1));
    assert_eq!(fixture.list_pending_ids().len(), 1);
    let extension = fixture.transact(|store| store.list_title_rentals(TITLE_ID)).remove(1);
    assert_eq!((extension.id, extension.expires_at), (2, 101));
}

#[test]
fn write_queue_continues_after_a_panic_outside_an_operation() {
    /// The writer drops the payload of an operation's panic.
    struct Payload;

    impl Drop for Payload {
        fn drop(&mut self) {
            panic!("the payload has panicked");
        }
    }

    let (fixture, runtime) = (Fixture::create_in_sqlite(), super::deadlines::create_runtime());
    runtime.block_on(async {
        let write = fixture.database.transact::<()>(|_| std::panic::panic_any(Payload));
        assert!(matches!(write.await, Err(ApiError::Internal(_))));
        let write = fixture.database.transact(|store| store.record_nonce([1; 16]));
        assert_eq!(tokio::time::timeout(Duration::from_secs(60), write).await, Ok(Ok(())));
    });
}
