//! Posters as owners sent them, and their scaled copies.

use blindcast_format::TitleId;

use super::{database::Database, transaction::Store, values::parse_column};
use crate::{
    error::{ApiError, ApiResult},
    poster::{PosterSize, ScaledPoster, acquire_scaler},
};

impl Database {
    /// Scales a poster from before schema version 3 when it is first needed. Returns `None` if it
    /// cannot be decoded.
    pub(crate) async fn find_scaled_poster(
        &self,
        title_id: TitleId,
        size: PosterSize,
    ) -> ApiResult<Option<Vec<u8>>> {
        let find_stored = move |store: &Store| store.find_scaled_poster(title_id, size);
        if let stored @ Some(_) = self.transact(find_stored).await? {
            return Ok(stored);
        }
        let scaler = acquire_scaler().await;
        if let stored @ Some(_) = self.transact(find_stored).await? {
            return Ok(stored);
        }
        let original = self.transact(move |store| store.get_poster(title_id)).await?;
        let posters = scaler.scale_poster(original).await.unwrap_or_default();
        self.transact(move |store| {
            store.add_scaled_posters(title_id, &posters).and_then(|()| find_stored(store))
        })
        .await
    }
}

impl Store<'_> {
    pub(crate) fn list_unscaled_posters(&self) -> ApiResult<Vec<TitleId>> {
        let sql = "SELECT id FROM titles WHERE is_listed AND denial IS NULL
            AND id IN (SELECT title_id FROM posters) AND id NOT IN (SELECT title_id FROM scaled_posters)
            ORDER BY published_at DESC";
        self.query_rows(sql, (), |row| parse_column(row, "id"))
    }

    pub(crate) fn set_poster(&self, id: TitleId, image: &[u8]) -> ApiResult<()> {
        self.execute("DELETE FROM scaled_posters WHERE title_id = ?", [id.to_string()])?;
        let sql =
            "INSERT INTO posters VALUES (?1, ?2) ON CONFLICT (title_id) DO UPDATE SET image = ?2";
        self.execute(sql, (id.to_string(), image)).map(drop)
    }

    pub(crate) fn get_poster(&self, id: TitleId) -> ApiResult<Vec<u8>> {
        let sql = "SELECT image FROM posters JOIN titles ON id = title_id WHERE id = ? AND denial IS NULL";
        let mut images = self.query_rows(sql, [id.to_string()], |row| row.get(0))?;
        images.pop().ok_or(ApiError::NotFound("poster"))
    }

    /// Keeps existing copies, which are those of a poster that was published in the meantime.
    pub(crate) fn add_scaled_posters(
        &self,
        id: TitleId,
        posters: &[ScaledPoster],
    ) -> ApiResult<()> {
        posters.iter().try_for_each(|(size, image)| {
            let sql = "INSERT INTO scaled_posters VALUES (?, ?, ?) ON CONFLICT DO NOTHING";
            self.execute(sql, (id.to_string(), size.get_name(), &image[..])).map(drop)
        })
    }

    pub(crate) fn find_scaled_poster(
        &self,
        id: TitleId,
        size: PosterSize,
    ) -> ApiResult<Option<Vec<u8>>> {
        let sql = "SELECT image FROM scaled_posters JOIN titles ON id = title_id
            WHERE id = ? AND size = ? AND denial IS NULL";
        Ok(self.query_rows(sql, (id.to_string(), size.get_name()), |row| row.get(0))?.pop())
    }
}
