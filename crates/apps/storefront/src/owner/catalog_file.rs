//! The CSV file of `import`, as spreadsheets save it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_format::TitleId;
use blindcast_listing::{DetailChanges, ListingChanges, get_decimal_count};
use blindcast_media::{
    PackageOptions, SubtitleEncoding, TrackFile, check_film, check_subtitles, parse_encoding,
};
use blindcast_packaging::language::is_language_tag;
use encoding_rs::Encoding;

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
    /// Has the subtitle files, and the encodings that the command names.
    pub(super) package: PackageOptions,
    pub(super) poster: Option<PathBuf>,
    pub(super) trailer: Option<PathBuf>,
}

impl CatalogRow {
    pub(super) fn list_videos(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.file].into_iter().chain(&self.trailer)
    }
}

#[derive(clap::Args)]
pub(super) struct CatalogOptions {
    /// CSV file with the columns file and price, and optionally name, poster, subtitles and others
    pub(super) file: PathBuf,
    /// Character encoding of a CSV file without a byte order mark, such as windows-1252
    #[arg(long, value_name = "NAME", default_value = "UTF-8")]
    #[arg(value_parser = |name: &str| parse_encoding(name.as_bytes()))]
    encoding: &'static Encoding,
    /// Character encoding of the subtitles in one language, such as fr=windows-1252. It applies to those that are not UTF-8
    #[arg(long = "subtitle-encoding", value_name = "LANG=NAME")]
    subtitle_encodings: Vec<SubtitleEncoding>,
}

/// Bytes do not reveal a legacy encoding, so none is guessed.
fn decode_text(bytes: &[u8], encoding: &'static Encoding) -> anyhow::Result<String> {
    let (text, encoding, has_invalid_bytes) = encoding.decode(bytes);
    ensure!(
        !has_invalid_bytes,
        "line {} is not valid {}; save the file as \"CSV UTF-8\", or name its encoding, as in \
         --encoding windows-1252",
        text.lines().take_while(|line| !line.contains('\u{fffd}')).count() + 1,
        encoding.name()
    );
    Ok(text.into())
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
    let (mut rows, mut record, mut number) = (Vec::new(), csv::StringRecord::new(), 1);
    while reader.read_record(&mut record)? {
        // The reader skips blank lines, which a spreadsheet shows as rows.
        let start = record.position().map_or(0, |position| position.byte() as usize - 1);
        let source = &text[start..reader.position().byte() as usize];
        let content = source.trim_start_matches(['\r', '\n']);
        number += source[..source.len() - content.len()].replace("\r\n", "\n").len();
        ensure!(
            content.matches('"').count().is_multiple_of(2)
                || !content.trim_end().contains(['\r', '\n']),
            "row {number} has an unclosed quotation mark, so its cell includes the following rows"
        );
        let mut cells = Cells::new();
        for (index, text) in record.iter().enumerate().filter(|(_, text)| !text.trim().is_empty()) {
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
pub(super) fn normalize_price(text: &str, currency: Option<&str>) -> anyhow::Result<String> {
    let price = text.to_lowercase().replace(',', ".");
    let has_three_decimals =
        price.rsplit_once('.').is_some_and(|(_, fraction)| fraction.len() == 3);
    ensure!(
        !has_three_decimals || currency.map(get_decimal_count) == Some(Ok(3)),
        "the price {text:?} is ambiguous: write it without a thousands separator"
    );
    Ok(price)
}

/// Only the cells of a trailer's listing have the further column `trailer_of`.
pub(super) fn parse_changes(cells: &Cells) -> anyhow::Result<ListingChanges> {
    let get_cell = |column| cells.get(column).cloned();
    let currency = get_cell("currency").map(|code| code.to_ascii_uppercase());
    let mut offers = Vec::new();
    for (column, scope) in [("price", "film"), ("chapter_price", "chapters")] {
        if let Some(text) = cells.get(column) {
            let offer = format!("{scope}={}", normalize_price(text, currency.as_deref())?);
            offers.push(offer.parse().map_err(anyhow::Error::msg)?);
        }
    }
    let rental_period = cells.get("rental_period").map(|text| {
        humantime::parse_duration(text)
            .map_err(|_| anyhow!("invalid rental_period {text:?}: expected one such as 48h"))
    });
    let changes = ListingChanges {
        offers,
        currency,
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
            trailer_of: get_cell("trailer_of"),
        },
        ..Default::default()
    };
    Ok(changes)
}

fn parse_row(options: &CatalogOptions, number: usize, cells: Cells) -> anyhow::Result<CatalogRow> {
    let directory = options.file.parent().unwrap_or(&options.file);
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
        .filter(|(language, _)| is_language_tag(language))
        .with_context(|| {
            format!("invalid subtitles {entry:?}: expected such as fr=film.fr.srt; en=film.en.srt")
        })?;
        subtitles.push(TrackFile { language: language.into(), path: find_file(name)? });
    }
    let subtitle_encodings = options.subtitle_encodings.clone();
    let package =
        PackageOptions { subtitles, subtitle_encodings, prefers_utf8: true, ..Default::default() };
    let changes = parse_changes(&cells)?;
    ensure!(!changes.offers.is_empty(), "it has no price; write 0 for a free film");
    changes.check_without_film().map_err(anyhow::Error::msg)?;
    Ok(CatalogRow { number, cells, file, package, poster, trailer })
}

/// Fails with a line for each invalid row. Paths are relative to the file's directory. `find_title`
/// knows the videos that an earlier run has checked, which are not read again.
pub(super) fn read_catalog(
    options: &CatalogOptions,
    find_title: impl Fn(&Path) -> Option<TitleId>,
) -> anyhow::Result<Vec<CatalogRow>> {
    let path = &options.file;
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    ensure!(!bytes.starts_with(b"PK\x03\x04"), "{path:?} is a workbook: save it as CSV");
    let table = parse_table(&decode_text(&bytes, options.encoding)?)?.into_iter();
    let parsed_rows =
        Vec::from_iter(table.map(|(number, cells)| (number, parse_row(options, number, cells))));
    // Only files of one length can be equal, and known ones only if they are one title.
    let mut titles_by_length = BTreeMap::<u64, Vec<Option<TitleId>>>::new();
    for file in parsed_rows.iter().flat_map(|(_, row)| row).flat_map(CatalogRow::list_videos) {
        titles_by_length.entry(fs::metadata(file)?.len()).or_default().push(find_title(file));
    }
    let (mut rows, mut errors, mut first_rows) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (number, row) in parsed_rows {
        let mut check_files = |row: CatalogRow| {
            for file in row.list_videos() {
                let own = find_title(file);
                let titles = titles_by_length.get(&fs::metadata(file)?.len()).into_iter().flatten();
                if titles
                    .filter(|other| own.zip(**other).is_none_or(|(own, other)| own == other))
                    .count()
                    == 1
                {
                    continue;
                }
                let hash = blake3::Hasher::new().update_reader(fs::File::open(file)?)?.finalize();
                if let Some(first) = first_rows.insert(*hash.as_bytes(), number) {
                    bail!("row {first} also has {file:?} or a copy, and one file is one title");
                }
            }
            row.list_videos()
                .filter(|file| find_title(file).is_none())
                .try_for_each(|file| check_film(file))?;
            check_subtitles(&row.package)?;
            Ok(row)
        };
        match row.and_then(&mut check_files) {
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
    use encoding_rs::{UTF_8, WINDOWS_1252};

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
            assert_eq!(
                parse_table(&decode_text(&bytes, WINDOWS_1252).unwrap()).unwrap(),
                [(3, cells)]
            );
        }
        let error = decode_text(b"file\n\xe9t\xe9.mp4", UTF_8).unwrap_err().to_string();
        assert!(error.starts_with("line 2 is not valid UTF-8"), "{error}");
        assert!(parse_table("file,prize\n").unwrap_err().to_string().contains("\"prize\""));
    }

    #[test]
    fn counts_blank_lines_as_rows() {
        for terminator in ["\n", "\r\n", "\r"] {
            let text =
                "file,name\n\na,\"two\n\nlines\"\né,12\" reel\n\n\nc,é".replace('\n', terminator);
            let rows = parse_table(&text).unwrap();
            assert_eq!(Vec::from_iter(rows.iter().map(|(number, _)| *number)), [3, 4, 7]);
        }
    }

    #[test]
    fn refuses_a_quotation_mark_that_encloses_later_rows() {
        let error = parse_table("file,name\na,A\nb,\"B\nc,C\n").unwrap_err().to_string();
        assert!(error.starts_with("row 3 has an unclosed quotation mark"), "{error}");
    }

    #[test]
    fn an_empty_currency_cell_keeps_the_published_currency() {
        let changes = parse_changes(&Cells::from([("price", "400".into())])).unwrap();
        assert_eq!(changes.currency, None);
    }

    #[test]
    fn names_every_invalid_row() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog.csv");
        for (name, content) in [("a.mp4", "film"), ("copy.mp4", "film"), ("other.mp4", "FILM")] {
            fs::write(directory.path().join(name), content).unwrap();
        }
        let rows = [
            ("a.mp4;3,50;;;", "a.mp4"),
            ("b.mp4;3;;;", "cannot open"),
            ("a.mp4;1,000;;;", "ambiguous"),
            ("a.mp4;;;;", "no price"),
            ("a.mp4;3.5;JPY;;", "0 decimals"),
            ("a.mp4;3;;noir;", "unknown genre"),
            ("a.mp4;3;;;a.mp4", "not a JPEG"),
            ("./a.mp4;free;;;", "row 2 also has"),
            ("copy.mp4;free;;;", "row 9 also has"),
            ("other.mp4;free;;;", "Invalid data"),
        ];
        fs::write(
            &path,
            format!("file;price;currency;genres;poster\n{}", rows.map(|(row, _)| row).join("\n")),
        )
        .unwrap();
        let options =
            CatalogOptions { file: path, encoding: UTF_8, subtitle_encodings: Vec::new() };
        let error = read_catalog(&options, |_| None).err().unwrap().to_string();
        assert_eq!(error.lines().count(), 1 + rows.len(), "{error}");
        for (index, (line, (_, cause))) in error.lines().skip(1).zip(rows).enumerate() {
            assert!(
                line.starts_with(&format!("row {}: ", index + 2)) && line.contains(cause),
                "{line}"
            );
        }
    }
}
