use super::*;

#[test]
fn each_voucher_of_a_large_batch_is_stored_in_few_statements() {
    use crate::store::{
        transaction::{Connection, Identity},
        values::{Arguments, Row},
    };

    struct CountingConnection<'a>(&'a dyn Connection, std::cell::Cell<usize>);

    impl Connection for CountingConnection<'_> {
        fn execute(&self, sql: &str, arguments: &Arguments) -> ApiResult<usize> {
            self.1.update(|count| count + 1);
            self.0.execute(sql, arguments)
        }

        fn query(&self, sql: &str, arguments: &Arguments) -> ApiResult<Vec<Row>> {
            self.1.update(|count| count + 1);
            self.0.query(sql, arguments)
        }

        fn allocate_record_index(&self) -> ApiResult<u64> {
            self.0.allocate_record_index()
        }

        fn skip_rental_ids(&self, id: u64) -> ApiResult<()> {
            self.0.skip_rental_ids(id)
        }
    }

    let fixture = Fixture::new();
    let (codes, statement_count) = fixture.transact(|store| {
        let connection = CountingConnection(store.connection, Default::default());
        let identity = Identity::read_from(store.connection)?;
        let store = Store::new(&connection, &identity, store.revision_cache, 0);
        Ok((store.create_vouchers(&parse_offer("film"), 1001)?, connection.1.get()))
    });
    assert_eq!(statement_count, 3);
    let sql = "SELECT count(*) FROM vouchers";
    assert_eq!(fixture.transact(|store| store.query_value::<u64>(sql, ())), 1001);
    fixture.claim_offer(0, VIEWER, "film", Some(&codes[1000])).unwrap();
}

#[test]
fn expires_each_rental_separately_and_grants_grace_only_to_issued_links() {
    let fixture = Fixture::new();
    assert_eq!(fixture.claim_offer(0, VIEWER, "film", None), Err(ApiError::PaymentRequired));
    assert_eq!(fixture.claim_offer(0, VIEWER, "chapter:1", None), Err(ApiError::NotFound("offer")));
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    fixture.claim_offer(50, VIEWER, "chapter:2", None).unwrap();
    fixture.rent_subtitles(50);
    assert_eq!(fixture.list_unlocked(PERIOD_S), [false, true, true]);
    assert_eq!(fixture.get_claims(PERIOD_S).expiry_s, Some(PERIOD_S + 1 + GRACE_S));
    assert_eq!(fixture.list_unlocked(PERIOD_S + 1), [false, false, true]);
    let access = fixture.get_access(PERIOD_S + 51);
    assert!(access.link.is_none() && access.ended_rentals.len() == 2);
}

#[test]
fn redeems_a_voucher_once() {
    let fixture = Fixture::new();
    let codes =
        [(); 2].map(|()| fixture.transact(|store| store.create_voucher(&parse_offer("film"))));
    let other_code = fixture.transact(|store| store.create_voucher(&parse_offer("chapter:2")));
    for code in ["AAAA-AAAA-AAAA-AAAA", "", &other_code] {
        assert!(fixture.claim_offer(0, VIEWER, "film", Some(code)).is_err());
    }
    let retyped = codes[0].to_lowercase().replace('-', " ");
    fixture.claim_offer(0, VIEWER, "film", Some(&retyped)).unwrap();
    fixture.claim_offer(1, VIEWER, "film", Some(&codes[0])).unwrap();
    assert!(fixture.claim_offer(1, OTHER_VIEWER, "film", Some(&codes[0])).is_err());
    assert_eq!(fixture.list_unlocked(PERIOD_S), [true, true, false]);
    assert!(fixture.claim_offer(PERIOD_S + 1, VIEWER, "film", Some(&codes[0])).is_err());

    fixture.claim_offer(2, VIEWER, "film", Some(&codes[1])).unwrap();
    assert_eq!(fixture.get_claims(2).expiry_s, Some(2 * PERIOD_S + 1 + GRACE_S));
}

#[test]
fn revocation_takes_its_period_back_from_later_extensions() {
    let fixture = Fixture::new();
    let payment = fixture.pay_offer("film");
    let mut links = vec![fixture.list_link_rentals(0)];
    for _ in 0..2 {
        let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
        fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
        links.push(fixture.list_link_rentals(0));
    }
    for _ in 0..2 {
        fixture.transact(|store| store.revoke_rental(TITLE_ID, 2));
        assert_eq!(fixture.get_claims(0).expiry_s, Some(2 * PERIOD_S + 1 + GRACE_S));
    }
    links.push(fixture.list_link_rentals(0));
    for _ in 0..2 {
        fixture.transact(|store| store.refund_order(&payment.order_id));
        assert_eq!(fixture.get_claims(0).expiry_s, Some(PERIOD_S + 1 + GRACE_S));
    }
    assert!(links.iter().all(|link| fixture.is_link_revoked(link)));
    assert!(!fixture.is_link_revoked(&fixture.list_link_rentals(0)));
    // Two rentals, and the markers of the refund event and of both vouchers.
    assert_eq!(fixture.list_pending_ids().len(), 5);
}

#[test]
fn rental_of_the_film_renews_an_expired_chapter() {
    let fixture = Fixture::new();
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    fixture.claim_offer(2 * PERIOD_S, VIEWER, "film", Some(&code)).unwrap();
    assert!(fixture.get_access(2 * PERIOD_S).ended_rentals.is_empty());
}

#[test]
fn revokes_every_ticket_that_covered_a_rental() {
    let fixture = Fixture::new();
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    let first_link = fixture.list_link_rentals(0);
    fixture.rent_subtitles(0);
    let links = [first_link, fixture.list_link_rentals(0)];
    fixture.transact(|store| store.revoke_rental(TITLE_ID, 1));
    assert!(links.iter().all(|link| fixture.is_link_revoked(link)));
    assert!(!fixture.is_link_revoked(&fixture.list_link_rentals(0)));
    assert_eq!(fixture.list_unlocked(0), [false, false, true]);
}

#[test]
fn counts_only_active_rentals_that_were_paid_for() {
    let fixture = Fixture::new();
    let count_rentals =
        |now_s| fixture.database.transact_at(now_s, |store| store.count_paid_rentals(TITLE_ID));
    fixture.claim_offer(0, OTHER_VIEWER, "chapter:2", None).unwrap();
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
    assert_eq!([0, PERIOD_S + 1].map(count_rentals), [Ok(1), Ok(0)]);
}

#[test]
fn link_in_its_grace_period_gains_a_subtitle_and_keeps_its_expiry() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let claims = fixture.get_claims(0);
    let options = AccessOptions { proof: fixture.get_access(0).proof, ..Default::default() };
    fixture.rent_subtitles(PERIOD_S + 5);
    let get_link = |now_s| fixture.get_access_with(now_s, options).link.unwrap().0;
    let link = get_link(PERIOD_S + 5);
    assert!(link.grant.has_track(TrackIndex(0)) && link.grant.has_track(TrackIndex(1)));
    assert_eq!(link.ticket.get_unverified_claims().expiry_s, claims.expiry_s);
    assert!(!get_link(PERIOD_S + 1 + GRACE_S).grant.has_track(TrackIndex(0)));
}

#[test]
fn merged_viewers_share_rentals_whose_earlier_links_stay_revocable() {
    let fixture = Fixture::new();
    let merge_viewers = |source, target| {
        fixture.database.transact_at(0, |store| store.merge_viewers(source, target))
    };
    fixture.claim_offer(0, OTHER_VIEWER, "chapter:2", None).unwrap();
    let public_id = fixture.transact(|store| store.list_title_rentals(TITLE_ID))[0].public_id;
    assert!(merge_viewers(OTHER_VIEWER, VIEWER).is_err());
    fixture.rent_subtitles(0);
    merge_viewers(OTHER_VIEWER, VIEWER).unwrap();
    merge_viewers(VIEWER, OTHER_VIEWER).unwrap();
    assert_eq!(fixture.transact(|store| store.resolve_viewer(OTHER_VIEWER)), VIEWER);
    assert_eq!(fixture.list_unlocked(0), [false, true, true]);
    let links = [vec![public_id], fixture.list_link_rentals(0)];
    fixture.transact(|store| store.revoke_rental(TITLE_ID, 1));
    assert!(links.iter().all(|link| fixture.is_link_revoked(link)));
}

#[test]
fn refund_leaves_the_period_of_a_rental_from_a_merged_viewer_unchanged() {
    let fixture = Fixture::new();
    let refunded = fixture.pay_offer("film");
    let kept = fixture.transact(|store| store.create_order(OTHER_VIEWER, &parse_offer("film")));
    fixture.database.transact_at(10, |store| store.settle_order(&kept)).unwrap();
    fixture.database.transact_at(20, |store| store.merge_viewers(OTHER_VIEWER, VIEWER)).unwrap();
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.claim_offer(20, VIEWER, "film", Some(&code)).unwrap();
    fixture.database.transact_at(20, |store| store.refund_order(&refunded.order_id)).unwrap();
    assert_eq!(fixture.get_claims(20).expiry_s, Some(10 + 2 * PERIOD_S + 1 + GRACE_S));
}

#[test]
fn new_rental_gets_a_ticket_that_no_earlier_link_had() {
    let fixture = Fixture::new();
    fixture.rent_subtitles(0);
    let earlier_id = fixture.get_claims(0).id;
    fixture.pay_offer("film");
    assert_ne!(fixture.get_claims(0).id, earlier_id);
}

#[test]
fn purchase_under_an_alias_belongs_to_the_joined_viewer() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapters=1")).unwrap();
    fixture.rent_subtitles(0);
    fixture.transact(|store| store.merge_viewers(OTHER_VIEWER, VIEWER));
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("chapter:1")));
    for _ in 0..2 {
        fixture.claim_offer(0, OTHER_VIEWER, "chapter:1", Some(&code)).unwrap();
    }
    let payment =
        fixture.transact(|store| store.create_order(OTHER_VIEWER, &parse_offer("chapter:2")));
    assert_eq!(fixture.create_order("chapter:2"), Err(Conflict::PaymentPending.into()));
    fixture.transact(|store| store.settle_order(&payment));
    assert_eq!(fixture.list_unlocked(0), [true; 3]);
}

#[test]
fn grace_period_needs_a_link_from_before_the_expiry_and_survives_a_revocation() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let (earlier, now_s) = (fixture.get_access(0).proof, PERIOD_S + 5);
    fixture.rent_subtitles(now_s);
    let has_film = |proof| {
        let access = fixture.get_access_with(now_s, AccessOptions { proof, ..Default::default() });
        access.link.is_some_and(|(link, _)| link.grant.has_track(TrackIndex(0)))
    };
    let later = fixture.get_access(now_s).proof.unwrap();
    let altered = later.to_text().replacen(&format!("-{}-", now_s + 1 + PERIOD_S), "-0-", 1);
    assert_ne!(altered, later.to_text());
    let altered = crate::access::LinkProof::from_text(&altered).unwrap();
    assert_eq!([earlier, Some(later), Some(altered)].map(has_film), [true, false, false]);
    fixture.transact(|store| store.revoke_rental(TITLE_ID, 2));
    assert!(has_film(earlier));
}
