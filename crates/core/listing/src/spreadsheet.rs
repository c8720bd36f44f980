//! CSV that spreadsheets open correctly and safely.

/// Adds an apostrophe to text that a spreadsheet would run as a formula. One that expects another
/// separator than a comma ignores the quotes, and starts a cell after that separator and in each line.
pub fn escape_formula(text: &mut String) {
    let escape_cell = |cell: &str| {
        let start = cell
            .trim_start_matches(|character: char| character.is_whitespace() || character == '"');
        let is_formula = start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{cell}", if is_formula { "'" } else { "" })
    };
    *text = text.split_inclusive([';', '\t', '\r', '\n']).map(escape_cell).collect();
}

pub fn create_csv_writer() -> csv::Writer<Vec<u8>> {
    // Without a byte order mark, Excel reads UTF-8 in the system's legacy encoding.
    (csv::WriterBuilder::new().has_headers(false))
        .quote_style(csv::QuoteStyle::NonNumeric)
        .from_writer(Vec::from("\u{feff}"))
}

pub fn finish_csv(writer: csv::Writer<Vec<u8>>) -> csv::Result<String> {
    let bytes = writer.into_inner().map_err(csv::IntoInnerError::into_error)?;
    Ok(String::from_utf8_lossy(&bytes).trim_end().to_owned())
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_part_of_a_cell_starts_a_formula() {
        for (text, expected) in [
            ("=1", "'=1"),
            ("a;=1+1; @b", "a;'=1+1;' @b"),
            ("a\n\"-1\t+1", "a\n'\"-1\t'+1"),
            ("Paris; Texas - 1", "Paris; Texas - 1"),
        ] {
            let mut text = text.to_owned();
            super::escape_formula(&mut text);
            assert_eq!(text, expected);
        }
    }
}
