//! The CSV file of `import`, as spreadsheets save it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_listing::{DetailChanges, ListingChanges, get_decimal_count};
use encoding_rs::{Encoding, UTF_8, WINDOWS_1252};

use super::commands::read_poster;

const COLUMNS: [&str; 19] = [
    "file",
    "name",
    "filmmaker",
    "description",
    "credits",
    "price",
    "chapter_price",
    "currency",
    "rental_period",
    "poster",
    "subtitles",
    "trailer",
    "year",
    "genres",
    "countries",
    "languages",
    "collections",
    "territories",
    "devices",
];

/// The cells that are not empty, by column.
pub(super) type Cells = BTreeMap<&'static str, String>;

pub(super) struct CatalogRow {
    /// As a spreadsheet shows it: the header is 1.
    pub(super) number: usize,
    pub(super) cells: Cells,
    pub(super) file: PathBuf,
    pub(super) subtitles: Vec<(String, PathBuf)>,
    pub(super) poster: Option<PathBuf>,
    pub(super) trailer: Option<PathBuf>,
    pub(super) changes: ListingChanges,
}

/// Excel saves plain CSV in the system's legacy encoding, which is assumed to be the Western one.
fn decode_text(bytes: &[u8]) -> String {
    let fallback = if str::from_utf8(bytes).is_ok() { UTF_8 } else { WINDOWS_1252 };
    Encoding::for_bom(bytes).map_or(fallback, |(encoding, _)| encoding).decode(bytes).0.into()
}

/// Returns each row that has a cell, with its number.
fn parse_table(text: &str) -> anyhow::Result<Vec<(usize, Cells)>> {
    let text = text
        .strip_prefix("sep=")
        .and_then(|rest| rest.split_once('\n'))
        .map_or(text, |(_, rest)| rest);
    let delimiter = text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let mut reader =
        csv::ReaderBuilder::new().delimiter(delimiter).flexible(true).from_reader(text.as_bytes());
    let mut columns = Vec::new();
    for heading in reader.headers()? {
        let name = heading.trim().to_lowercase().replace([' ', '-'], "_");
        let column = COLUMNS.into_iter().find(|column| *column == name);
        ensure!(
            column.is_some() || name.is_empty(),
            "unknown column {heading:?}: expected {}",
            COLUMNS.join(", ")
        );
        ensure!(
            column.is_none() || !columns.contains(&column),
            "the column {heading:?} occurs twice"
        );
        columns.push(column);
    }
    let mut rows = Vec::new();
    for (record, number) in reader.records().zip(2..) {
        let mut cells = Cells::new();
        for (index, text) in record?.iter().enumerate().filter(|(_, text)| !text.trim().is_empty())
        {
            let column = columns.get(index).copied().flatten();
            let column = column
                .with_context(|| format!("row {number} has {text:?} in a column without a name"))?;
            cells.insert(column, text.trim().replace("\r\n", "\n"));
        }
        rows.extend((!cells.is_empty()).then_some((number, cells)));
    }
    Ok(rows)
}

/// Accepts a decimal comma, and refuses what may be a thousands separator.
fn normalize_price(text: &str, currency: &str) -> anyhow::Result<String> {
    let price = text.to_lowercase().replace(',', ".");
    let has_three_decimals =
        price.rsplit_once('.').is_some_and(|(_, fraction)| fraction.len() == 3);
    ensure!(
        !has_three_decimals || get_decimal_count(currency) == Ok(3),
        "the price {text:?} is ambiguous: write it without a thousands separator"
    );
    Ok(price)
}

fn parse_changes(cells: &Cells) -> anyhow::Result<ListingChanges> {
    let get_cell = |column| cells.get(column).cloned();
    let currency = get_cell("currency").unwrap_or("EUR".into()).to_ascii_uppercase();
    let mut offers = Vec::new();
    for (column, scope) in [("price", "film"), ("chapter_price", "chapters")] {
        if let Some(text) = cells.get(column) {
            let offer = format!("{scope}={}", normalize_price(text, &currency)?);
            offers.push(offer.parse().map_err(anyhow::Error::msg)?);
        }
    }
    ensure!(!offers.is_empty(), "it has no price; write 0 for a free film");
    let rental_period = cells.get("rental_period").map(|text| {
        humantime::parse_duration(text)
            .map_err(|_| anyhow!("invalid rental_period {text:?}: expected one such as 48h"))
    });
    let changes = ListingChanges {
        offers,
        currency: Some(currency),
        rental_period: rental_period.transpose()?,
        name: get_cell("name"),
        filmmaker: get_cell("filmmaker"),
        description: get_cell("description"),
        credits: get_cell("credits"),
        details: DetailChanges {
            year: get_cell("year"),
            genres: get_cell("genres"),
            countries: get_cell("countries"),
            languages: get_cell("languages"),
            collections: get_cell("collections"),
            territories: get_cell("territories"),
            devices: get_cell("devices"),
            trailer_of: None,
        },
        ..Default::default()
    };
    changes.check_without_film().map_err(anyhow::Error::msg)?;
    Ok(changes)
}

fn parse_row(directory: &Path, number: usize, cells: Cells) -> anyhow::Result<CatalogRow> {
    let find_file = |name: &str| {
        let path = directory.join(name.trim());
        let metadata = fs::File::open(&path).and_then(|file| file.metadata());
        let metadata = metadata.with_context(|| format!("cannot open {path:?}"))?;
        ensure!(metadata.is_file() && metadata.len() > 0, "{path:?} is empty, or is not a file");
        anyhow::Ok(path)
    };
    let find_cell_file = |column| cells.get(column).map(|name| find_file(name)).transpose();
    let file = find_cell_file("file")?.context("it names no file")?;
    let (poster, trailer) = (find_cell_file("poster")?, find_cell_file("trailer")?);
    if let Some(path) = &poster {
        read_poster(path).with_context(|| format!("cannot use {path:?}"))?;
    }
    let mut subtitles = Vec::new();
    let entries = cells.get("subtitles").into_iter().flat_map(|text| text.split([';', '\n']));
    for entry in entries.filter(|entry| !entry.trim().is_empty()) {
        let (language, name) = (entry
            .split_once('=')
            .map(|(language, name)| (language.trim(), name)))
        .filter(|(language, _)| blindcast_client::is_language_tag(language))
        .with_context(|| {
            format!("invalid subtitles {entry:?}: expected such as fr=film.fr.srt; en=film.en.srt")
        })?;
        subtitles.push((language.to_owned(), find_file(name)?));
    }
    Ok(CatalogRow {
        number,
        changes: parse_changes(&cells)?,
        cells,
        file,
        subtitles,
        poster,
        trailer,
    })
}

/// Fails with a line for each invalid row. Paths are relative to the file's directory.
pub(super) fn read_catalog(path: &Path) -> anyhow::Result<Vec<CatalogRow>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    ensure!(!bytes.starts_with(b"PK\x03\x04"), "{path:?} is a workbook: save it as CSV");
    let (mut rows, mut errors, mut first_rows) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (number, cells) in parse_table(&decode_text(&bytes))? {
        let mut check_repetition = |row: CatalogRow| {
            for file in [&row.file].into_iter().chain(&row.trailer) {
                if let Some(first) = first_rows.insert(file.canonicalize()?, number) {
                    bail!("row {first} also has {file:?}, and one file is one title");
                }
            }
            Ok(row)
        };
        match parse_row(path.parent().unwrap_or(path), number, cells)
            .and_then(&mut check_repetition)
        {
            Ok(row) => rows.push(row),
            Err(error) => errors.push(format!("row {number}: {error:#}")),
        }
    }
    ensure!(errors.is_empty(), "nothing was imported:\n{}", errors.join("\n"));
    ensure!(!rows.is_empty(), "{path:?} has no row below its header");
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_encodings_and_separators_of_spreadsheets() {
        let utf16 = "\u{feff}File\tChapter price\t\r\n\t\t\r\nété.mp4\t3,50\t\r\n".encode_utf16();
        for bytes in [
            "\u{feff}file,chapter_price\n,\nété.mp4,\"3,50\"".into(),
            b"sep=;\r\nFile;Chapter price\r\n;\r\n\xe9t\xe9.mp4;3,50\r\n".into(),
            Vec::from_iter(utf16.flat_map(u16::to_le_bytes)),
        ] {
            let cells = Cells::from([("file", "été.mp4".into()), ("chapter_price", "3,50".into())]);
            assert_eq!(parse_table(&decode_text(&bytes)).unwrap(), [(3, cells)]);
        }
        assert!(parse_table("file,prize\n").unwrap_err().to_string().contains("\"prize\""));
    }

    #[test]
    fn names_every_invalid_row() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog.csv");
        fs::write(directory.path().join("a.mp4"), "film").unwrap();
        let rows = [
            ("a.mp4;3,50;;;", ""),
            ("b.mp4;3;;;", "cannot open"),
            ("a.mp4;1,000;;;", "ambiguous"),
            ("a.mp4;;;;", "no price"),
            ("a.mp4;3.5;JPY;;", "0 decimals"),
            ("a.mp4;3;;noir;", "unknown genre"),
            ("a.mp4;3;;;a.mp4", "not a JPEG"),
            ("./a.mp4;free;;;", "row 2 also has"),
        ];
        fs::write(
            &path,
            format!("file;price;currency;genres;poster\n{}", rows.map(|(row, _)| row).join("\n")),
        )
        .unwrap();
        let error = read_catalog(&path).err().unwrap().to_string();
        assert_eq!(error.lines().count(), rows.len(), "{error}");
        for (index, (line, (_, cause))) in error.lines().zip(rows).enumerate().skip(1) {
            assert!(
                line.starts_with(&format!("row {}: ", index + 2)) && line.contains(cause),
                "{line}"
            );
        }
    }
}
