-- Subtitle tracks that were free in a listing that has been replaced.
CREATE TABLE former_free_subtitles (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT,
    title_id TEXT NOT NULL,
    scope TEXT NOT NULL,
    UNIQUE (title_id, scope)
) STRICT;

-- The latest `former_free_subtitles.sequence` when it was ordered. It includes the later rows.
ALTER TABLE orders ADD subtitle_sequence INTEGER NOT NULL DEFAULT 0;
ALTER TABLE rentals ADD subtitle_sequence INTEGER NOT NULL DEFAULT 0;

-- `denied_at` is the start of an outage of the revision's reads, which only a successful check ends.
ALTER TABLE revisions ADD has_read_outage INTEGER NOT NULL DEFAULT 0;
