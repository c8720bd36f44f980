//! Connecting and disconnecting TVs.

use super::*;
use crate::store::televisions::{CODE_LIFETIME_S, MAX_PENDING_COUNT};

const TELEVISION: ViewerId = ViewerId([4; 32]);

fn create_code(fixture: &Fixture) -> String {
    fixture.database.transact_at(0, |store| store.create_television(TELEVISION)).unwrap().code
}

fn connect_at(fixture: &Fixture, now_s: u64, viewer: ViewerId, code: &str) -> ApiResult<()> {
    fixture.database.transact_at(now_s, |store| store.connect_television(viewer, code))
}

#[test]
fn code_works_once_and_only_until_it_expires() {
    let fixture = Fixture::new();
    let code = create_code(&fixture);
    assert!(connect_at(&fixture, 0, VIEWER, "000-000-000").is_err());
    assert!(connect_at(&fixture, CODE_LIFETIME_S, VIEWER, &code).is_err());
    connect_at(&fixture, CODE_LIFETIME_S - 1, VIEWER, &format!(" {}-", code.to_lowercase()))
        .unwrap();
    connect_at(&fixture, CODE_LIFETIME_S - 1, VIEWER, &code).unwrap();
    assert!(connect_at(&fixture, CODE_LIFETIME_S - 1, OTHER_VIEWER, &code).is_err());
    assert_eq!(fixture.transact(|store| store.resolve_viewer(TELEVISION)), VIEWER);
}

#[test]
fn television_cannot_pass_on_its_rentals_and_loses_them_when_it_is_disconnected() {
    let fixture = Fixture::new();
    let code = create_code(&fixture);
    connect_at(&fixture, 0, VIEWER, &code).unwrap();
    for viewer in [VIEWER, OTHER_VIEWER] {
        fixture.claim_offer(0, viewer, "chapter:2", None).unwrap();
    }
    for [source, target] in [[TELEVISION, OTHER_VIEWER], [OTHER_VIEWER, TELEVISION]] {
        let result = fixture.database.transact_at(0, |store| store.merge_viewers(source, target));
        assert!(matches!(result, Err(ApiError::Forbidden(_))));
    }
    assert!(connect_at(&fixture, 0, TELEVISION, &code).is_err());
    let count_rentals =
        || fixture.transact(|store| store.list_viewer_rentals(TELEVISION, None)).len();
    fixture.transact(|store| store.disconnect_television(OTHER_VIEWER, &code));
    assert_eq!(count_rentals(), 1);

    // The TV follows its viewer to another browser's rentals, from where it can be disconnected.
    fixture.transact(|store| store.merge_viewers(VIEWER, OTHER_VIEWER));
    fixture.transact(|store| store.disconnect_television(OTHER_VIEWER, &code));
    assert_eq!(count_rentals(), 0);
    assert!(fixture.transact(|store| store.find_television(TELEVISION)).is_none());
}

#[test]
fn flood_of_codes_does_not_block_a_television() {
    let fixture = Fixture::new();
    let sql = "INSERT INTO televisions (code, viewer, expires_at) VALUES (?, ?, ?)";
    fixture.transact(|store| {
        (0..MAX_PENDING_COUNT).try_for_each(|index| {
            let viewer: [u8; 32] = blake3::hash(&index.to_le_bytes()).into();
            store.execute(sql, (index.to_string(), viewer, CODE_LIFETIME_S - 1)).map(drop)
        })
    });
    let code = create_code(&fixture);
    fixture.transact(|store| store.prune_television_codes());
    let sql = "SELECT count(*) FROM televisions";
    assert_eq!(fixture.transact(|store| store.query_value::<u64>(sql, ())), MAX_PENDING_COUNT);
    connect_at(&fixture, 0, VIEWER, &code).unwrap();
}

#[test]
fn disconnection_revokes_only_the_links_of_the_television() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    for index in 10..40 {
        let television = ViewerId([index; 32]);
        let code = fixture.transact(|store| store.create_television(television)).code;
        connect_at(&fixture, 0, VIEWER, &code).unwrap();
        let access =
            fixture.transact(|store| issue_access(store, television, TITLE_ID, Default::default()));
        let ids = Vec::from(access.link.unwrap().0.ticket.get_unverified_rental_ids().unwrap());
        assert!(!fixture.is_link_revoked(&ids));
        fixture.transact(|store| store.disconnect_television(VIEWER, &code));
        // One rental causes a bounded number of revocations.
        assert_eq!(fixture.is_link_revoked(&ids), index < 30, "{index}");
    }
    assert!(!fixture.is_link_revoked(&fixture.list_link_rentals(0)));
}
