//! When receipts are due, and what their links restore.

use super::{
    super::receipts::{ADDRESS_LIFETIME_S, MAX_DAILY_MAIL_COUNT, RETRY_DELAY_S},
    *,
};

impl Fixture {
    fn give_address(&self, viewer: ViewerId, address: &str) {
        self.transact(|store| store.set_receipt_address(viewer, address, "en"));
    }

    /// Acts as the mail job. Returns each receipt with the viewer of its link.
    fn start_receipts(&self, now_s: u64) -> Vec<(Receipt, ViewerId)> {
        let start = |store: &Store| {
            let mut receipts = Vec::new();
            for viewer in store.list_receipt_viewers(100)? {
                let link_viewer = ViewerId(rand::random());
                receipts.extend(
                    store.start_receipt(viewer, link_viewer)?.map(|receipt| (receipt, link_viewer)),
                );
            }
            Ok(receipts)
        };
        self.database.transact_at(now_s, start).unwrap()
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
    fixture.give_address(VIEWER, "other@example.org");
    assert!(fixture.start_receipts(2 * RETRY_DELAY_S).is_empty());
    fixture.rent_subtitles(0);
    fixture.database.transact_at(ADDRESS_LIFETIME_S, |store| store.prune_addresses()).unwrap();
    assert!(fixture.start_receipts(ADDRESS_LIFETIME_S).is_empty());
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
    let (receipt, link_viewer) = fixture.start_receipts(0).pop().unwrap();
    fixture.transact(|store| store.finish_receipt(&receipt));
    save_position().unwrap();
    fixture.claim_offer(0, OTHER_VIEWER, "chapter:2", None).unwrap();
    fixture.transact(|store| store.merge_viewers(VIEWER, OTHER_VIEWER));
    let phone = ViewerId([9; 32]);
    fixture.transact(|store| store.merge_viewers(phone, link_viewer));
    assert_eq!(fixture.transact(|store| store.find_position(phone, TITLE_ID)), Some(position));
    fixture.rent_subtitles(0);
    assert_eq!(fixture.start_receipts(0).len(), 1);
}
