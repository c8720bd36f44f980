-- Subtitle tracks that were free until `ended_at`. Rentals and orders up to that time include them.
CREATE TABLE former_free_subtitles (
    title_id TEXT NOT NULL,
    scope TEXT NOT NULL,
    ended_at INTEGER NOT NULL,
    PRIMARY KEY (title_id, scope)
) STRICT, WITHOUT ROWID;
