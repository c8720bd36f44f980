use blindcast_listing::Listing;

use super::*;

/// Returns the labels of the rentals in each of the viewer's versions.
fn list_version_labels(fixture: &Fixture) -> Vec<String> {
    let join_labels = |version: &Version| {
        let labels = version
            .rentals
            .iter()
            .map(|rental| rental.scope.create_label(&version.revision.metadata));
        labels.collect::<Vec<_>>().join(", ")
    };
    fixture.get_access(0).versions.iter().map(join_labels).collect()
}

#[test]
fn changes_only_the_named_parts_of_a_listing() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("subtitles=free")).unwrap();
    let get_listing = || fixture.transact(|store| store.get_title(TITLE_ID)).listing;
    let change_to_yen = |offers| {
        let (currency, description) = (Some("jpy".into()), Some("Winter".into()));
        fixture.change_listing(ListingChanges { currency, description, ..change_offers(offers) })
    };
    for (offers, expected) in [("", "is in EUR"), ("film=3.50", "JPY has 0 decimals")] {
        assert!(change_to_yen(offers).unwrap_err().to_string().contains(expected));
    }
    change_to_yen("film=500").unwrap();
    let previous = get_listing();
    fixture.change_listing(change_offers("film=600 subtitles=none")).unwrap();
    let Listing { offers, subtitle_default, .. } = get_listing();
    assert_eq!(
        offers.iter().map(|offer| offer.price).collect::<Vec<_>>(),
        [Some(Amount(600_000)), None]
    );
    assert_eq!(get_listing(), Listing { offers, subtitle_default, ..previous });
}

#[test]
fn rentals_and_open_orders_keep_their_chapter_after_a_recut() {
    // The second case reorders chapters of equal length.
    for cut in [1, 0] {
        let fixture = Fixture::new();
        fixture.change_listing(change_offers("chapters=1")).unwrap();
        let payment = fixture.create_order("chapter:2").unwrap();
        let publish = |offers| {
            fixture.publish_revision(cut, ["Act 2", "Act 1"], "subtitle:de", change_offers(offers))
        };
        assert!(publish("").unwrap_err().to_string().contains("the chapters have changed"));
        publish("chapters=1 subtitles=1").unwrap();
        fixture.transact(|store| store.settle_order(&payment));
        assert_eq!(list_version_labels(&fixture), ["2. Act 2"]);
        assert_eq!(fixture.create_order("subtitle:de"), Err(Conflict::OtherVersion.into()));
        fixture.pay_offer("chapter:2");
        assert_eq!(list_version_labels(&fixture), ["2. Act 1", "2. Act 2"]);
        let options = AccessOptions { revision_id: Some(1), ..Default::default() };
        assert_eq!(fixture.get_access_with(0, options).link.unwrap().1, 1);
    }
}

#[test]
fn rentals_follow_an_edit_unless_it_removes_their_track() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.rent_subtitles(0);
    for subtitle in ["subtitle:fr", "subtitle:de"] {
        fixture.publish_revision(0, ["Act 1", "Act II"], subtitle, change_offers("")).unwrap();
        assert_eq!(fixture.get_access(0).link.unwrap().1, 2);
        assert_eq!(list_version_labels(&fixture), ["subtitle:fr subtitles, Whole film"]);
    }
}

#[test]
fn restored_title_resumes_rentals_of_its_cut_and_refunds_the_others() {
    for (cut, refund_count) in [(0, 0), (1, 1)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.set_denial(Some("deleted"));
        fixture
            .publish_revision(
                cut,
                ["Act 1", "Act 2"],
                "subtitle:fr",
                change_offers("chapters=none"),
            )
            .unwrap();
        assert_eq!(fixture.list_refund_reasons().len(), refund_count);
        assert_eq!(fixture.get_access(0).link.map(|(_, id)| id), (cut == 0).then_some(2));
    }
}

#[test]
fn search_ignores_accents_case_apostrophes_and_word_order_and_ranks_names_first() {
    let fixture = Fixture::new();
    let names = [
        "Art",
        "Amélie",
        "São Paulo",
        "Winter in the Harbour",
        "L’Avventura",
        "Smørrebrød",
        "となりのトトロ",
        "The Art of War",
        "Artists",
        "Heart",
    ];
    for (index, name) in names.into_iter().enumerate() {
        let changes = ListingChanges {
            name: Some(name.into()),
            description: Some("Art art".into()),
            ..change_offers("film=1")
        };
        let publish = |store: &Store| {
            let title = create_title(store.signing_key, 0, ["", ""], "subtitle:fr");
            store.publish_title(
                TitleId([10 + index as u8; 16]),
                Some(&title),
                changes.clone(),
                false,
            )
        };
        fixture.database.transact_at(1 + index as u64, publish).unwrap();
    }
    let search_names = |query: &str| -> Vec<_> {
        let titles = fixture.transact(|store| store.search_titles(query, &[], 0, 3));
        titles.into_iter().map(|title| title.listing.name).collect()
    };
    assert_eq!(search_names("art"), ["Art", "The Art of War", "Artists"]);
    assert_eq!(search_names(""), ["Heart", "Artists", "The Art of War"]);
    for (query, index) in [
        ("AMELIE", 1),
        ("Ame\u{301}lie", 1),
        ("sao paulo", 2),
        ("harbour \"wint", 3),
        ("l'avventura", 4),
        ("avventura", 4),
        ("smorre", 5),
        ("トトロ", 6),
    ] {
        assert_eq!(search_names(query), [names[index]], "{query}");
    }
    assert!(search_names("* OR (").is_empty());
}

/// Puts on sale a revision with the same cut, `chapter_count` chapters and `tracks`.
fn publish_tracks(fixture: &Fixture, chapter_count: usize, tracks: &[&str], offers: &str) {
    fixture.transact(|store| {
        let title = create_title_with(store.signing_key, 0, &vec![""; chapter_count], tracks);
        store.publish_title(TITLE_ID, Some(&title), change_offers(offers), false)
    });
}

/// Returns the second track of each of the viewer's versions.
fn list_second_tracks(fixture: &Fixture) -> Vec<String> {
    let versions = fixture.get_access(0).versions;
    versions.iter().map(|version| version.revision.metadata.tracks[1].name.clone()).collect()
}

#[test]
fn each_rental_keeps_the_tracks_that_were_on_sale() {
    for track in ["audio:de", "video:240p"] {
        for (first_scope, second_scope, expected) in
            [("chapter:2", "film", ["audio:fr", track]), ("film", "film", ["audio:fr", track])]
        {
            let fixture = Fixture::new();
            publish_tracks(&fixture, 2, &["video", track], "chapters=1");
            fixture.pay_offer(first_scope);
            publish_tracks(&fixture, 2, &["video", "audio:fr", "subtitle:en"], "subtitles=1");
            fixture.pay_offer(second_scope);
            assert_eq!(list_second_tracks(&fixture), expected);
        }
    }
}

#[test]
fn sales_and_links_agree_on_what_a_rental_covers_in_another_version() {
    // The chapters' titles name their content. The rental has a dub that each new version lacks.
    for (chapters, tracks, is_covered) in [
        (["A", "B"], &["video", "subtitle:en"][..], true),
        (["A", "B"], &["video", "audio:fr", "subtitle:en"], false),
        (["A", "C"], &["video", "subtitle:en"], false),
    ] {
        let fixture = Fixture::new();
        let publish = |chapters: [&str; 2], tracks, offers| {
            fixture.transact(|store| {
                let title = create_title_with(store.signing_key, 0, &chapters, tracks);
                store.publish_title(TITLE_ID, Some(&title), change_offers(offers), false)
            })
        };
        publish(["A", "B"], &["video", "audio:de"][..], "chapters=none");
        fixture.pay_offer("film");
        publish(chapters, tracks, "chapter:1=free subtitles=1");
        let subtitles = fixture.create_order("subtitle:en");
        assert_eq!(subtitles.err(), (!is_covered).then_some(Conflict::OtherVersion.into()));
        fixture.claim_offer(0, VIEWER, "chapter:1", None).unwrap();
        let film = fixture.create_order("film");
        assert_eq!(film.err(), is_covered.then_some(Conflict::AlreadyRented.into()));
        let options = AccessOptions { revision_id: Some(3), ..Default::default() };
        let (link, revision_id) = fixture.get_access_with(0, options).link.unwrap();
        assert_eq!(revision_id, 3);
        assert_eq!(link.grant.allows(TrackIndex(0), SegmentIndex(1)), is_covered, "{tracks:?}");
    }
}

#[test]
fn subtitles_that_schema_version_7_has_sold_for_another_version_keep_playing() {
    for table in [None, Some("rentals"), Some("orders")] {
        let fixture = Fixture::new();
        publish_tracks(&fixture, 2, &["video", "audio:de"], "chapters=none");
        fixture.pay_offer("film");
        publish_tracks(&fixture, 2, &["video", "audio:fr", "subtitle:en"], "subtitles=1");
        fixture.transact(|store| {
            store.settle_order(&store.create_order(OTHER_VIEWER, &parse_offer("subtitle:en"))?)?;
            store.merge_viewers(OTHER_VIEWER, VIEWER)
        });
        // An order may still be pending at the migration.
        if let Some(table) = table {
            fixture.repeat_migration_statement(&format!("UPDATE {table} SET opens_revision"));
        }
        let options = AccessOptions { revision_id: Some(3), ..Default::default() };
        let is_playing = fixture.get_access_with(0, options).link.is_some_and(|(link, _)| {
            [0, 2].iter().all(|track| link.grant.allows(TrackIndex(*track), SegmentIndex(1)))
        });
        assert_eq!(is_playing, table.is_some(), "{table:?}");
    }
}

#[test]
fn chapters_stay_playable_when_added_tracks_exceed_the_ranges_of_a_ticket() {
    let fixture = Fixture::new();
    let names: Vec<_> = (0..52).map(|index| format!("audio:{index}")).collect();
    let tracks: Vec<_> = ["video"].into_iter().chain(names.iter().map(|name| &**name)).collect();
    publish_tracks(&fixture, 40, &tracks[..1], "chapters=free");
    for number in (1..40).step_by(2) {
        fixture.claim_offer(0, VIEWER, &format!("chapter:{number}"), None).unwrap();
    }
    publish_tracks(&fixture, 40, &tracks, "");
    let link = fixture.get_access(0).link.unwrap().0;
    let allows = |segment| link.grant.allows(TrackIndex(52), SegmentIndex(segment));
    assert_eq!([0, 1, 38].map(allows), [true, false, true]);
}

#[test]
fn film_rental_follows_renumbered_chapter_titles() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let changes = change_offers("chapters=none");
    fixture.publish_revision(0, ["Prologue", "Act 1"], "subtitle:fr", changes).unwrap();
    assert_eq!(fixture.create_order("film"), Err(Conflict::AlreadyRented.into()));
    assert_eq!(fixture.get_access(0).link.unwrap().1, 2);
}

#[test]
fn subtitles_of_another_cut_are_refused_beside_a_pending_film() {
    let fixture = Fixture::new();
    fixture.create_order("film").unwrap();
    let changes = change_offers("chapters=none subtitles=1");
    fixture.publish_revision(1, ["", ""], "subtitle:de", changes).unwrap();
    assert_eq!(fixture.create_order("subtitle:de"), Err(Conflict::OtherVersion.into()));
}

#[test]
fn paid_subtitles_end_with_the_film_of_their_cut() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapters=none subtitles=1")).unwrap();
    for scope in ["film", "subtitle:fr"] {
        fixture.pay_offer(scope);
    }
    let publish_recut = || fixture.publish_revision(1, ["", ""], "subtitle:fr", change_offers(""));
    publish_recut().unwrap();
    fixture.set_denial(Some("deleted"));
    publish_recut().unwrap();
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"; 2]);
}

#[test]
fn withdrawal_of_an_unknown_scope_is_refused() {
    let fixture = Fixture::new();
    for offer in ["subtitle:FR=none", "chapter:99=none"] {
        let result = fixture.change_listing(change_offers(offer));
        assert!(matches!(result, Err(ApiError::Invalid(_))), "{offer}: {result:?}");
    }
}
