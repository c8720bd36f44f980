-- An instance of schema version 7 checks the version only when it connects, but reads `catalog_tag`
-- in each transaction. Without that column it reconnects, and then refuses this database.
ALTER TABLE schema_version RENAME COLUMN catalog_tag TO catalog_version;
CREATE OR REPLACE FUNCTION replace_catalog_tag() RETURNS TRIGGER LANGUAGE plpgsql AS $$
DECLARE tag TEXT := concat(pg_current_xact_id(), '@', extract(epoch FROM now()));
BEGIN
    UPDATE schema_version SET catalog_version = tag WHERE catalog_version != tag;
    RETURN NULL;
END $$;
