//! The limit of devices.

use super::{super::devices::DEVICE_LEASE_S, *};

#[test]
fn fourth_device_waits_for_a_release_or_an_expiry() {
    let fixture = Fixture::new();
    let rental_period = Some(Duration::from_secs(10 * DEVICE_LEASE_S));
    fixture.change_listing(ListingChanges { rental_period, ..Default::default() }).unwrap();
    fixture.pay_offer("film");
    let devices = [VIEWER, ViewerId([11; 32]), ViewerId([12; 32]), ViewerId([13; 32])];
    for device in &devices[1..] {
        assert!(!fixture.transact(|store| store.needs_device_lease(VIEWER, TITLE_ID)));
        fixture.transact(|store| store.merge_viewers(*device, VIEWER));
    }
    let acquire = |index: usize, now_s| {
        fixture
            .database
            .transact_at(now_s, |store| store.acquire_device_lease(devices[index], TITLE_ID))
    };
    let refusal = Err(Conflict::TooManyDevices.into());
    assert_eq!(
        [0, 1, 2, 3].map(|index| acquire(index, 0)),
        [Ok(()), Ok(()), Ok(()), refusal.clone()]
    );
    fixture.transact(|store| store.release_device_lease(VIEWER, TITLE_ID));
    assert_eq!([3, 0, 1].map(|index| acquire(index, 10)), [Ok(()), refusal.clone(), Ok(())]);
    assert_eq!([0, 2].map(|index| acquire(index, DEVICE_LEASE_S)), [Ok(()), refusal]);
}
