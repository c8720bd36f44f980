//! Free subtitles, and the prices of new tracks.

use super::*;

impl Fixture {
    fn create_with_free_subtitles() -> Self {
        let fixture = Self::new();
        fixture.change_listing(change_offers("subtitles=free")).unwrap();
        fixture
    }

    /// Puts the first cut on sale with a subtitle track for each of `languages`.
    fn publish_languages(&self, languages: &str, offers: &str) {
        let names =
            Vec::from_iter(languages.split_whitespace().map(|code| format!("subtitle:{code}")));
        let names = Vec::from_iter(["video"].into_iter().chain(names.iter().map(String::as_str)));
        self.transact(|store| {
            let title = create_title_with(store.signing_key, 0, &["Act 1", "Act 2"], &names);
            store.publish_title(TITLE_ID, Some(&title), change_offers(offers), false)
        });
    }

    fn describe_subtitle_offers(&self) -> String {
        let offers = self.transact(|store| store.get_title(TITLE_ID)).listing.offers;
        let texts = offers.iter().filter(|offer| !offer.scope.is_playable()).map(|offer| {
            format!("{}={}", offer.scope, offer.price.map_or(0, |price| price.0 / 1000))
        });
        Vec::from_iter(texts).join(" ").replace("subtitle:", "")
    }
}

#[test]
fn rental_includes_free_subtitles_without_a_claim_and_keeps_them_after_unpublish() {
    let fixture = Fixture::create_with_free_subtitles();
    fixture.claim_offer(0, VIEWER, "subtitle:fr", None).unwrap();
    assert!(fixture.get_access(0).link.is_none());
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    fixture.transact(|store| store.unlist_title(TITLE_ID));
    assert_eq!(fixture.list_unlocked(PERIOD_S), [false, true, true]);
    assert_eq!(fixture.list_unlocked(PERIOD_S + 1), [false; 3]);
}

#[test]
fn subtitles_that_stop_being_free_stay_with_earlier_rentals_and_orders_only() {
    for offers in ["subtitles=none", "subtitles=1"] {
        let fixture = Fixture::create_with_free_subtitles();
        let payment = fixture.create_order("film").unwrap();
        fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
        fixture.change_listing(change_offers(offers)).unwrap();
        assert_eq!(fixture.list_unlocked(5), [false, true, true]);
        let expected = match offers {
            "subtitles=1" => Conflict::AlreadyRented.into(),
            _ => ApiError::NotFound("offer"),
        };
        assert_eq!(fixture.create_order("subtitle:fr"), Err(expected));
        fixture.database.transact_at(50, |store| store.settle_order(&payment)).unwrap();
        assert_eq!(fixture.list_unlocked(PERIOD_S + 10), [true; 3]);
        fixture.claim_offer(3 * PERIOD_S, VIEWER, "chapter:2", None).unwrap();
        assert_eq!(fixture.list_unlocked(3 * PERIOD_S), [false, true, false]);
    }
}

#[test]
fn rental_gains_a_new_free_track_and_does_not_move_to_a_revision_without_one() {
    let fixture = Fixture::create_with_free_subtitles();
    fixture.pay_offer("film");
    for languages in ["fr de", "de"] {
        fixture.publish_languages(languages, "");
        let (link, revision_id) = fixture.get_access(0).link.unwrap();
        assert_eq!(revision_id, 2);
        assert!([1, 2].into_iter().all(|index| link.grant.has_track(TrackIndex(index))));
    }
}

#[test]
fn link_omits_free_subtitles_only_if_their_own_data_is_lost() {
    for (lost_segment, expected) in [((1, 0), false), ((0, 0), true)] {
        let fixture = Fixture::create_with_free_subtitles();
        fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
        fixture.record_lost_segments(20, &[lost_segment]);
        assert_eq!(fixture.list_unlocked(20), [false, true, expected]);
    }
}

#[test]
fn new_subtitle_track_gets_the_price_that_the_owner_chose_for_the_others() {
    for (languages, offers, expected_first, expected_second) in [
        ("en", "", "en=0", "en=0 fr=0"),
        ("en", "subtitles=free", "en=0", "en=0 fr=0"),
        ("en", "subtitles=free subtitle:en=2", "en=2", "en=2 fr=0"),
        ("en", "subtitle:en=2", "en=2", "en=2 fr=2"),
        ("en", "subtitle:en=none", "", "fr=0"),
        ("en", "subtitles=none", "", ""),
        ("", "subtitles=1", "", "en=1 fr=1"),
    ] {
        let fixture = Fixture::create_empty(TestSchema::create());
        fixture.publish_languages(languages, &format!("film=3 {offers}"));
        assert_eq!(fixture.describe_subtitle_offers(), expected_first, "{offers}");
        fixture.publish_languages("en fr", "");
        assert_eq!(fixture.describe_subtitle_offers(), expected_second, "{offers}");
    }
}

#[test]
fn subtitle_track_keeps_its_price_across_a_revision_that_lacks_it() {
    for (offers, expected) in [
        ("subtitle:en=2", "de=2 en=2"),
        ("subtitles=free subtitle:en=2", "de=0 en=2"),
        ("subtitles=free subtitle:en=none", "de=0"),
        ("subtitles=1 subtitle:en=free", "de=1 en=0"),
    ] {
        let fixture = Fixture::create_empty(TestSchema::create());
        fixture.publish_languages("en", &format!("film=3 {offers}"));
        for languages in ["", "de", "de en"] {
            fixture.publish_languages(languages, "");
        }
        assert_eq!(fixture.describe_subtitle_offers(), expected, "{offers}");
    }
}

#[test]
fn subtitles_with_a_price_in_the_previous_currency_are_not_offered() {
    for offers in ["subtitles=1", "subtitle:fr=1"] {
        let fixture = Fixture::new();
        fixture.publish_languages("fr", offers);
        fixture.publish_languages("", "");
        let changes = ListingChanges { currency: Some("JPY".into()), ..change_offers("film=500") };
        fixture.change_listing(changes).unwrap();
        fixture.publish_languages("fr", "");
        assert_eq!(fixture.describe_subtitle_offers(), "", "{offers}");
    }
}

#[test]
fn only_the_order_of_pricing_and_renting_decides_whether_subtitles_are_included() {
    // The clock is ahead of, equal to or behind that of the rentals when the price is set.
    for (pricing_s, scope) in [2000, 1000, 0].into_iter().zip(["film", "chapter:2", "film"]) {
        for is_rented_first in [false, true] {
            let fixture = Fixture::create_with_free_subtitles();
            for is_rental in [is_rented_first, !is_rented_first] {
                let time_s = if is_rental { 1000 } else { pricing_s };
                let operation = |store: &Store| match (is_rental, scope) {
                    (false, _) => {
                        store.publish_title(TITLE_ID, None, change_offers("subtitles=1"), false)
                    }
                    (_, "film") => {
                        store.settle_order(&store.create_order(VIEWER, &parse_offer(scope))?)
                    }
                    _ => store.claim_offer(VIEWER, &parse_offer(scope), None),
                };
                fixture.database.transact_at(time_s, operation).unwrap();
            }
            assert_eq!(fixture.list_unlocked(1000)[2], is_rented_first, "pricing_s={pricing_s}");
        }
    }
}
