//! Totals of players' reports.

use blindcast_listing::format_audience_csv;
use serde_json::json;

use super::*;

#[test]
fn reports_add_up_by_audience_and_export_as_inert_text() {
    let (fixture, mut counts) = (Fixture::new(), AudienceCounts::default());
    for (ticket_id, is_start, is_completion, parts, now_s) in [
        ("", true, false, 0b11, 86_400),
        ("", true, true, u32::MAX, 3 * 86_400),
        ("", false, false, 0b100, 3 * 86_400),
        ("ab", true, false, 0, 86_400),
    ] {
        let progress =
            json!({ "is_start": is_start, "is_completion": is_completion, "parts": parts });
        counts.add_progress(TITLE_ID, ticket_id, serde_json::from_value(progress).unwrap(), now_s);
    }
    (0..2).for_each(|_| fixture.transact(|store| store.add_audience_counts(&counts)));
    let audiences = fixture.transact(|store| store.list_audiences(TITLE_ID));
    assert_eq!(json!(audiences[0].daily_play_counts), json!({ "1970-01-02": 2, "1970-01-04": 2 }));
    let text = format_audience_csv(&audiences, &[("ab".into(), "=Jury".into())].into()).unwrap();
    let expected = [
        format!("\"Rentals\",4,2,4,4,4{}", ",2".repeat(17)),
        format!("\"'=Jury\",2,0{}", ",0".repeat(20)),
    ];
    assert_eq!(Vec::from_iter(text.lines().skip(1)), expected);
}
