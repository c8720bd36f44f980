//! CSV that spreadsheets open correctly and safely.

/// Adds an apostrophe to text that a spreadsheet would run as a formula.
pub fn escape_formula(text: &mut String) {
    if text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) {
        text.insert(0, '\'');
    }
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
