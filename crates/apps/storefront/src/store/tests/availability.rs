use super::{
    super::{availability::OWED_TIME_VALIDITY_S, evidence::MAX_UNAVAILABILITY_S},
    *,
};

impl Fixture {
    /// `is_final` is `None` if the title plays.
    pub(super) fn record_check(&self, now_s: u64, is_final: Option<bool>) {
        let denial = is_final.map(|is_final| TitleDenial {
            reason: "denied".into(),
            is_final,
            scopes: None,
        });
        let record = |store: &Store| {
            store.list_revisions_in_use(TITLE_ID)?.into_iter().try_for_each(|id| {
                store.count_confirmed_time(id, now_s)?;
                store.record_check(TITLE_ID, id, denial.as_ref(), now_s)
            })
        };
        self.database.transact_at(now_s, record).unwrap();
    }

    pub(super) fn list_expiries(&self) -> Vec<u64> {
        let rentals = self.transact(|store| store.list_title_rentals(TITLE_ID));
        rentals.iter().rev().map(|rental| rental.expires_at).collect()
    }

    /// Returns the seconds that wait for the next link of each rental that has ended during a loss.
    pub(super) fn list_owed_times(&self) -> Vec<u64> {
        let sql = "SELECT iif(is_waiting AND delay_s >= ?, expires_at - starts_at, 0) FROM rentals ORDER BY id";
        self.transact(|store| store.query_rows(sql, [OWED_TIME_VALIDITY_S], |row| row.get(0)))
    }

    pub(super) fn assert_no_refund(&self) {
        assert_eq!(self.list_refund_reasons(), [""; 0]);
    }
}

#[test]
fn denial_counts_from_the_last_successful_check() {
    for (check_s, owed_s) in [(10, PERIOD_S - 9), (PERIOD_S + 1, 0)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_check(check_s, None);
        fixture.record_check(5 * PERIOD_S, Some(false));
        fixture.record_check(6 * PERIOD_S, None);
        assert_eq!(fixture.list_owed_times(), [owed_s]);
        fixture.assert_no_refund();
    }
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    for (now_s, is_final) in [(10, None), (40, Some(false)), (60, None)] {
        fixture.record_check(now_s, is_final);
    }
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + 50]);
}

#[test]
fn outage_of_the_routers_repays_a_rental_sold_during_it() {
    for (end_s, expiry_s) in [(71, 171), (200, 300 + OWED_TIME_VALIDITY_S)] {
        let fixture = Fixture::new();
        let payment = fixture.create_order("film").unwrap();
        fixture.transact(|store| store.start_outage(10));
        fixture.database.transact_at(50, |store| store.settle_order(&payment)).unwrap();
        for _ in 0..2 {
            fixture.database.transact_at(end_s, |store| store.end_outage()).unwrap();
        }
        assert_eq!(fixture.list_expiries(), [expiry_s]);
        fixture.assert_no_refund();
    }
}

#[test]
fn refunded_period_does_not_also_extend_its_voucher() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
    fixture.record_check(1, Some(true));
    fixture.record_check(PERIOD_S + 10, None);
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"]);
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 1, 2 * PERIOD_S + 10]);
}

#[test]
fn refund_of_a_long_rental_waits_only_for_a_title_that_may_return() {
    for (is_final, expected) in [(true, [1, 1]), (false, [0, 1])] {
        let fixture = Fixture::new();
        let rental_period = Some(Duration::from_secs(10 * MAX_UNAVAILABILITY_S));
        fixture.change_listing(ListingChanges { rental_period, ..Default::default() }).unwrap();
        let order_id = fixture.pay_offer("film").order_id;
        fixture.transact(|store| store.set_provider_ids(&order_id, Some("cs"), Some("pi")));
        fixture.record_check(0, Some(is_final));
        let count_refunds = |now_s| {
            fixture.record_check(now_s, Some(is_final));
            let list_refunds = |store: &Store| store.list_automatic_refunds(false);
            fixture.database.transact_at(now_s, list_refunds).unwrap().len()
        };
        assert_eq!([MAX_UNAVAILABILITY_S - 1, MAX_UNAVAILABILITY_S].map(count_refunds), expected);
    }
}

#[test]
fn revocation_waits_for_a_suspended_delegation_and_belongs_to_its_rental() {
    let fixture = Fixture::new();
    let payment = fixture.pay_offer("film");
    fixture.claim_offer(0, OTHER_VIEWER, "chapter:2", None).unwrap();
    let count_pending = |id| fixture.transact(|store| store.list_pending_revocations(id)).len();
    fixture.record_check(0, Some(true));
    fixture.transact(|store| store.refund_order(&payment.order_id));
    assert_eq!(count_pending(None), 0);
    fixture.record_check(0, None);
    fixture.transact(|store| store.revoke_rental(TITLE_ID, 2));
    // The first rental has ended with a refund due, and by a refund event, so both markers are queued too.
    assert_eq!([None, Some(2)].map(count_pending), [4, 1]);
}

#[test]
fn refund_of_an_unstarted_rental_waits_for_the_length_of_its_period() {
    let fixture = Fixture::new();
    let start_within = Some(Duration::from_secs(MAX_UNAVAILABILITY_S));
    fixture.change_listing(ListingChanges { start_within, ..Default::default() }).unwrap();
    let payment = fixture.pay_offer("film");
    fixture.record_check(500, None);
    fixture.record_check(501, Some(false));
    let is_sendable = |now_s| {
        fixture.record_check(now_s, Some(false));
        let read = |store: &Store| store.is_refund_sendable(&payment.order_id);
        fixture.database.transact_at(now_s, read).unwrap()
    };
    assert_eq!([500 + PERIOD_S, 501 + PERIOD_S].map(is_sendable), [false, true]);
}

#[test]
fn refund_delay_starts_no_earlier_than_the_rental() {
    let (fixture, now_s) = (Fixture::new(), 2 * MAX_UNAVAILABILITY_S);
    let payment = fixture.create_order("film").unwrap();
    fixture.database.transact_at(now_s, |store| store.settle_order(&payment)).unwrap();
    fixture.record_check(now_s + 1, Some(false));
    let is_sendable = |store: &Store| store.is_refund_sendable(&payment.order_id);
    assert_eq!(fixture.database.transact_at(now_s + 2, is_sendable), Ok(false));
}

fn publish_cut(fixture: &Fixture, now_s: u64, cut: u8) {
    let publish = |store: &Store| {
        let title = create_title(store.signing_key, cut, ["Act 1", "Act 2"], "subtitle:fr");
        store.publish_title(TITLE_ID, Some(&title), change_offers("chapters=none"), false)
    };
    fixture.database.transact_at(now_s, publish).unwrap();
}

#[test]
fn publication_resumes_only_the_rentals_that_leave_a_lost_revision() {
    for (cut, lost_s, refund_count) in [(0, 30, 0), (1, 0, 1)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_check(10, None);
        fixture.record_check(20, Some(true));
        publish_cut(&fixture, 40, cut);
        assert_eq!(fixture.list_refund_reasons().len(), refund_count);
        assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + lost_s]);
    }
}

#[test]
fn loss_of_a_revision_affects_only_its_own_rentals() {
    for (lost_id, refund_count) in [(2, 0), (1, 1)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        publish_cut(&fixture, 0, 1);
        let denial = TitleDenial { reason: "lost".into(), is_final: true, scopes: None };
        fixture.transact(|store| store.record_check(TITLE_ID, lost_id, Some(&denial), 0));
        assert_eq!(fixture.transact(|store| store.list_revisions_in_use(TITLE_ID)), [1, 2]);
        let access = fixture.database.transact_at(0, |store| {
            issue_available_access(store, VIEWER, TITLE_ID, Default::default(), &Default::default())
        });
        assert_eq!(access.unwrap().link.map(|(_, id)| id), (lost_id == 2).then_some(1));
        assert_eq!(fixture.list_refund_reasons().len(), refund_count);
    }
}

#[test]
fn renter_of_a_lost_revision_can_rent_the_one_on_sale() {
    let fixture = Fixture::new();
    let publish_tracks = |tracks| {
        fixture.transact(|store| {
            let title = create_title_with(store.signing_key, 0, &["Act 1", "Act 2"], tracks);
            store.publish_title(TITLE_ID, Some(&title), change_offers(""), false)
        })
    };
    let get_revision_id = || {
        let access = fixture.database.transact_at(0, |store| {
            issue_available_access(store, VIEWER, TITLE_ID, Default::default(), &Default::default())
        });
        access.map(|access| access.link.map(|(_, id)| id))
    };
    publish_tracks(&["video", "audio:de"]);
    fixture.pay_offer("film");
    fixture.record_check(0, Some(true));
    assert_eq!(get_revision_id(), Err(ApiError::Withdrawn("denied".into())));
    publish_tracks(&["video"]);
    assert_eq!(get_revision_id(), Ok(None));
    fixture.pay_offer("film");
    assert_eq!(get_revision_id(), Ok(Some(3)));
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 1; 2]);
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"]);
}

#[test]
fn rental_of_a_lost_revision_unlocks_nothing_in_another() {
    for (scope, expected) in [("chapter:2", [false, true]), ("chapter:1", [true, false])] {
        let fixture = Fixture::new();
        let publish_tracks = |tracks| {
            fixture.transact(|store| {
                let title = create_title_with(store.signing_key, 0, &["Act 1", "Act 2"], tracks);
                store.publish_title(TITLE_ID, Some(&title), change_offers("chapter:1=1"), false)
            })
        };
        publish_tracks(&["video", "audio:de"]);
        fixture.pay_offer("film");
        fixture.record_check(0, Some(true));
        publish_tracks(&["video"]);
        match scope {
            "chapter:2" => fixture.claim_offer(0, VIEWER, scope, None).unwrap(),
            _ => drop(fixture.pay_offer(scope)),
        }
        assert_eq!(fixture.list_refund_reasons(), ["unavailable"]);
        for revision_id in [None, Some(2), Some(3)] {
            let options = AccessOptions { revision_id, ..Default::default() };
            let access = fixture.transact(|store| {
                issue_available_access(store, VIEWER, TITLE_ID, options, &Default::default())
            });
            let (link, linked_id) = access.link.unwrap();
            let unlocked =
                [0, 1].map(|index| link.grant.allows(TrackIndex(0), SegmentIndex(index)));
            assert_eq!((linked_id, unlocked), (3, expected), "{scope}, {revision_id:?}");
        }
        fixture.record_check(10, None);
        assert_eq!(fixture.list_unlocked(10)[..2], [true; 2]);
        assert!(fixture.list_refund_reasons().is_empty());
    }
}

impl Database {
    /// Acts as the heartbeat job. An error as `result` fails its write to the database.
    pub(super) fn record_heartbeat(&self, now_s: u64, result: ApiResult<()>) {
        if result.is_ok() {
            self.transact_at(now_s, |store| store.record_heartbeat(now_s)).unwrap();
        }
        let file = self.get_heartbeat_file();
        file.save_update(
            self.transact_at(now_s, |store| store.read_heartbeat_update(&file, now_s)).unwrap(),
        );
    }
}

impl Fixture {
    pub(super) fn record_heartbeat(&self, now_s: u64, result: ApiResult<()>) {
        self.database.record_heartbeat(now_s, result);
    }

    /// Acts as the first check that the routers answer after a start.
    pub(super) fn resume_service(&self, now_s: u64) {
        let file = self.database.get_heartbeat_file();
        self.database.transact_at(now_s, |store| store.record_downtime(&file, 10)).unwrap();
        self.database.transact_at(now_s, |store| store.end_outage()).unwrap();
    }
}

#[test]
fn downtime_counts_from_the_heartbeat_if_the_routers_start_later() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.transact(|store| store.start_outage(50));
    (0..2).for_each(|_| fixture.resume_service(70));
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + 60]);
}

#[test]
fn heartbeat_that_the_database_refused_is_no_downtime() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.record_heartbeat(2 * PERIOD_S, Err(ApiError::Storage("its disk is full".into())));
    fixture.resume_service(2 * PERIOD_S + 1);
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn downtime_before_a_restore_counts_from_the_latest_heartbeat_that_survives() {
    // The denial has lasted since the rental's start at 1 s.
    for (is_directory_lost, has_denial, lost_s) in
        [(false, false, 30), (true, false, 60), (false, true, 69)]
    {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_heartbeat(10, Ok(()));
        fixture.save_backup();
        fixture.record_check(20, has_denial.then_some(true));
        fixture.record_heartbeat(40, Ok(()));
        if is_directory_lost {
            std::fs::remove_dir_all(fixture.directory.path().join("data")).unwrap();
        }
        let fixture = fixture.restore_backup();
        fixture.resume_service(70);
        assert_eq!(fixture.list_refund_reasons().len(), usize::from(has_denial));
        fixture.record_check(70, None);
        assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + lost_s]);
        assert!(fixture.list_refund_reasons().is_empty());
    }
}

impl Fixture {
    /// The routers fail after a heartbeat at `start_s`, and return at `end_s`.
    fn run_outage(&self, start_s: u64, end_s: u64) {
        self.record_heartbeat(start_s, Ok(()));
        self.resume_service(end_s);
        self.record_heartbeat(end_s, Ok(()));
    }
}

#[test]
fn repeated_restore_compensates_each_outage_since_the_backup_once() {
    let mut fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.run_outage(5, 15);
    fixture.save_backup();
    fixture.run_outage(20, 40);
    // Without the previous outage, the rental would have ended before this one.
    fixture.run_outage(120, 130);
    for (now_s, lost_s) in [(135, 40), (140, 50), (145, 50)] {
        fixture = fixture.restore_backup();
        fixture.resume_service(now_s);
        assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + lost_s]);
        assert!(fixture.list_refund_reasons().is_empty());
        if now_s >= 140 {
            fixture.record_heartbeat(now_s, Ok(()));
        }
    }
}

#[test]
fn backup_from_an_outage_repays_it_once() {
    for (end_s, expiry_s) in [(30, PERIOD_S + 21), (150, 241 + OWED_TIME_VALIDITY_S)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_heartbeat(10, Ok(()));
        fixture.transact(|store| store.start_outage(12));
        fixture.save_backup();
        fixture.resume_service(end_s);
        fixture.record_heartbeat(200, Ok(()));
        let fixture = fixture.restore_backup();
        fixture.resume_service(201);
        assert_eq!(fixture.list_expiries(), [expiry_s]);
        fixture.assert_no_refund();
    }
}

#[test]
fn restore_after_many_outages_keeps_the_owed_time_of_the_first() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.save_backup();
    fixture.run_outage(20, 120);
    (10..41).for_each(|index| fixture.run_outage(100 * index, 100 * index + 10));
    let fixture = fixture.restore_backup();
    fixture.resume_service(4011);
    assert_eq!(fixture.list_owed_times(), [PERIOD_S - 19]);
    assert!(fixture.transact(|store| store.list_title_rentals(TITLE_ID))[0].has_owed_time(4011));
    fixture.assert_no_refund();
}

#[test]
fn restore_after_a_denial_refunds_no_rental_that_played() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.save_backup();
    for (now_s, is_final) in [(20, None), (25, Some(false)), (30, None), (200, None)] {
        fixture.record_check(now_s, is_final);
    }
    fixture.record_heartbeat(200, Ok(()));
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + 10]);
    assert!(fixture.list_refund_reasons().is_empty());
    let fixture = fixture.restore_backup();
    fixture.resume_service(201);
    let reasons = fixture.list_refund_reasons();
    assert!(reasons.is_empty(), "due {reasons:?}");
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + 10]);
}

#[test]
fn restore_after_many_outages_refunds_no_rental_that_played() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.save_backup();
    (2..50).for_each(|index| fixture.run_outage(100 * index, 100 * index + 10));
    let fixture = fixture.restore_backup();
    fixture.resume_service(4911);
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn restore_compensates_the_loss_of_a_revision_that_the_backup_lacks() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.save_backup();
    publish_cut(&fixture, 20, 0);
    for (now_s, is_final) in [(30, Some(false)), (35, None), (50, None), (60, Some(false))] {
        fixture.record_check(now_s, is_final);
    }
    fixture.record_heartbeat(70, Ok(()));
    let fixture = fixture.restore_backup();
    fixture.resume_service(75);
    fixture.record_check(75, None);
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + 15 + 25]);
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn denial_after_a_restore_refunds_no_rental_that_played_before_it() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.save_backup();
    fixture.record_check(200, None);
    fixture.record_heartbeat(200, Ok(()));
    let fixture = fixture.restore_backup();
    fixture.resume_service(201);
    fixture.record_check(201, Some(false));
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn restore_of_a_newer_backup_ignores_the_restore_of_an_older_one() {
    // The second rental loses the time from the last surviving heartbeat to the second restore.
    for (is_directory_lost, lost_s) in [(true, 50), (false, 40)] {
        let fixture = Fixture::new();
        let get_path = |name| fixture.directory.path().join(name);
        let [backup, older, newer, data] = ["backup", "older", "newer", "data"].map(get_path);
        fixture.pay_offer("film");
        fixture.record_heartbeat(10, Ok(()));
        fixture.save_backup();
        std::fs::rename(&backup, &older).unwrap();
        fixture.claim_offer(109, OTHER_VIEWER, "chapter:2", None).unwrap();
        fixture.record_heartbeat(110, Ok(()));
        fixture.save_backup();
        std::fs::rename(&backup, &newer).unwrap();
        fixture.record_heartbeat(120, Ok(()));
        if is_directory_lost {
            std::fs::remove_dir_all(data).unwrap();
        }
        let mut fixture = fixture;
        for (path, now_s) in [(older, 140), (newer, 160)] {
            std::fs::rename(path, &backup).unwrap();
            fixture = fixture.restore_backup();
            fixture.resume_service(now_s);
            fixture.record_heartbeat(now_s + 5, Ok(()));
        }
        assert!(fixture.list_refund_reasons().is_empty());
        assert_eq!(fixture.list_expiries(), [PERIOD_S + 1, 110 + PERIOD_S + lost_s]);
    }
}

impl Fixture {
    fn save_named_backup(&self, name: &str) {
        self.save_backup();
        std::fs::rename(self.get_path("backup"), self.get_path(name)).unwrap();
    }

    fn restore_named_backup(self, name: &str) -> Self {
        std::fs::copy(self.get_path(name), self.get_path("backup")).unwrap();
        self.restore_backup()
    }
}

#[test]
fn restore_of_a_newer_backup_counts_the_service_of_each_rental_since_an_older_one() {
    // The first rental is in both backups, and the second only in the newer one.
    for (is_directory_lost, end_s, expiries) in [
        (false, 80, [101 + 15, 120 + 65]),
        (true, 80, [101 + 30, 120 + 70]),
        (false, 200, [101 + 15, 120 + 185]),
        (true, 200, [101 + 30, 120 + 190]),
    ] {
        let mut fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_heartbeat(10, Ok(()));
        fixture.save_named_backup("older");
        fixture.claim_offer(19, OTHER_VIEWER, "chapter:2", None).unwrap();
        fixture.record_heartbeat(20, Ok(()));
        fixture.save_named_backup("newer");
        fixture.record_heartbeat(25, Ok(()));
        if is_directory_lost {
            std::fs::remove_dir_all(fixture.get_path("data")).unwrap();
        }
        for (name, start_s) in [("older", 40), ("newer", end_s + 10)] {
            fixture = fixture.restore_named_backup(name);
            fixture.resume_service(start_s);
            fixture.record_heartbeat(end_s + 10, Ok(()));
        }
        assert_eq!(fixture.list_expiries(), expiries, "{is_directory_lost}, {end_s}");
        assert!(fixture.list_refund_reasons().is_empty());
    }
}

/// While the data directory survives, each rental plays for exactly its period. Its loss may only add time.
#[test]
fn any_sequence_of_restores_gives_each_rental_its_period() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    let seed_count = std::env::var("SEED_COUNT").map_or(10, |text| text.parse().unwrap());
    // In seed 146, a denial starts while the restored database lacks a running rental.
    for seed in (0..seed_count).chain([146]) {
        let (mut rng, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::new());
        let (mut now_s, mut backup_count, mut is_exact) = (1, 0, true);
        let mut played_s = std::collections::BTreeMap::<u64, u64>::new();
        for step in 0..=24 {
            if step % 3 == 0 {
                fixture.claim_offer(now_s - 1, ViewerId([step; 32]), "chapter:2", None).unwrap();
            }
            let duration_s = if step == 24 { 100 * PERIOD_S } else { rng.random_range(1..20) };
            for rental in fixture.transact(|store| store.list_title_rentals(TITLE_ID)) {
                *played_s.entry(rental.id).or_default() +=
                    match rental.get_wait_s(std::slice::from_ref(&rental), now_s) {
                        0 => duration_s.min(rental.expires_at.saturating_sub(now_s)),
                        _ => 0,
                    };
            }
            now_s += duration_s;
            fixture.record_check(now_s, None);
            fixture.record_heartbeat(now_s, Ok(()));
            if rng.random_bool(0.2) {
                now_s += rng.random_range(1..20);
                fixture.record_check(now_s, Some(false));
                fixture.record_heartbeat(now_s, Ok(()));
            }
            if backup_count == 0 || rng.random_bool(0.3) {
                fixture.save_named_backup(&backup_count.to_string());
                backup_count += 1;
            }
            if rng.random_bool(0.4) {
                if seed % 2 == 1 && rng.random_bool(0.3) {
                    std::fs::remove_dir_all(fixture.get_path("data")).unwrap();
                    is_exact = false;
                }
                let name = rng.random_range(0..backup_count).to_string();
                fixture = fixture.restore_named_backup(&name);
                now_s += rng.random_range(10..20);
                fixture.resume_service(now_s);
            }
            fixture.record_check(now_s, None);
        }
        let rentals = fixture.transact(|store| store.list_title_rentals(TITLE_ID));
        for rental in rentals {
            let owed_s = rental.expires_at.saturating_sub(if rental.is_waiting {
                rental.starts_at
            } else {
                now_s
            });
            let total_s = played_s[&rental.id] + owed_s;
            let is_correct = total_s == PERIOD_S || (!is_exact && total_s > PERIOD_S);
            assert!(is_correct, "seed {seed}: {total_s} s for {rental:?}");
        }
    }
}

#[test]
fn correction_of_the_clock_since_the_backup_survives_its_restore() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.save_backup();
    fixture.transact(|store| store.correct_rental_times(0, 20, 1000));
    fixture.record_heartbeat(1030, Ok(()));
    let fixture = fixture.restore_backup();
    fixture.resume_service(1031);
    assert_eq!(fixture.list_expiries(), [1000 + PERIOD_S + 1]);
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn denial_that_is_found_after_a_restart_counts_from_the_last_successful_check() {
    // The outage ends with the first title that is checked, which may be another one.
    for (is_checked_first, is_partial) in
        [(true, false), (false, false), (true, true), (false, true)]
    {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_check(10, None);
        fixture.transact(|store| store.start_outage(30));
        if !is_checked_first {
            fixture.resume_service(50);
        }
        match is_partial {
            true => fixture.record_lost_segments(50, &[(0, 0)]),
            false => fixture.record_check(50, Some(false)),
        }
        fixture.resume_service(50);
        fixture.record_check(60, None);
        assert_eq!(
            fixture.list_expiries(),
            [PERIOD_S + 1 + 50],
            "{is_checked_first}, {is_partial}"
        );
    }
}

impl Fixture {
    /// Each element of `lost_segments` is the index of a track and of an unreadable segment.
    pub(super) fn record_lost_segments(&self, now_s: u64, lost_segments: &[(u16, u32)]) {
        let ranges = Vec::from_iter(lost_segments.iter().map(|&(track, start)| {
            blindcast_format::SegmentRange { track: TrackIndex(track), start, end: start + 1 }
        }));
        let record = |store: &Store| {
            let scopes = store.get_revision(1)?.list_affected_scopes(&ranges);
            let denial = TitleDenial { reason: DATA_LOSS_REASON.into(), is_final: false, scopes };
            store.record_check(TITLE_ID, 1, Some(&denial), now_s)
        };
        self.database.transact_at(now_s, record).unwrap();
    }
}

#[test]
fn lost_segment_blocks_and_compensates_only_the_rentals_that_need_it() {
    // The rentals are of chapter 2, the subtitles and the film.
    for (lost_segment, unlocked, lost_s) in [
        ((1, 0), [true, true, false], [0, 30, 0]),
        ((0, 0), [false, true, false], [0, 30, 30]),
        ((0, 1), [false; 3], [30; 3]),
    ] {
        let fixture = Fixture::new();
        fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
        fixture.rent_subtitles(0);
        fixture.pay_offer("film");
        fixture.record_check(10, None);
        fixture.record_lost_segments(20, &[lost_segment]);
        assert_eq!(fixture.list_unlocked(20), unlocked);
        fixture.assert_no_refund();
        let claim = |scope| fixture.claim_offer(20, OTHER_VIEWER, scope, None);
        let order = |store: &Store| store.create_order(OTHER_VIEWER, &parse_offer("subtitle:fr"));
        assert_eq!(
            fixture.database.transact_at(20, order),
            Err(ApiError::Withdrawn(DATA_LOSS_REASON.into()))
        );
        assert_eq!(claim("chapter:2").is_ok(), unlocked[1]);
        let is_hidden = || fixture.transact(|store| store.get_title(TITLE_ID)).denial.is_some();
        assert_eq!(is_hidden(), !unlocked[1]);
        fixture.record_check(40, None);
        assert_eq!(fixture.list_expiries()[..3], lost_s.map(|lost_s| PERIOD_S + 1 + lost_s));
        assert!(fixture.list_refund_reasons().is_empty() && !is_hidden());
        assert_eq!(fixture.list_unlocked(40), [true; 3]);
    }
}

#[test]
fn loss_of_a_scope_overlaps_outages_and_denials_without_counting_twice() {
    let fixture = Fixture::new();
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    fixture.pay_offer("film");
    fixture.record_check(10, None);
    fixture.record_lost_segments(15, &[(0, 0), (0, 1)]);
    fixture.record_lost_segments(20, &[(0, 0)]);
    fixture.run_outage(30, 40);
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 21, PERIOD_S + 1]);
    fixture.assert_no_refund();
    fixture.transact(|store| store.start_outage(50));
    fixture.record_check(60, None);
    fixture.database.transact_at(60, |store| store.end_outage()).unwrap();
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 31, PERIOD_S + 51]);
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn payment_for_a_lost_scope_starts_no_rental() {
    for (lost_segment, rental_count) in [((0, 0), 0), ((1, 0), 1)] {
        let fixture = Fixture::new();
        let payment = fixture.create_order("film").unwrap();
        fixture.record_lost_segments(0, &[lost_segment]);
        fixture.transact(|store| store.settle_order(&payment));
        assert_eq!(fixture.list_expiries().len(), rental_count);
        assert_eq!(fixture.list_refund_reasons().len(), 1 - rental_count);
    }
}

#[test]
fn catalog_price_excludes_offers_whose_data_is_lost() {
    let fixture = Fixture::new();
    let changes = change_offers("film=3.50 chapter:1=2.00 chapter:2=1.00");
    fixture
        .database
        .transact_at(0, |store| store.publish_title(TITLE_ID, None, changes.clone(), false))
        .unwrap();
    for (lost_segments, expected) in [(&[][..], "1.00"), (&[(0, 1)], "2.00")] {
        if !lost_segments.is_empty() {
            fixture.record_lost_segments(0, lost_segments);
        }
        let summary = fixture.transact(|store| {
            crate::http::summarize_title(store, store.search_titles("", &[], 0, 1)?.remove(0))
        });
        let price = summary["lowest_price"].as_str().unwrap();
        assert!(price.contains(expected), "lowest_price is {price}, expected {expected}");
    }
}

#[test]
fn price_in_the_list_of_rentals_excludes_lost_offers_unless_all_are_lost() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("film=3.50 chapter:1=2.00 chapter:2=1.00")).unwrap();
    fixture.pay_offer("chapter:1");
    for (lost_segments, expected) in [(&[(0, 1)][..], "2.00 EUR"), (&[(0, 0), (0, 1)], "1.00 EUR")]
    {
        fixture.record_lost_segments(0, lost_segments);
        let lists = fixture.transact(|store| crate::http::describe_viewer_titles(store, VIEWER));
        let entry = lists["rentals"].get(0).unwrap_or(&lists["ended_rentals"][0]);
        assert_eq!(entry["title"]["lowest_price"], expected);
    }
}
