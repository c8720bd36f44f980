//! When receipts are due, and what their links restore.

use super::{
    super::receipts::{ADDRESS_LIFETIME_S, MAX_ADDRESS_COUNT, MAX_DAILY_MAIL_COUNT, RETRY_DELAY_S},
    super::viewers::MAX_GROUP_LENGTH,
    *,
};

impl Fixture {
    fn give_address(&self, viewer: ViewerId, address: &str) {
        self.transact(|store| store.set_receipt_address(viewer, address, "en"));
    }

    /// Acts as the mail job. Returns each receipt with its link.
    fn start_receipts(&self, now_s: u64) -> Vec<(Receipt, ReceiptLink)> {
        let start = |store: &Store| {
            let mut receipts = Vec::new();
            for viewer in store.list_receipt_viewers(100)? {
                receipts.extend(store.start_receipt(viewer)?.map(|receipt| {
                    let link = ReceiptLink::from_code(&receipt.link.to_code()).unwrap();
                    (receipt, link)
                }));
            }
            Ok(receipts)
        };
        self.database.transact_at(now_s, start).unwrap()
    }

    /// Returns the link of the one receipt that `viewer` gets at `address`.
    fn mail_link(&self, viewer: ViewerId, address: &str) -> ReceiptLink {
        self.give_address(viewer, address);
        let [(receipt, link)] = &self.start_receipts(0)[..] else { panic!("expected one receipt") };
        assert_eq!(receipt.address, address);
        self.transact(|store| store.finish_receipt(receipt));
        *link
    }

    fn open_link(&self, viewer: ViewerId, link: ReceiptLink) -> ApiResult<()> {
        self.database.transact_at(0, |store| store.open_receipt_link(viewer, link))
    }

    fn list_scopes(&self, viewer: ViewerId) -> String {
        let rentals = self.transact(|store| store.list_active_rentals(viewer, TITLE_ID));
        Vec::from_iter(rentals.iter().map(|rental| rental.scope.to_string())).join(" ")
    }
}

#[test]
fn only_a_purchase_gets_a_receipt_which_is_repeated_until_it_is_accepted() {
    let fixture = Fixture::new();
    fixture.give_address(VIEWER, "ana@example.org");
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    let payment = fixture.create_order("film").unwrap();
    assert!(fixture.start_receipts(0).is_empty());
    fixture.transact(|store| store.settle_order(&payment));
    assert_eq!([0, RETRY_DELAY_S - 1].map(|now_s| fixture.start_receipts(now_s).len()), [1, 0]);
    let (receipt, _) = fixture.start_receipts(RETRY_DELAY_S).pop().unwrap();
    let payments =
        Vec::from_iter(receipt.purchases.iter().map(|purchase| purchase.payment.clone()));
    assert_eq!(payments, [Some((payment.order_id, "3.50 EUR".into()))]);
    fixture.transact(|store| store.finish_receipt(&receipt));
    fixture.give_address(VIEWER, "Ana@example.org");
    assert!(fixture.start_receipts(2 * RETRY_DELAY_S).is_empty());
    fixture.rent_subtitles(0);
    fixture.database.transact_at(ADDRESS_LIFETIME_S, |store| store.prune_addresses()).unwrap();
    assert!(fixture.start_receipts(ADDRESS_LIFETIME_S).is_empty());
}

#[test]
fn receipt_names_its_purchases_in_its_language() {
    let fixture = Fixture::new();
    fixture.transact(|store| store.set_receipt_address(VIEWER, "ana@example.org", "pt"));
    fixture.pay_offer("film");
    fixture.rent_subtitles(0);
    let (receipt, _) = fixture.start_receipts(0).pop().unwrap();
    let name = &receipt.purchases.last().unwrap().name;
    assert!(name.contains("(Legendas: "), "{name}");
}

#[test]
fn one_mailbox_gets_a_limited_number_of_receipts_a_day() {
    let fixture = Fixture::new();
    for index in 0..=MAX_DAILY_MAIL_COUNT {
        let viewer = ViewerId([10 + index as u8; 32]);
        fixture.give_address(viewer, &format!("Ana+{index}@example.org"));
        fixture.transact(|store| {
            store.settle_order(&store.create_order(viewer, &parse_offer("film"))?)
        });
    }
    let receipts = fixture.start_receipts(0);
    assert_eq!(receipts.len() as u64, MAX_DAILY_MAIL_COUNT);
    receipts
        .iter()
        .for_each(|(receipt, _)| fixture.transact(|store| store.finish_receipt(receipt)));
    assert_eq!([80_000, 86_400].map(|now_s| fixture.start_receipts(now_s).len()), [0, 1]);
}

#[test]
fn position_needs_a_receipt_and_follows_merged_viewers() {
    let fixture = Fixture::new();
    let position = serde_json::from_str(r#"{"position_s":3,"duration_s":4,"saved_at":5}"#).unwrap();
    let save_position =
        || fixture.database.transact_at(0, |store| store.save_position(VIEWER, TITLE_ID, position));
    fixture.pay_offer("film");
    assert!(save_position().is_err());
    fixture.give_address(VIEWER, "ana@example.org");
    save_position().unwrap();
    let (receipt, link) = fixture.start_receipts(0).pop().unwrap();
    fixture.transact(|store| store.finish_receipt(&receipt));
    save_position().unwrap();
    fixture.claim_offer(0, OTHER_VIEWER, "chapter:2", None).unwrap();
    fixture.transact(|store| store.merge_viewers(VIEWER, OTHER_VIEWER));
    let phone = ViewerId([9; 32]);
    fixture.open_link(phone, link).unwrap();
    assert_eq!(fixture.transact(|store| store.find_position(phone, TITLE_ID)), Some(position));
    fixture.rent_subtitles(0);
    assert_eq!(fixture.start_receipts(0).len(), 1);
}

#[test]
fn corrected_address_ends_the_earlier_link_and_all_access_through_it() {
    let [stranger, friend, television, phone] = [5, 6, 7, 8].map(|byte| ViewerId([byte; 32]));
    // The stranger's friend joins the viewer, or the viewer's rows move to that friend.
    for (guest, host) in [(friend, stranger), (stranger, friend)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.transact(|store| store.merge_viewers(phone, VIEWER));
        fixture.claim_offer(0, friend, "chapter:2", None).unwrap();
        let mistyped = fixture.mail_link(VIEWER, "anna@example.org");
        fixture.open_link(stranger, mistyped).unwrap();
        fixture.transact(|store| {
            store.merge_viewers(guest, host)?;
            store.connect_television(stranger, &store.create_television(television)?.code)?;
            store.settle_order(&store.create_order(stranger, &parse_offer("subtitle:fr"))?)
        });
        let forwarded = fixture.mail_link(stranger, "stranger@example.org");
        assert_eq!(fixture.list_scopes(VIEWER), "subtitle:fr chapter:2 film");
        let corrected = fixture.mail_link(phone, "ana@example.org");
        assert!(fixture.open_link(OTHER_VIEWER, mistyped).is_err());
        fixture.open_link(OTHER_VIEWER, forwarded).unwrap();
        for viewer in [stranger, friend, television, OTHER_VIEWER] {
            assert_eq!(fixture.list_scopes(viewer), "subtitle:fr chapter:2");
        }
        let tablet = ViewerId([9; 32]);
        fixture.open_link(tablet, corrected).unwrap();
        let scopes = [VIEWER, phone, tablet].map(|viewer| fixture.list_scopes(viewer));
        assert_eq!(scopes, ["subtitle:fr film"; 3]);
    }
}

#[test]
fn receipt_that_is_on_its_way_to_a_mistyped_address_is_sent_again() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.give_address(VIEWER, "anna@example.org");
    let (receipt, _) = fixture.start_receipts(0).pop().unwrap();
    fixture.give_address(VIEWER, "ana@example.org");
    fixture.transact(|store| store.finish_receipt(&receipt));
    assert_eq!(fixture.start_receipts(0).len(), 1);
}

#[test]
fn link_opens_after_a_restore_that_lacks_it_and_only_if_it_is_authentic() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.save_backup();
    let link = fixture.mail_link(VIEWER, "ana@example.org");
    let fixture = fixture.restore_backup();
    let mut forged = link;
    forged.address_hash[0] ^= 1;
    assert!(fixture.open_link(OTHER_VIEWER, forged).is_err());
    fixture.open_link(OTHER_VIEWER, link).unwrap();
    assert_eq!(fixture.list_scopes(OTHER_VIEWER), "film");
}

impl Fixture {
    pub(super) fn buy_offer(&self, now_s: u64, viewer: ViewerId, scope: &str) {
        let buy =
            |store: &Store| store.settle_order(&store.create_order(viewer, &parse_offer(scope))?);
        self.database.transact_at(now_s, buy).unwrap();
    }
}

#[test]
fn change_of_address_leaves_both_devices_what_the_second_has_bought_meanwhile() {
    for (bought_s, expected) in [(0, "film"), (1, "subtitle:fr film")] {
        let (fixture, [phone, browser]) = (Fixture::new(), [8, 9].map(|byte| ViewerId([byte; 32])));
        fixture.pay_offer("film");
        let first = fixture.mail_link(VIEWER, "ana@work.example.org");
        fixture.database.transact_at(1, |store| store.open_receipt_link(phone, first)).unwrap();
        fixture.buy_offer(bought_s, phone, "subtitle:fr");
        let second = fixture.mail_link(VIEWER, "ana@work.example.org");
        let third = fixture.mail_link(VIEWER, "ana@home.example.org");
        fixture.open_link(browser, third).unwrap();
        let list_all = || [VIEWER, browser, phone].map(|viewer| fixture.list_scopes(viewer));
        assert_eq!(list_all(), [expected, expected, "subtitle:fr"]);
        fixture.database.transact_at(2, |store| store.open_receipt_link(phone, third)).unwrap();
        assert_eq!(list_all(), ["subtitle:fr film"; 3]);
        assert!([first, second].iter().all(|link| fixture.open_link(OTHER_VIEWER, *link).is_err()));
        fixture.give_address(VIEWER, "ana@example.org");
        assert_eq!(list_all(), [expected, "", "subtitle:fr"]);
    }
}

#[test]
fn link_joins_its_buyer_again_as_before_the_restore_until_another_address() {
    for (is_recipient, expected) in [(true, "subtitle:fr"), (false, "subtitle:fr film")] {
        let (fixture, phone) = (Fixture::new(), ViewerId([8; 32]));
        fixture.pay_offer("film");
        let first = fixture.mail_link(VIEWER, "ana@example.org");
        fixture.save_backup();
        match is_recipient {
            true => fixture.open_link(phone, first).unwrap(),
            false => fixture.transact(|store| store.merge_viewers(phone, VIEWER)),
        }
        fixture.buy_offer(0, phone, "subtitle:fr");
        let second = fixture.mail_link(VIEWER, "ana@example.org");
        let fixture = fixture.restore_backup();
        fixture.buy_offer(0, phone, "subtitle:fr");
        fixture
            .database
            .transact_at(5, |store| store.open_receipt_link(OTHER_VIEWER, second))
            .unwrap();
        assert_eq!(fixture.list_scopes(OTHER_VIEWER), "subtitle:fr film");
        fixture.give_address(VIEWER, "ana@example.com");
        fixture.give_address(VIEWER, "ana@example.org");
        fixture.open_link(OTHER_VIEWER, second).unwrap();
        assert_eq!(
            [VIEWER, phone].map(|each| fixture.list_scopes(each)),
            ["subtitle:fr film", expected]
        );
    }
}

/// Returns a phone that has joined the viewer through a receipt, and its pending order.
fn order_on_second_device(fixture: &Fixture) -> (ViewerId, Payment) {
    let phone = ViewerId([8; 32]);
    fixture.rent_subtitles(0);
    fixture.open_link(phone, fixture.mail_link(VIEWER, "ana@example.org")).unwrap();
    (phone, fixture.transact(|store| store.create_order(phone, &parse_offer("film"))))
}

#[test]
fn disconnection_revokes_the_link_to_a_shared_rental() {
    let (fixture, television) = (Fixture::new(), ViewerId([9; 32]));
    let (phone, payment) = order_on_second_device(&fixture);
    fixture.transact(|store| store.settle_order(&payment));
    fixture.give_address(VIEWER, "ana@example.com");
    let id = fixture.transact(|store| {
        let code = store.create_television(television)?.code;
        store.connect_television(phone, &code)?;
        let id = store.find_television_id(television, TITLE_ID)?;
        store.disconnect_television(phone, &code).map(|()| id)
    });
    assert!(fixture.is_link_revoked(&[id.unwrap()]));
}

#[test]
fn migrated_browser_keeps_the_rental_of_an_order_that_was_pending_at_the_migration() {
    let (fixture, phone) = (Fixture::new(), ViewerId([8; 32]));
    fixture.rent_subtitles(0);
    fixture.mail_link(VIEWER, "ana@example.org");
    fixture.transact(|store| store.merge_viewers(phone, VIEWER));
    let payment = fixture.create_order("film").unwrap();
    for sql in ["UPDATE orders SET buyer = NULL", "DELETE FROM viewer_joins"] {
        fixture.transact(|store| store.execute(sql, ()));
    }
    fixture.repeat_migration_statement("INSERT INTO viewer_joins");
    fixture.database.transact_at(5, |store| store.settle_order(&payment)).unwrap();
    fixture.give_address(VIEWER, "ana@example.com");
    assert_eq!(fixture.list_scopes(phone), "film subtitle:fr");
}

#[test]
fn order_that_is_pending_at_a_separation_reaches_both_sides_and_gets_a_receipt() {
    let fixture = Fixture::new();
    let (phone, payment) = order_on_second_device(&fixture);
    fixture.mail_link(VIEWER, "ana@example.com");
    fixture.transact(|store| store.settle_order(&payment));
    let link = fixture.mail_link(VIEWER, "ana@example.com");
    fixture.open_link(OTHER_VIEWER, link).unwrap();
    let scopes = [phone, VIEWER, OTHER_VIEWER].map(|each| fixture.list_scopes(each));
    assert_eq!(scopes, ["film", "film subtitle:fr", "film subtitle:fr"]);
    assert!(fixture.start_receipts(RETRY_DELAY_S).is_empty());
}

#[test]
fn pending_order_of_schema_version_7_reaches_each_browser_that_may_have_made_it() {
    let (fixture, phone) = (Fixture::new(), ViewerId([8; 32]));
    fixture.rent_subtitles(0);
    fixture.mail_link(VIEWER, "ana@example.org");
    fixture.transact(|store| store.merge_viewers(phone, VIEWER));
    let payment = fixture.create_order("film").unwrap();
    for sql in ["UPDATE orders SET buyer = NULL", "DELETE FROM viewer_joins"] {
        fixture.transact(|store| store.execute(sql, ()));
    }
    fixture.repeat_migration_statement("INSERT INTO viewer_joins");
    fixture.give_address(VIEWER, "ana@example.com");
    fixture.transact(|store| store.settle_order(&payment));
    assert_eq!([VIEWER, phone].map(|each| fixture.list_scopes(each)), ["film subtitle:fr"; 2]);
}

#[test]
fn shared_rental_gets_one_receipt_whose_link_opens_only_that() {
    let fixture = Fixture::new();
    let (phone, payment) = order_on_second_device(&fixture);
    fixture.transact(|store| store.settle_order(&payment));
    fixture.mail_link(VIEWER, "ana@example.com");
    fixture.open_link(OTHER_VIEWER, fixture.mail_link(phone, "bo@example.org")).unwrap();
    assert_eq!(fixture.list_scopes(OTHER_VIEWER), "film");
    assert!(fixture.start_receipts(RETRY_DELAY_S).is_empty());
}

#[test]
fn same_address_after_a_restore_keeps_no_link_from_joining_its_buyer_again() {
    let (fixture, phone) = (Fixture::new(), ViewerId([8; 32]));
    fixture.pay_offer("film");
    let first = fixture.mail_link(VIEWER, "ana@example.org");
    fixture.save_backup();
    fixture.open_link(phone, first).unwrap();
    fixture.buy_offer(0, phone, "subtitle:fr");
    let second = fixture.mail_link(VIEWER, "ana@example.org");
    let fixture = fixture.restore_backup();
    fixture.buy_offer(0, phone, "subtitle:fr");
    let repeat = |store: &Store| store.set_receipt_address(VIEWER, "ana@example.org", "en");
    fixture.database.transact_at(5, repeat).unwrap();
    fixture.open_link(VIEWER, second).unwrap();
    assert_eq!(fixture.list_scopes(VIEWER), "subtitle:fr film");
}

#[test]
fn marker_repeats_a_correction_that_a_restore_has_lost() {
    for has_backup_link in [true, false] {
        let (fixture, stranger) = (Fixture::new(), ViewerId([8; 32]));
        fixture.pay_offer("film");
        fixture.save_backup();
        let mistyped = fixture.mail_link(VIEWER, "anna@example.org");
        fixture.open_link(stranger, mistyped).unwrap();
        if has_backup_link {
            fixture.save_backup();
        }
        let corrected = fixture.mail_link(VIEWER, "ana@example.org");
        let fixture = fixture.restore_with_markers(0);
        assert_eq!(fixture.list_scopes(stranger), "");
        fixture.buy_offer(0, VIEWER, "subtitle:fr");
        assert!(fixture.start_receipts(0).is_empty());
        assert!(fixture.open_link(stranger, mistyped).is_err());
        fixture.open_link(OTHER_VIEWER, corrected).unwrap();
        fixture.give_address(VIEWER, "ana@example.org");
        let scopes = [stranger, OTHER_VIEWER].map(|viewer| fixture.list_scopes(viewer));
        assert_eq!(scopes, ["", "subtitle:fr film"]);
    }
}

#[test]
fn only_the_end_of_a_mailed_link_leaves_a_marker_which_changes_nothing_without_a_restore() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.mail_link(VIEWER, "ana@example.org");
    (0..3).for_each(|index| fixture.give_address(VIEWER, &format!("ana{index}@example.org")));
    let link = fixture.mail_link(VIEWER, "ana@example.org");
    let ids = std::collections::BTreeSet::from_iter(fixture.list_pending_ids());
    assert_eq!(ids.len(), 1);
    fixture.transact(|store| store.merge_revocations(TITLE_ID, &ids));
    fixture.open_link(OTHER_VIEWER, link).unwrap();
    fixture.rent_subtitles(0);
    assert_eq!(fixture.start_receipts(0).len(), 1);
}

#[test]
fn link_repeats_a_correction_that_a_restore_has_lost() {
    let (fixture, stranger) = (Fixture::new(), ViewerId([8; 32]));
    fixture.pay_offer("film");
    let mistyped = fixture.mail_link(VIEWER, "anna@example.org");
    fixture.open_link(stranger, mistyped).unwrap();
    fixture.save_backup();
    let [corrected, latest] =
        ["ana@example.org", "ana@example.com"].map(|address| fixture.mail_link(VIEWER, address));
    let fixture = fixture.restore_backup();
    fixture.open_link(OTHER_VIEWER, corrected).unwrap();
    assert!(fixture.open_link(stranger, mistyped).is_err());
    assert_eq!([stranger, OTHER_VIEWER].map(|viewer| fixture.list_scopes(viewer)), ["", "film"]);
    fixture.record_check(0, None);
    fixture.rent_subtitles(0);
    assert!(fixture.start_receipts(0).is_empty());
    fixture.open_link(OTHER_VIEWER, latest).unwrap();
}

#[test]
fn restore_keeps_the_order_of_addresses_that_it_has_lost() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.mail_link(VIEWER, "first@example.org");
    fixture.save_backup();
    let lost = fixture.mail_link(VIEWER, "second@example.org");
    let fixture = fixture.restore_backup();
    let correct = |store: &Store| store.set_receipt_address(VIEWER, "third@example.org", "en");
    let is_valid =
        |store: &Store| store.is_receipt_link_revoked(lost).map(|is_revoked| !is_revoked);
    assert!(fixture.transact(is_valid));
    fixture.database.transact_at(1, correct).unwrap();
    assert!(fixture.open_link(OTHER_VIEWER, lost).is_err());
}

#[test]
fn corrected_address_ends_a_link_whatever_the_clock_shows() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let mistype = |store: &Store| store.set_receipt_address(VIEWER, "anna@example.org", "en");
    fixture.database.transact_at(1000, mistype).unwrap();
    let (_, link) = fixture.start_receipts(1000).pop().unwrap();
    fixture.give_address(VIEWER, "ana@example.org");
    assert!(fixture.open_link(OTHER_VIEWER, link).is_err());
}

#[test]
fn link_of_schema_version_7_opens_no_rental_after_a_change_of_address() {
    let [link, stranger, phone, television] = [5, 6, 7, 8].map(|byte| ViewerId([byte; 32]));
    for (is_address_deleted, requester) in [(false, VIEWER), (true, VIEWER), (false, phone)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.transact(|store| {
            store.connect_television(VIEWER, &store.create_television(television)?.code)?;
            store.merge_viewers(link, VIEWER)?;
            store.merge_viewers(phone, VIEWER)?;
            store.execute("UPDATE rentals SET has_receipt = TRUE", ())?;
            let sql = "INSERT INTO receipt_addresses SELECT ?1, 'anna@example.org', 'en', 0, 0, ?1 WHERE ?2";
            store.execute(sql, (VIEWER.0, !is_address_deleted))?;
            store.execute("DELETE FROM viewer_joins", ())
        });
        fixture.repeat_migration_statement("INSERT INTO viewer_joins");
        fixture.transact(|store| store.merge_viewers(stranger, link));
        fixture.give_address(VIEWER, "anna@example.org");
        assert!(fixture.start_receipts(0).is_empty());
        assert_eq!(fixture.transact(|store| store.resolve_viewer(stranger)), VIEWER);
        let corrected = fixture.mail_link(requester, "ana@example.org");
        fixture.give_address(stranger, "anna@example.org");
        fixture.open_link(OTHER_VIEWER, corrected).unwrap();
        fixture.buy_offer(1, requester, "subtitle:fr");
        // A browser that has joined before the migration may have paid for the film.
        let all = "subtitle:fr film";
        let expected = ["", if requester == phone { all } else { "film" }, all, all];
        let tokens = [stranger, phone, television, OTHER_VIEWER];
        assert_eq!(tokens.map(|token| fixture.list_scopes(token)), expected);
        let open_token =
            |host| fixture.database.transact_at(1, |store| store.merge_viewers(stranger, host));
        assert!(open_token(link).is_err());
        assert_eq!(fixture.list_scopes(stranger), "");
        // A browser's own link works once it has asked for that.
        assert_eq!(fixture.transact(|store| store.has_migrated_shares(phone)), requester != phone);
        fixture.transact(|store| store.mark_browser_token(phone));
        open_token(phone).unwrap();
        assert_eq!(fixture.list_scopes(stranger), expected[1]);
    }
}

#[test]
fn changes_of_address_repeat_a_receipt_a_limited_number_of_times() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let mut mail_count = 0;
    for index in 0..20 {
        fixture.give_address(VIEWER, &format!("ana{index}@example.org"));
        for (receipt, _) in fixture.start_receipts(0) {
            fixture.transact(|store| store.finish_receipt(&receipt));
            mail_count += 1;
        }
    }
    assert_eq!(mail_count, 6);
}

#[test]
fn flood_of_addresses_evicts_none_with_an_order() {
    let fixture = Fixture::new();
    fixture.give_address(VIEWER, "ana@example.org");
    let payment = fixture.create_order("film").unwrap();
    let sql = "INSERT INTO receipt_addresses VALUES (?1, 'a@example.org', 'en', 1, 0, ?1)";
    fixture.transact(|store| {
        (0..=MAX_ADDRESS_COUNT)
            .try_for_each(|index| store.send_write(sql, [index.to_le_bytes()]))?;
        store.prune_addresses()?;
        store.settle_order(&payment)
    });
    let sql = "SELECT count(*) FROM receipt_addresses";
    assert!(fixture.transact(|store| store.query_value::<u64>(sql, ())) <= MAX_ADDRESS_COUNT);
    assert_eq!(fixture.start_receipts(0).len(), 1);
}

#[test]
fn viewer_has_a_limited_number_of_browsers() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let joined_count = fixture.transact(|store| {
        let tokens = (0..MAX_GROUP_LENGTH).map(|index| blake3::hash(&index.to_le_bytes()).into());
        Ok(tokens.filter(|token| store.merge_viewers(ViewerId(*token), VIEWER).is_ok()).count())
    });
    assert_eq!(joined_count as u64, MAX_GROUP_LENGTH - 1);
}

#[test]
fn earlier_cookie_counts_only_for_a_purchase_before_the_renaming() {
    let fixture = Fixture::new();
    fixture.create_order("film").unwrap();
    for now_s in [10, 30] {
        fixture.database.transact_at(now_s, |store| store.record_cookie_name(true)).unwrap();
    }
    fixture.claim_offer(20, OTHER_VIEWER, "chapter:2", None).unwrap();
    let is_accepted = |viewer| fixture.transact(|store| store.has_purchase_before_renaming(viewer));
    assert_eq!([VIEWER, OTHER_VIEWER].map(is_accepted), [true, false]);
    fixture.transact(|store| store.record_cookie_name(false));
    assert!(is_accepted(OTHER_VIEWER));
}

/// The earlier release has recorded neither which link it mailed to which address, nor that the address changed.
#[test]
#[should_panic = "the mistyped address's link opens a later rental"]
fn known_bug_link_of_schema_version_7_outlives_a_correction_before_the_migration() {
    let (fixture, link) = (Fixture::new(), ViewerId([5; 32]));
    fixture.pay_offer("film");
    fixture.transact(|store| store.merge_viewers(link, VIEWER));
    fixture.give_address(VIEWER, "ana@example.org");
    fixture.transact(|store| store.execute("DELETE FROM viewer_joins", ()));
    fixture.repeat_migration_statement("INSERT INTO viewer_joins");
    fixture.give_address(VIEWER, "ana@example.org");
    fixture.buy_offer(1, VIEWER, "subtitle:fr");
    assert_eq!(
        fixture.list_scopes(link),
        "film",
        "the mistyped address's link opens a later rental"
    );
}

#[test]
fn restore_mails_no_former_address_that_the_backup_has_from_before_the_purchase() {
    let fixture = Fixture::new();
    fixture.give_address(VIEWER, "anna@example.org");
    let payment = fixture.create_order("film").unwrap();
    fixture.save_backup();
    fixture.transact(|store| store.settle_order(&payment));
    fixture.mail_link(VIEWER, "anna@example.org");
    fixture.mail_link(VIEWER, "ana@example.org");
    let fixture = fixture.restore_with_markers(0);
    fixture.transact(|store| store.settle_order(&payment));
    assert!(fixture.start_receipts(0).is_empty());
}
