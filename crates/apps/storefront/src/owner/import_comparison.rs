//! Compares a row's cells with a listing, for a row whose last import has no record of its cells.

use blindcast_listing::{Amount, Details};
use serde_json::Value;

use super::catalog_file::{Cells, normalize_price, parse_changes};

/// Returns the columns of `cells` whose values `listing` lacks. `listing` is that of
/// `Action::GetSummary`, and the cell `poster` is a hash like `poster_hash`.
pub(super) fn list_differing_columns(
    cells: &Cells,
    listing: &Value,
    poster_hash: Option<&str>,
) -> anyhow::Result<Vec<&'static str>> {
    let changes = parse_changes(cells)?;
    let details: Details = serde_json::from_value(listing["details"].clone())?;
    let mut columns = Vec::new();
    for (&column, text) in cells {
        let has_price = |scope_prefix: &str| {
            let price = normalize_price(text, changes.currency.as_deref())?;
            let parse_amount = |text: &str| text.replace("free", "0").parse::<Amount>().ok();
            let mut prices = (listing["offers"].as_array().into_iter().flatten())
                .filter(|offer| {
                    offer["scope"].as_str().is_some_and(|scope| scope.starts_with(scope_prefix))
                })
                .map(|offer| parse_amount(offer["amount"].as_str().unwrap_or("0")))
                .peekable();
            anyhow::Ok(match prices.peek() {
                None => price == "none",
                Some(_) => prices.all(|other| other == parse_amount(&price)),
            })
        };
        let is_equal = match column {
            "name" | "filmmaker" | "description" | "credits" => listing[column] == *text,
            "currency" => listing[column].as_str() == changes.currency.as_deref(),
            "rental_period" => {
                listing["rental_period_s"].as_u64()
                    == changes.rental_period.map(|period| period.as_secs())
            }
            "price" => has_price("film")?,
            "chapter_price" => has_price("chapter:")?,
            "poster" => poster_hash == Some(text),
            _ => {
                let change = parse_changes(&Cells::from([(column, text.clone())]))?.details;
                change.apply_to_details(details.clone()).as_ref() == Ok(&details)
            }
        };
        columns.extend((!is_equal).then_some(column));
    }
    Ok(columns)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn compares_values_and_not_their_spelling() {
        let listing = json!({
            "name": "A",
            "currency": "EUR",
            "rental_period_s": 172_800,
            "offers": [{ "scope": "film", "amount": "3.50" }, { "scope": "chapter:1", "amount": null }],
            "details": { "year": 1990 },
        });
        let cases = [
            ("name", "A", "B"),
            ("currency", "eur", "USD"),
            ("rental_period", "2d", "3d"),
            ("price", "3,5", "9"),
            ("chapter_price", "Free", "1"),
            ("poster", "hash", "other"),
            ("year", "1990", "1991"),
        ];
        let equal = Cells::from(cases.map(|(column, text, _)| (column, text.into())));
        for (column, _, text) in cases {
            let mut cells = equal.clone();
            cells.insert(column, text.into());
            assert_eq!(list_differing_columns(&cells, &listing, Some("hash")).unwrap(), [column]);
        }
        let (cells, mut listing) = (Cells::from([("price", "none".into())]), listing);
        assert_eq!(list_differing_columns(&cells, &listing, None).unwrap(), ["price"]);
        listing["offers"].as_array_mut().unwrap().remove(0);
        assert_eq!(list_differing_columns(&cells, &listing, None).unwrap(), [""; 0]);
    }
}
