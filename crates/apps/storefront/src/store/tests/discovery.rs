//! Filters and trailers.

use std::time::Instant;

use blindcast_listing::DetailChanges;

use super::*;
use crate::popular_titles::{Description, PopularTitles};

const OTHER_ID: TitleId = TitleId([5; 16]);

impl Fixture {
    /// Publishes a title of the owner whose root secret repeats the byte `owner`.
    pub(super) fn publish_other(
        &self,
        id: TitleId,
        owner: u8,
        changes: ListingChanges,
    ) -> ApiResult<()> {
        self.database.transact_at(0, |store| {
            let title = create_owned_title(store.signing_key, (id, owner), 0, &["A"], &["video"]);
            store.publish_title(id, Some(&title), changes.clone(), false)
        })
    }

    fn filter_titles(&self, query: &str, facets: &[&str]) -> Vec<TitleId> {
        let facets = Vec::from_iter(facets.iter().map(|facet| facet.to_string()));
        let titles = self.transact(|store| store.search_titles(query, &facets, 0, 10));
        titles.into_iter().map(|title| title.id).collect()
    }
}

fn change_details(genres: &str, countries: &str) -> ListingChanges {
    let (genres, countries) = (Some(genres.into()), Some(countries.into()));
    let details = DetailChanges { genres, countries, ..Default::default() };
    ListingChanges { details, ..change_offers("film=1") }
}

#[test]
fn filters_combine_with_a_search_and_follow_the_catalog() {
    let fixture = Fixture::new();
    fixture.change_listing(change_details("drama,music", "SN")).unwrap();
    fixture.publish_other(OTHER_ID, 9, change_details("drama", "CL")).unwrap();
    assert_eq!(fixture.filter_titles("", &["genre:drama"]), [TITLE_ID, OTHER_ID]);
    assert_eq!(fixture.filter_titles("film", &["genre:drama", "country:CL"]), [OTHER_ID]);
    assert_eq!(fixture.filter_titles("", &["genre:music", "country:CL"]), []);
    fixture.change_listing(change_details("comedy", "")).unwrap();
    fixture.transact(|store| store.unlist_title(OTHER_ID));
    assert_eq!(fixture.transact(|store| store.list_facets()), ["genre:comedy"]);
    assert_eq!(fixture.transact(|store| store.find_public_name(OTHER_ID)), None);
}

#[test]
fn only_a_films_owner_gives_it_a_trailer() {
    let fixture = Fixture::new();
    let name_film = |id: TitleId| ListingChanges {
        details: DetailChanges { trailer_of: Some(id.to_string()), ..Default::default() },
        ..Default::default()
    };
    for (owner, film_id) in [(9, TITLE_ID), (OWNER, OTHER_ID), (OWNER, TitleId([6; 16]))] {
        let error = fixture.publish_other(OTHER_ID, owner, name_film(film_id)).unwrap_err();
        assert!(error.to_string().contains("another film that you have published"), "{error}");
    }
    fixture.publish_other(OTHER_ID, OWNER, name_film(TITLE_ID)).unwrap();
    assert_eq!(fixture.transact(|store| store.find_trailer(TITLE_ID)), Some(OTHER_ID));
    assert_eq!(fixture.filter_titles("", &[]), [TITLE_ID]);
    fixture.transact(|store| store.unlist_title(OTHER_ID));
    assert_eq!(fixture.transact(|store| store.find_trailer(TITLE_ID)), None);
}

#[test]
fn film_shows_the_trailer_that_was_given_to_it_last() {
    let (fixture, later_id) = (Fixture::new(), TitleId([6; 16]));
    let details = DetailChanges { trailer_of: Some(TITLE_ID.to_string()), ..Default::default() };
    let name_film = ListingChanges { details, ..Default::default() };
    let change_first = |time_s, changes: ListingChanges| {
        let publish = |store: &Store| store.publish_title(OTHER_ID, None, changes.clone(), false);
        fixture.database.transact_at(time_s, publish).unwrap();
        fixture.transact(|store| store.find_trailer(TITLE_ID)).unwrap()
    };
    // Both are published within one second.
    for id in [OTHER_ID, later_id] {
        fixture.publish_other(id, OWNER, name_film.clone()).unwrap();
        assert_eq!(fixture.transact(|store| store.find_trailer(TITLE_ID)), Some(id));
    }
    let rename = ListingChanges { name: Some("New".into()), ..Default::default() };
    assert_eq!(change_first(1, rename), later_id);
    assert_eq!(change_first(2, name_film.clone()), OTHER_ID);
    fixture.publish_other(later_id, OWNER, name_film).unwrap();
    fixture.transact(|store| store.unlist_title(OTHER_ID));
    assert_eq!(change_first(3, ListingChanges::default()), OTHER_ID);
}

#[test]
fn description_is_shared_only_beyond_the_budget_of_reads_and_never_when_it_is_old() {
    let (titles, start) = (PopularTitles::default(), Instant::now());
    let fixture = Fixture::new();
    let store_body = |body: &'static str, read_at| {
        let title = fixture.transact(|store| store.get_title(TITLE_ID));
        titles.store_description(Description { title, body: Some(body.into()) }.into(), read_at);
    };
    let find_body = |delay_ms| {
        let description =
            titles.find_description(TITLE_ID, start + Duration::from_millis(delay_ms));
        description.and_then(|description| description.body.clone())
    };
    store_body("later", start + Duration::from_millis(1));
    store_body("earlier", start);
    let count_reads = |delay_ms| (0..100).filter(|_| find_body(delay_ms).is_none()).count();
    assert_eq!([1, 51, 2000].map(count_reads), [40, 1, 100]);
    store_body("latest", start + Duration::from_millis(2000));
    store_body("earlier", start);
    assert_eq!(find_body(2000), Some("latest".into()));
}

#[test]
fn title_that_is_taken_down_has_no_public_name() {
    let fixture = Fixture::new();
    for (denial, is_named) in [(DATA_LOSS_REASON, true), ("taken down", false)] {
        fixture.set_denial(Some(denial));
        assert_eq!(fixture.transact(|store| store.find_public_name(TITLE_ID)).is_some(), is_named);
    }
}
