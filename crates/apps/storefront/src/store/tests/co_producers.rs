//! Co-producers: their shares, their screeners, and their log across a restore.

use std::collections::BTreeSet;

use blindcast_format::{PublicKey, TicketId};
use blindcast_listing::Share;

use super::*;
use crate::statement::{format_csv, list_rows};

const FEBRUARY_S: u64 = 31 * 86_400;

pub(super) fn get_member(number: u8) -> PublicKey {
    SigningKey::from_seed(&[number; 32]).get_public_key()
}

impl Fixture {
    fn set_share(&self, now_s: u64, number: u8, share: Option<u16>) -> ApiResult<()> {
        let set = |store: &Store| {
            store.set_co_producer(TITLE_ID, get_member(number), None, share.map(Share))
        };
        self.database.transact_at(now_s, set).map(drop)
    }

    fn list_shares(&self) -> [Option<u16>; 2] {
        [1, 2].map(|number| {
            self.transact(|store| store.find_share(TITLE_ID, get_member(number)))
                .map(|share| share.0)
        })
    }

    fn pay_film(&self, now_s: u64, viewer: u8) -> Payment {
        let pay = |store: &Store| {
            let payment = store.create_order(ViewerId([viewer; 32]), &parse_offer("film"))?;
            store.settle_order(&payment).map(|()| payment)
        };
        self.database.transact_at(now_s, pay).unwrap()
    }

    /// Returns the end of the statement's `total` row for the owner and for the members 1 and 2.
    fn list_totals(&self, month: &str) -> [String; 3] {
        let owner = self.transact(|store| store.get_title_owner(TITLE_ID));
        [owner, get_member(1), get_member(2)].map(|member| {
            let text =
                format_csv(self.transact(|store| list_rows(store, month, Some(member)))).unwrap();
            text.rsplit_once("\"EUR\",").map_or("", |(_, amounts)| amounts).into()
        })
    }

    /// Returns the IDs that stop the new screener.
    fn create_screener(&self, number: u8) -> ApiResult<(TicketId, Vec<RentalId>)> {
        self.database.transact_at(0, |store| {
            let id =
                store.create_screener(TITLE_ID, get_member(number), "Jury", Some(2), Some(60))?;
            let mut tickets =
                store.list_screeners(TITLE_ID)?.into_iter().map(|each| each.link.ticket);
            let ticket = tickets.find(|ticket| ticket.get_unverified_claims().id == id).unwrap();
            Ok((id, ticket.get_unverified_rental_ids().unwrap().into()))
        })
    }
}

#[test]
fn statement_divides_a_payment_and_its_refund_by_the_shares_at_its_time() {
    let fixture = Fixture::new();
    fixture.pay_film(10, 1);
    fixture.set_share(10, 1, Some(3333)).unwrap();
    let shared = fixture.pay_film(20, 2);
    fixture.set_share(30, 2, Some(5000)).unwrap();
    fixture.pay_film(40, 3);
    let january = fixture.list_totals("1970-01");
    let nets = january
        .each_ref()
        .map(|row| row.rsplit(',').next().unwrap().replace('.', "").parse::<u64>().unwrap());
    assert_eq!(nets.iter().sum::<u64>(), 1050, "{january:?}");
    assert!(nets[0] == 643 && nets[1].abs_diff(233) <= 1 && nets[2] == 175, "{january:?}");
    fixture.set_share(FEBRUARY_S, 1, None).unwrap();
    fixture.pay_film(FEBRUARY_S + 1, 4);
    fixture
        .database
        .transact_at(FEBRUARY_S + 2, |store| store.refund_order(&shared.order_id))
        .unwrap();
    assert_eq!(fixture.list_totals("1970-01"), january);
    assert_eq!(
        fixture.list_totals("1970-02"),
        ["1,1.75,2.34,-0.59", "0,0.00,1.16,-1.16", "1,1.75,0.00,1.75"]
    );
}

#[test]
fn invalid_changes_are_refused() {
    let fixture = Fixture::new();
    let get_cause = |result: ApiResult<()>| result.unwrap_err().to_string();
    fixture.set_share(0, 1, Some(6000)).unwrap();
    assert!(get_cause(fixture.set_share(0, 2, Some(4001))).contains("100.01%"));
    assert!(get_cause(fixture.set_share(0, 2, Some(u16::MAX))).contains("exceeds 100%"));
    assert_eq!(fixture.set_share(0, 2, None), Err(ApiError::NotFound("co-producer")));
    let add_member = |member: Option<PublicKey>, name| {
        fixture.database.transact_at(0, |store| {
            let member = member.unwrap_or(store.get_title_owner(TITLE_ID)?);
            store.set_co_producer(TITLE_ID, member, Some(name), Some(Share(0))).map(drop)
        })
    };
    assert!(get_cause(add_member(None, "")).contains("owner cannot be"));
    assert!(get_cause(add_member(Some(get_member(2)), "a\0b")).contains("invalid name"));
    (2..=20).for_each(|number| fixture.set_share(0, number, Some(0)).unwrap());
    assert!(get_cause(fixture.set_share(0, 21, Some(0))).contains("at most 20"));
    assert_eq!(fixture.list_shares(), [Some(6000), Some(0)]);
}

#[test]
fn screener_has_only_its_chapter_and_ends_with_its_creators_rights() {
    let fixture = Fixture::new();
    assert!(fixture.create_screener(1).is_err());
    [1, 2].into_iter().for_each(|number| fixture.set_share(0, number, Some(0)).unwrap());
    let screeners = [1, 1, 2].map(|number| fixture.create_screener(number).unwrap());
    let link = fixture.transact(|store| store.list_screeners(TITLE_ID)).remove(0).link;
    assert_eq!(
        [0, 1].map(|index| link.grant.allows(TrackIndex(0), SegmentIndex(index))),
        [false, true]
    );
    assert!(
        link.ticket.is_delegated_screener()
            && link.ticket.get_unverified_claims().expiry_s == Some(60)
    );
    fixture.pay_offer("film");
    assert!(!fixture.get_access(0).link.unwrap().0.ticket.is_delegated_screener());
    let list_revoked = || screeners.each_ref().map(|(_, ids)| fixture.is_link_revoked(ids));
    fixture.transact(|store| store.revoke_screener(TITLE_ID, screeners[0].0));
    fixture.set_share(0, 1, Some(100)).unwrap();
    assert_eq!(list_revoked(), [true, false, false]);
    fixture.set_share(0, 1, None).unwrap();
    assert_eq!(list_revoked(), [true, true, false]);
    assert!(fixture.create_screener(1).is_err());
    fixture.set_share(0, 1, Some(0)).unwrap();
    assert!(!fixture.is_link_revoked(&fixture.create_screener(1).unwrap().1));
    let screeners = fixture.transact(|store| store.list_screeners(TITLE_ID));
    assert_eq!(screeners.iter().filter(|screener| screener.is_revoked).count(), 2);
}

#[test]
fn screener_of_a_deleted_title_is_not_deliverable_after_its_restoration() {
    let fixture = Fixture::new();
    fixture.set_share(0, 1, Some(0)).unwrap();
    let count_deliverable = || {
        let screeners = fixture.transact(|store| store.list_screeners(TITLE_ID));
        screeners.iter().filter(|screener| screener.is_deliverable).count()
    };
    fixture.create_screener(1).unwrap();
    assert_eq!(count_deliverable(), 1);
    fixture.set_denial(Some("deleted"));
    assert_eq!(count_deliverable(), 0);
    let offers = change_offers("chapters=none");
    fixture.publish_revision(1, ["Act 1", "Act 2"], "subtitle:fr", offers).unwrap();
    fixture.create_screener(1).unwrap();
    assert_eq!(count_deliverable(), 1);
}

#[test]
fn restore_recovers_shares_and_removals_from_the_routers() {
    let fixture = Fixture::new();
    fixture.set_share(0, 1, Some(1000)).unwrap();
    let mut router_ids = fixture.send_revocations();
    fixture.save_backup();
    fixture.set_share(10, 2, Some(2500)).unwrap();
    let (_, lost_ids) = fixture.create_screener(2).unwrap();
    fixture.set_share(20, 1, None).unwrap();
    router_ids.extend(fixture.send_revocations());
    let list_changes =
        |fixture: &Fixture| fixture.transact(|store| store.list_co_producer_changes(TITLE_ID));
    let expected = list_changes(&fixture);
    let fixture = fixture.restore_backup();
    assert_eq!(fixture.list_shares(), [Some(1000), None]);
    fixture.merge_revocations(&router_ids);
    assert_eq!((list_changes(&fixture), fixture.list_pending_ids()), (expected, Vec::new()));
    fixture.set_share(30, 2, None).unwrap();
    assert!(fixture.is_link_revoked(&lost_ids));
}

#[test]
fn markers_hide_the_member_and_count_only_whole_and_unaltered() {
    let fixture = Fixture::new();
    fixture.save_backup();
    fixture.set_share(0, 1, Some(1000)).unwrap();
    let ids = fixture.send_revocations();
    assert!(get_member(1).0.chunks(8).all(|part| {
        ids.iter().all(|id| id.0[8..] != *part && id.0[8..].iter().rev().ne(part))
    }));
    let fixture = fixture.restore_backup();
    for id in &ids {
        let mut altered = *id;
        altered.0[15] ^= 1;
        for replacement in [None, Some(altered)] {
            let mut changed_ids = &ids - &BTreeSet::from([*id]);
            changed_ids.extend(replacement);
            fixture.transact(|store| store.apply_co_producer_markers(TITLE_ID, &changed_ids));
        }
    }
    assert_eq!(fixture.list_shares(), [None; 2]);
    fixture.merge_revocations(&ids);
    assert_eq!(fixture.list_shares(), [Some(1000), None]);
}
