//! Search of listings.

use blindcast_listing::Listing;
use deunicode::deunicode;

use super::{
    discovery::CATALOG_CONDITION,
    titles::StoredTitle,
    transaction::Store,
    values::{Arguments, Parameters, parse_column},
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
    format!(" {} ", forms.join(" "))
}

fn convert_to_lowercase(text: &str) -> String {
    text.to_lowercase().replace('\0', " ")
}

impl Store<'_> {
    pub(super) fn index_title(
        &self,
        StoredTitle { id, listing, .. }: &StoredTitle,
    ) -> ApiResult<()> {
        let Listing { name, filmmaker, description, credits, .. } = listing;
        let original = convert_to_lowercase(&format!("{name}\n{description}"));
        let all_words = format!("{name}\n{filmmaker}\n{description}\n{credits}");
        let [name, filmmaker, all_words] =
            [name, filmmaker, &all_words].map(|text| create_index_text(text));
        let sql = "INSERT INTO search_words VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT (title_id)
            DO UPDATE SET name = ?2, filmmaker = ?3, all_words = ?4, original = ?5";
        self.execute(sql, (id.to_string(), name, filmmaker, all_words, original)).map(drop)
    }

    /// Returns the available titles that match `query` and all `facets`, best first and otherwise newest first.
    ///
    /// Whole words of a name rank first, then prefixes in a name, in a filmmaker's and anywhere.
    /// A plain substring ranks last, and serves scripts that have no spaces between words.
    pub(crate) fn search_titles(
        &self,
        query: &str,
        facets: &[String],
        offset: u32,
        limit: usize,
    ) -> ApiResult<Vec<StoredTitle>> {
        let filter = " AND id IN (SELECT title_id FROM title_facets WHERE facet = ?)";
        let condition = CATALOG_CONDITION.to_owned() + &filter.repeat(facets.len());
        let query_page = |sql: String, mut arguments: Arguments| {
            arguments.push(&self.now_s)?;
            facets.iter().try_for_each(|facet| arguments.push(facet))?;
            arguments.push(&limit)?;
            arguments.push(&offset)?;
            self.query_rows(&sql, arguments, |row| self.get_title(parse_column(row, "id")?))
        };
        if query.trim().is_empty() {
            let sql = format!(
                "SELECT id FROM titles WHERE {condition} ORDER BY published_at DESC, id LIMIT ? OFFSET ?"
            );
            return query_page(sql, Arguments::default());
        }
        let text = normalize_text(query, "");
        let words = text.split(' ').take(MAX_QUERY_WORD_COUNT);
        let texts = [convert_to_lowercase(query.trim())]
            .into_iter()
            .chain(words.map(|word| format!(" {word}")));
        let texts = Vec::from_iter(texts);
        // Is true if `column` has each word as a prefix, or followed by `suffix`.
        let match_words = |column: &str, suffix: &str| {
            let conditions = (2..=texts.len()).map(|number| {
                format!("(?{number} != ' ' AND instr({column}, ?{number} || '{suffix}') > 0)")
            });
            Vec::from_iter(conditions).join(" AND ")
        };
        let [whole_name, name, names, anywhere] =
            [("name", " "), ("name", ""), ("name || filmmaker", ""), ("all_words", "")]
                .map(|(column, suffix)| match_words(column, suffix));
        let sql = format!(
            "SELECT id FROM titles JOIN search_words ON title_id = id
            WHERE ({anywhere} OR instr(original, ?1) > 0) AND {condition}
            ORDER BY iif({whole_name}, length(name), NULL) NULLS LAST, ({name}) DESC, ({names}) DESC,
                ({anywhere}) DESC, published_at DESC, id
            LIMIT ? OFFSET ?"
        );
        query_page(sql, texts.into_arguments()?)
    }
}
