//! Published titles and their posters.

use blindcast_format::TitleId;
use blindcast_keys::DelegatedTitle;
use rusqlite::Row;

use super::{Store, parse_column};
use crate::{
    error::{ApiError, ApiResult},
    listing::{Listing, Offer, Scope},
};

const SELECT_TITLES: &str =
    "SELECT *, id IN (SELECT title_id FROM posters) AS has_poster FROM titles";

pub(crate) struct StoredTitle {
    pub(crate) id: TitleId,
    pub(crate) delegated: DelegatedTitle,
    pub(crate) listing: Listing,
    pub(crate) is_listed: bool,
    pub(crate) has_poster: bool,
    pub(crate) denial: Option<String>,
    pub(crate) checked_at: u64,
    pub(crate) published_at: u64,
}

impl StoredTitle {
    fn from_row(row: &Row) -> ApiResult<Self> {
        let listing: String = row.get("listing")?;
        Ok(Self {
            id: parse_column(row, "id")?,
            delegated: parse_column(row, "delegated_title")?,
            listing: serde_json::from_str(&listing).map_err(ApiError::internal)?,
            is_listed: row.get("is_listed")?,
            has_poster: row.get("has_poster")?,
            denial: row.get("denial")?,
            checked_at: row.get("checked_at")?,
            published_at: row.get("published_at")?,
        })
    }

    pub(crate) fn get_offer(&self, scope: &Scope) -> ApiResult<&Offer> {
        self.listing.find_offer(scope).filter(|_| self.is_listed).ok_or(ApiError::NotFound("offer"))
    }
}

impl Store<'_> {
    /// Adds or replaces a title that the routers have just accepted. `None` keeps its poster.
    pub(crate) fn save_title(
        &self,
        id: TitleId,
        delegated: &DelegatedTitle,
        listing: &Listing,
        poster: Option<&[u8]>,
    ) -> ApiResult<()> {
        let search_text = format!("{}\n{}", listing.name, listing.description).to_lowercase();
        let listing = serde_json::to_string(listing).map_err(ApiError::internal)?;
        self.execute(
            "INSERT INTO titles VALUES (?1, ?2, ?3, ?4, 1, NULL, ?5, ?5) ON CONFLICT DO UPDATE SET
                delegated_title = ?2, listing = ?3, search_text = ?4, is_listed = 1, denial = NULL,
                checked_at = ?5, published_at = ?5",
            (id.to_string(), delegated.to_text(), listing, search_text, self.now_s),
        )?;
        if let Some(image) = poster {
            self.execute("REPLACE INTO posters VALUES (?, ?)", (id.to_string(), image))?;
        }
        Ok(())
    }

    pub(crate) fn unlist_title(&self, id: TitleId) -> ApiResult<()> {
        self.execute("UPDATE titles SET is_listed = 0 WHERE id = ?", [id.to_string()]).map(drop)
    }

    pub(crate) fn get_title(&self, id: TitleId) -> ApiResult<StoredTitle> {
        let sql = format!("{SELECT_TITLES} WHERE id = ?");
        let mut titles = self.query_rows(&sql, [id.to_string()], StoredTitle::from_row)?;
        titles.pop().ok_or(ApiError::NotFound("title"))
    }

    /// Returns available titles whose name or description contains `query`, newest first.
    pub(crate) fn search_titles(
        &self,
        query: &str,
        offset: u32,
        limit: usize,
    ) -> ApiResult<Vec<StoredTitle>> {
        let sql = format!(
            "{SELECT_TITLES} WHERE id IN (
                SELECT id FROM titles WHERE is_listed AND denial IS NULL AND instr(search_text, ?)
                ORDER BY published_at DESC, id LIMIT ? OFFSET ?
            ) ORDER BY published_at DESC, id"
        );
        self.query_rows(&sql, (query.trim().to_lowercase(), limit, offset), StoredTitle::from_row)
    }

    pub(crate) fn get_poster(&self, id: TitleId) -> ApiResult<Vec<u8>> {
        let sql = "SELECT image FROM posters JOIN titles ON id = title_id WHERE id = ? AND denial IS NULL";
        let mut images = self.query_rows(sql, [id.to_string()], |row| Ok(row.get(0)?))?;
        images.pop().ok_or(ApiError::NotFound("poster"))
    }

    pub(crate) fn find_least_recently_checked(&self) -> ApiResult<Option<TitleId>> {
        let sql = "SELECT id FROM titles ORDER BY checked_at LIMIT 1";
        Ok(self.query_rows(sql, [], |row| parse_column(row, "id"))?.pop())
    }

    pub(crate) fn record_check(&self, id: TitleId) -> ApiResult<()> {
        let sql = "UPDATE titles SET checked_at = ? WHERE id = ?";
        self.execute(sql, (self.now_s, id.to_string())).map(drop)
    }

    /// Has no effect if the owner has published other keys since `checked` was read.
    pub(crate) fn set_denial(&self, checked: &StoredTitle, denial: Option<&str>) -> ApiResult<()> {
        let sql = "UPDATE titles SET denial = ? WHERE id = ? AND delegated_title = ?";
        self.execute(sql, (denial, checked.id.to_string(), checked.delegated.to_text())).map(drop)
    }
}
