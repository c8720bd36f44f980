//! The catalog's filters, and trailers (journal/discovery.md).

use blindcast_format::TitleId;
use blindcast_listing::Listing;

use super::{titles::StoredTitle, transaction::Store, values::parse_column};
use crate::error::{ApiError, ApiResult};

/// Selects the rows of `titles` that the catalog shows. Its parameter is the current time.
pub(super) const CATALOG_CONDITION: &str =
    "is_listed AND denial IS NULL AND trailer_of IS NULL AND coalesce(closes_at > ?, TRUE)";

impl Store<'_> {
    pub(super) fn index_details(&self, title: &StoredTitle) -> ApiResult<()> {
        let (id, details) = (title.id.to_string(), &title.listing.details);
        if let Some(film_id) = details.trailer_of {
            self.check_trailer(title, film_id)?;
        }
        let sql = "UPDATE titles SET trailer_of = ? WHERE id = ?";
        self.execute(sql, (details.trailer_of.map(|id| id.to_string()), &id))?;
        self.execute("DELETE FROM title_facets WHERE title_id = ?", [&id])?;
        details.list_facets().into_iter().try_for_each(|facet| {
            self.execute("INSERT INTO title_facets VALUES (?, ?)", (facet, &id)).map(drop)
        })
    }

    fn check_trailer(&self, trailer: &StoredTitle, film_id: TitleId) -> ApiResult<()> {
        let owner = self.get_title_owner(trailer.id)?;
        match self.find_title(film_id)? {
            Some(film) if film.id != trailer.id && self.get_title_owner(film.id)? == owner => {
                Ok(())
            }
            _ => Err(ApiError::Invalid(format!(
                "a trailer belongs to another film that you have published, which {film_id} is not"
            ))),
        }
    }

    /// If the title `id` is a trailer, makes it the one that its film shows.
    pub(super) fn select_trailer(&self, id: TitleId) -> ApiResult<()> {
        let sql = "UPDATE titles SET trailer_sequence = 1 + (
                SELECT max(trailer_sequence) FROM titles AS others WHERE others.trailer_of = titles.trailer_of
            ) WHERE id = ? AND trailer_of IS NOT NULL";
        self.execute(sql, [id.to_string()]).map(drop)
    }

    /// Returns the playable trailer of `film_id` that was selected last.
    pub(crate) fn find_trailer(&self, film_id: TitleId) -> ApiResult<Option<TitleId>> {
        let sql = "SELECT id FROM titles WHERE trailer_of = ? AND is_listed AND denial IS NULL
            ORDER BY trailer_sequence DESC, id LIMIT 1";
        Ok(self.query_catalog(sql, [film_id.to_string()], |row| parse_column(row, "id"))?.pop())
    }

    /// Returns the filters that select at least one title of the catalog.
    pub(crate) fn list_facets(&self) -> ApiResult<Vec<String>> {
        // `LIMIT` stops at a facet's first title. PostgreSQL would turn `EXISTS` into a join of all.
        let sql = format!(
            "SELECT facet FROM (SELECT DISTINCT facet FROM title_facets) AS facets
            WHERE (SELECT 1 FROM title_facets CROSS JOIN titles
                WHERE facet = facets.facet AND id = title_id AND {CATALOG_CONDITION} LIMIT 1) = 1
            ORDER BY facet"
        );
        self.query_rows(&sql, [self.now_s], |row| row.get(0))
    }

    /// Returns `None` unless the title is published. One that has only lost data keeps its name.
    pub(crate) fn find_public_name(&self, id: TitleId) -> ApiResult<Option<String>> {
        let sql =
            "SELECT listing FROM titles WHERE id = ?1 AND is_listed AND coalesce(denial, ?2) = ?2";
        let mut names = self.query_rows(sql, (id.to_string(), super::DATA_LOSS_REASON), |row| {
            let listing = serde_json::from_str::<Listing>(&row.get::<String>(0)?);
            listing.map(|listing| listing.name).map_err(ApiError::internal)
        })?;
        Ok(names.pop())
    }
}
