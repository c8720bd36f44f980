//! Ticket ranges, expiry and delegation.

use blindcast_format::{
    Delegation, MAX_TICKET_RENTAL_COUNT, MerkleRoot, RentalId, SegmentIndex, SegmentRange, Ticket,
    TicketClaims, TicketError, TicketId, TitleId, TrackIndex, VerifiedTicket,
};
use proptest::prelude::*;

use crate::{TITLE_ID, create_config, create_key, mutate_bytes};

const OWNER: u8 = 1;
const DELEGATE: u8 = 2;
const THIRD_PARTY: u8 = 3;

/// `delegation` is its signer and title. Tickets expire at 200 s, and delegations at 100 s.
fn issue_ticket(issuer: u8, delegation: Option<(u8, TitleId)>) -> Ticket {
    let delegate = create_key(DELEGATE).get_public_key();
    let delegation = delegation.map(|(signer, title_id)| {
        create_key(signer).sign(Delegation { delegate, title_id, expiry_s: Some(100) })
    });
    let ranges = vec![SegmentRange { track: TrackIndex(1), start: 10, end: 20 }];
    let claims =
        TicketClaims { id: TicketId(9), root: MerkleRoot([8; 32]), ranges, expiry_s: Some(200) };
    Ticket::issue(&create_key(issuer), delegation, claims)
}

fn issue_rental_ticket(rental_count: usize) -> Ticket {
    let claims = issue_ticket(OWNER, None).get_unverified_claims().clone();
    Ticket::issue_for_rentals(
        &create_key(OWNER),
        None,
        claims,
        vec![RentalId([7; 16]); rental_count],
    )
}

fn verify_at(ticket: &Ticket, now_s: u64) -> Result<VerifiedTicket, TicketError> {
    ticket.verify(create_key(OWNER).get_public_key(), TITLE_ID, now_s)
}

#[test]
fn allows_exactly_its_ranges_until_the_earliest_expiry() {
    let ticket = verify_at(&issue_ticket(OWNER, None), 199).unwrap();
    let results = [(1, 9), (1, 10), (1, 19), (1, 20), (0, 10)]
        .map(|(track, segment)| ticket.allows(TrackIndex(track), SegmentIndex(segment)));
    assert_eq!(results, [false, true, true, false, false]);
    assert_eq!(ticket.check_expiry(200), Err(TicketError::Expired { expiry_s: 200 }));
    let delegated = issue_ticket(DELEGATE, Some((OWNER, TITLE_ID)));
    assert_eq!(
        verify_at(&delegated, 99).unwrap().get_delegate(),
        Some(create_key(DELEGATE).get_public_key())
    );
    assert_eq!(verify_at(&delegated, 100), Err(TicketError::Expired { expiry_s: 100 }));
}

#[test]
fn rejects_issuers_without_the_owners_delegation_for_the_title() {
    for ticket in [
        issue_ticket(DELEGATE, None),
        issue_ticket(THIRD_PARTY, Some((OWNER, TITLE_ID))),
        issue_ticket(DELEGATE, Some((THIRD_PARTY, TITLE_ID))),
        issue_ticket(DELEGATE, Some((OWNER, TitleId([9; 16])))),
    ] {
        assert!(matches!(verify_at(&ticket, 0), Err(TicketError::UnauthorizedIssuer(_))));
    }
}

#[test]
fn encoding_starts_with_the_version_and_limits_the_rental_ids() {
    let tickets = [issue_ticket(OWNER, None), issue_rental_ticket(0)];
    assert_eq!(tickets.map(|ticket| postcard::to_vec(&ticket).unwrap()[0]), [1, 2]);
    let count_rentals = |count| {
        verify_at(&issue_rental_ticket(count), 0)
            .map(|ticket| ticket.get_rental_ids().map(<[_]>::len))
    };
    let limit = MAX_TICKET_RENTAL_COUNT;
    assert_eq!(count_rentals(limit), Ok(Some(limit)));
    assert_eq!(count_rentals(limit + 1), Err(TicketError::RentalCount(limit + 1)));
}

proptest! {
    #![proptest_config(create_config(5000))]

    #[test]
    fn mutated_ticket_is_rejected_or_unchanged(
        bytes in mutate_bytes(postcard::to_vec(&issue_ticket(DELEGATE, Some((OWNER, TITLE_ID)))).unwrap()),
    ) {
        if let Ok(ticket) = postcard::from_bytes::<Ticket>(&bytes) && verify_at(&ticket, 0).is_ok() {
            prop_assert_eq!(ticket, issue_ticket(DELEGATE, Some((OWNER, TITLE_ID))));
        }
    }

    #[test]
    fn mutated_rental_ticket_is_rejected_or_unchanged(
        bytes in mutate_bytes(postcard::to_vec(&issue_rental_ticket(2)).unwrap()),
    ) {
        if let Ok(ticket) = postcard::from_bytes::<Ticket>(&bytes) && verify_at(&ticket, 0).is_ok() {
            prop_assert_eq!(ticket, issue_rental_ticket(2));
        }
    }
}
