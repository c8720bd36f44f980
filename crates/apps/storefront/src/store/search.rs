//! Full-text search of listings.

use deunicode::deunicode;

use super::{
    titles::StoredTitle,
    transaction::{Store, parse_column},
};
use crate::error::ApiResult;

/// Words of a query that are looked up.
const MAX_QUERY_WORD_COUNT: usize = 32;

/// Returns the lower-case ASCII words of `text`, with `apostrophe` for each apostrophe.
fn normalize_text(text: &str, apostrophe: &str) -> String {
    let text = deunicode(text).to_ascii_lowercase().replace(['\'', '`'], apostrophe);
    let words = text.split(|character: char| !character.is_ascii_alphanumeric());
    words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" ")
}

/// Indexes "L'Avventura" under both `lavventura` and `avventura`.
fn create_index_text(text: &str) -> String {
    let mut forms = vec![normalize_text(text, ""), normalize_text(text, " ")];
    forms.dedup();
    forms.join("\n")
}

impl Store<'_> {
    pub(super) fn index_title(&self, title: &StoredTitle) -> ApiResult<()> {
        let listing = &title.listing;
        let [name, filmmaker, description] = [
            &listing.name,
            &listing.filmmaker,
            &format!("{}\n{}", listing.description, listing.credits),
        ]
        .map(|text| create_index_text(text));
        let sql =
            "REPLACE INTO search_index (rowid, name, filmmaker, description) VALUES (?, ?, ?, ?)";
        self.execute(sql, (title.revision_id, name, filmmaker, description)).map(drop)
    }

    /// Returns the available titles that match `query`, best first and otherwise newest first.
    ///
    /// Whole words of a name rank first, then prefixes in a name, then prefixes anywhere. A plain
    /// substring ranks last, and serves scripts that have no spaces between words.
    pub(crate) fn search_titles(
        &self,
        query: &str,
        offset: u32,
        limit: usize,
    ) -> ApiResult<Vec<StoredTitle>> {
        if query.trim().is_empty() {
            let sql = "SELECT id FROM titles WHERE is_listed AND denial IS NULL
                ORDER BY published_at DESC, id LIMIT ? OFFSET ?";
            return self
                .query_rows(sql, (limit, offset), |row| self.get_title(parse_column(row, "id")?));
        }
        let text = normalize_text(query, "");
        let [words, prefixes] = ["", "*"].map(|suffix| -> String {
            text.split(' ')
                .take(MAX_QUERY_WORD_COUNT)
                .map(|word| format!("\"{word}\"{suffix} "))
                .collect()
        });
        let sql = "
            WITH matches AS MATERIALIZED (
                SELECT rowid AS revision_id, bm25(search_index, 10, 5, 1) AS score, length(name) AS name_length
                FROM search_index(?2)
            )
            SELECT id FROM titles LEFT JOIN matches USING (revision_id)
            WHERE is_listed AND denial IS NULL AND (score IS NOT NULL OR instr(search_text, ?3))
            ORDER BY
                iif(revision_id IN (SELECT rowid FROM search_index WHERE name MATCH ?1), name_length, NULL) NULLS LAST,
                revision_id IN (SELECT rowid FROM search_index WHERE name MATCH ?2) DESC,
                score NULLS LAST, published_at DESC, id
            LIMIT ?4 OFFSET ?5";
        let parameters = (words, prefixes, query.trim().to_lowercase(), limit, offset);
        self.query_rows(sql, parameters, |row| self.get_title(parse_column(row, "id")?))
    }
}
