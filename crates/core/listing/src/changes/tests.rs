use super::*;

const MARCH: Window = Window { opens_at: Some(10), closes_at: Some(20) };

/// Publishes a film with French and German subtitles.
fn publish(current: Option<Listing>, chapter_count: u32, changes: ListingChanges) -> Listing {
    let video = TrackKind::Video { codec: String::new(), peak_bit_s: 1, width: 1, height: 1 };
    let tracks = [
        ("video", video),
        ("subtitle:de", TrackKind::Subtitle),
        ("subtitle:fr", TrackKind::Subtitle),
    ];
    let create_chapter =
        |index| Chapter { title: String::new(), first_segment: SegmentIndex(index) };
    let metadata = Metadata {
        timeline: vec![1; chapter_count as usize].into(),
        chapters: (0..chapter_count).map(create_chapter).collect(),
        tracks: Vec::from(tracks.map(|(name, kind)| Track {
            name: name.into(),
            label: String::new(),
            language: None,
            kind,
        })),
        ..Metadata::describe_raw_file("Film".into(), 1)
    };
    changes.apply_to_listing(current.map(|listing| (listing, &metadata)), &metadata, false).unwrap()
}

fn change_offers(offers: &str, windows: &[(&str, Window)]) -> ListingChanges {
    ListingChanges {
        offers: offers.split_whitespace().map(|text| text.parse().unwrap()).collect(),
        windows: windows
            .iter()
            .map(|(scope, window)| WindowChange::new(scope, *window).unwrap())
            .collect(),
        ..Default::default()
    }
}

fn describe_offers(listing: &Listing) -> String {
    let describe = |offer: &Offer| format!("{}={}", offer.scope, offer.price.unwrap_or_default().0);
    Vec::from_iter(listing.offers.iter().map(describe)).join(" ")
}

#[test]
fn added_offer_gets_the_last_window_for_all_offers_of_its_kind() {
    let always = Window::default();
    for (windows, expected) in [
        (&[("all", MARCH)][..], MARCH),
        (&[("all", MARCH), ("chapter:1", always)], MARCH),
        (&[("chapters", MARCH)], MARCH),
        (&[("all", MARCH), ("chapters", always)], always),
        (&[("film", MARCH)], always),
    ] {
        let first = publish(None, 1, change_offers("film=4 chapters=1", windows));
        let kept_window = first.get_window(&Scope::Chapter(1));
        let second = publish(Some(first), 2, change_offers("chapters=1", &[]));
        let actual = [1, 2].map(|number| second.get_window(&Scope::Chapter(number)));
        assert_eq!(actual, [kept_window, expected], "{windows:?}");
    }
}

#[test]
fn listing_without_default_windows_gives_an_added_offer_the_shared_one() {
    let first = publish(None, 2, change_offers("film=4", &[("all", MARCH)]));
    let stored = Listing { default_windows: None, ..first };
    let second = publish(Some(stored), 2, change_offers("chapters=1", &[]));
    assert_eq!(second.get_window(&Scope::Chapter(2)), MARCH);
}

#[test]
fn first_listing_leaves_the_subtitles_that_it_does_not_price_free() {
    let listing = publish(None, 1, change_offers("film=4 subtitle:fr=1", &[]));
    assert_eq!(describe_offers(&listing), "film=4000 subtitle:de=0 subtitle:fr=1000");
}

#[test]
fn film_that_ceases_to_be_a_trailer_is_free_only_if_its_owner_says_so() {
    let set_trailer = |listing, film: &str, offers| {
        let details = DetailChanges { trailer_of: Some(film.into()), ..Default::default() };
        publish(Some(listing), 1, ListingChanges { details, ..change_offers(offers, &[]) })
    };
    let film = publish(None, 1, change_offers("chapters=1 subtitles=none", &[]));
    let trailer = set_trailer(film, &blindcast_format::TitleId([1; 16]).to_string(), "");
    assert_eq!(describe_offers(&trailer), "film=0 chapter:1=1000");
    assert_eq!(describe_offers(&set_trailer(trailer.clone(), "none", "")), "chapter:1=1000");
    assert_eq!(
        describe_offers(&set_trailer(trailer, "none", "film=free")),
        "film=0 chapter:1=1000"
    );
}

#[test]
fn name_is_stored_without_surrounding_white_space() {
    let name = Some(format!(" Winter{}", " ".repeat(1000)));
    assert_eq!(
        publish(None, 1, ListingChanges { name, ..change_offers("film=4", &[]) }).name,
        "Winter"
    );
}

#[test]
fn decoding_refuses_more_offers_or_windows_than_a_title_can_have() {
    for (count, is_accepted) in [(MAX_CHANGE_COUNT, true), (MAX_CHANGE_COUNT + 1, false)] {
        for changes in [
            change_offers(&"film=1 ".repeat(count), &[]),
            change_offers("", &vec![("all", MARCH); count]),
        ] {
            let bytes = postcard::to_vec(&changes).unwrap();
            assert_eq!(postcard::from_bytes::<ListingChanges>(&bytes).is_ok(), is_accepted);
        }
    }
}
