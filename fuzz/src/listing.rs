//! An owner's requests to a storefront, which any member can sign.

use blindcast_format::Signed;
use blindcast_listing::{
    Action, Amount, DetailChanges, Listing, ListingChanges, OwnerRequest, PassAction, PassTerms,
    Publication, ShowingChange, Window, WindowChange, decode_request, encode_request,
    prove_membership,
};

use crate::{
    Target,
    fixture::{TITLE_ID, create_metadata, create_owner},
};

pub(crate) const STOREFRONT_REQUEST: Target = Target {
    name: "storefront-request",
    check_input: check_request,
    create_seeds: || {
        let publication = Publication {
            base_version: None,
            delegated: None,
            changes: create_changes(),
            showing: ShowingChange::Keep,
            poster: None,
        };
        let terms = PassTerms {
            collection: "Season".into(),
            price: Amount::from_minor_units(1200, 2),
            currency: "EUR".into(),
            starts_at: 10,
            ends_at: 20,
            voucher_count: 3,
        };
        let actions = [
            Action::Publish(Box::new(publication)),
            Action::Pass(PassAction::Propose { terms, title_ids: Vec::new() }),
        ];
        actions.map(|action| encode_request(&sign_request(action))).into()
    },
};

fn sign_request(action: Action) -> Signed<OwnerRequest> {
    let key = create_owner().derive_signing_key();
    let storefront = key.get_public_key();
    let (title_id, membership) = (TITLE_ID, prove_membership(&key, storefront));
    key.sign(OwnerRequest {
        storefront,
        created_at: 1,
        nonce: [3; 16],
        title_id,
        action,
        membership,
    })
}

fn create_changes() -> ListingChanges {
    let window = Window { opens_at: Some(10), closes_at: Some(20) };
    let offers = ["film=3.50", "chapters=free", "subtitle:fr=1"];
    ListingChanges {
        offers: offers.map(|offer| offer.parse().unwrap()).into(),
        currency: Some("EUR".into()),
        windows: vec![WindowChange::new("film", window).unwrap()],
        name: Some("Film".into()),
        embed_sites: Some("https://*.a.example:8080".into()),
        details: DetailChanges {
            year: Some("1999".into()),
            genres: Some("short".into()),
            languages: Some("fr,wo".into()),
            collections: Some("A; B".into()),
            territories: Some("FR,BE".into()),
            devices: Some("2".into()),
            ..DetailChanges::default()
        },
        ..ListingChanges::default()
    }
}

fn check_request(input: &[u8]) -> bool {
    let Ok(request) = decode_request(input) else { return false };
    match request.get_unverified().action.clone() {
        Action::Publish(publication) => {
            let metadata = create_metadata();
            let current = create_changes().apply_to_listing(None, &metadata, false).unwrap();
            let apply_changes =
                |current| publication.changes.clone().apply_to_listing(current, &metadata, false);
            let results = [None, Some((current, &metadata))].map(apply_changes);
            results.iter().flatten().for_each(check_listing);
            results.iter().any(Result::is_ok)
        }
        Action::Pass(PassAction::Propose { terms, .. }) => terms.validate(1).is_ok(),
        _ => false,
    }
}

/// An accepted listing can be stored and published again, and adds no directive to a content policy.
fn check_listing(listing: &Listing) {
    let json = serde_json::to_string(listing).unwrap();
    assert_eq!(&serde_json::from_str::<Listing>(&json).unwrap(), listing);
    let metadata = create_metadata();
    let current = Some((listing.clone(), &metadata));
    let republished = ListingChanges::default().apply_to_listing(current, &metadata, false);
    assert_eq!(republished.as_ref(), Ok(listing));
    let is_source_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"*.-:/".contains(&byte);
    assert!(listing.embed_sites.concat().bytes().all(is_source_byte));
    for price in listing.offers.iter().filter_map(|offer| offer.price) {
        assert_eq!(price.format_number(&listing.currency).parse(), Ok(price));
    }
}
