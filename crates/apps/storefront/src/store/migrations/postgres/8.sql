-- An instance of schema version 7 checks the version only when it connects, but reads `catalog_tag`
-- in each transaction. Without that column it reconnects, and then refuses this database.
ALTER TABLE schema_version RENAME COLUMN catalog_tag TO catalog_version;
CREATE OR REPLACE FUNCTION replace_catalog_tag() RETURNS TRIGGER LANGUAGE plpgsql AS $$
DECLARE tag TEXT := concat(pg_current_xact_id(), '@', extract(epoch FROM now()));
BEGIN
    UPDATE schema_version SET catalog_version = tag WHERE catalog_version != tag;
    RETURN NULL;
END $$;

ALTER TABLE titles ADD COLUMN trailer_sequence BIGINT NOT NULL DEFAULT 0;
UPDATE titles SET trailer_sequence = changed_at WHERE trailer_of IS NOT NULL;

ALTER TABLE rentals ADD COLUMN buyer BYTEA;
ALTER TABLE orders ADD COLUMN buyer BYTEA;

CREATE TABLE viewer_joins (
    guest BYTEA NOT NULL,
    host BYTEA NOT NULL,
    address_hash BYTEA,
    joined_at BIGINT NOT NULL,
    is_migrated BOOLEAN NOT NULL,
    may_have_paid BOOLEAN NOT NULL,
    PRIMARY KEY (guest, host)
);
INSERT INTO viewer_joins SELECT viewer, target, NULL,
    coalesce((SELECT max(created_at) FROM rentals WHERE rentals.viewer = target), 0),
    NOT EXISTS (SELECT 1 FROM televisions WHERE televisions.viewer = viewer_aliases.viewer)
    AND (EXISTS (SELECT 1 FROM rentals WHERE rentals.viewer = target AND has_receipt)
        OR EXISTS (SELECT 1 FROM receipt_addresses WHERE receipt_addresses.viewer = target)),
    TRUE
    FROM viewer_aliases;

CREATE TABLE rental_shares (
    token BYTEA NOT NULL,
    rental_id BIGINT NOT NULL,
    viewer BYTEA NOT NULL,
    is_migrated BOOLEAN NOT NULL,
    has_receipt BOOLEAN NOT NULL DEFAULT FALSE,
    PRIMARY KEY (token, rental_id)
);
CREATE INDEX shares_by_viewer ON rental_shares (viewer);
ALTER TABLE rentals ADD COLUMN keeper BYTEA;

CREATE TABLE order_shares (
    order_id TEXT COLLATE "C" NOT NULL REFERENCES orders ON DELETE CASCADE,
    token BYTEA NOT NULL,
    is_migrated BOOLEAN NOT NULL,
    PRIMARY KEY (order_id, token)
);

ALTER TABLE receipt_addresses ADD COLUMN sender BYTEA;
UPDATE receipt_addresses SET sender = viewer;

CREATE TABLE receipt_senders (
    sender BYTEA PRIMARY KEY,
    address_hash BYTEA NOT NULL,
    version BIGINT NOT NULL,
    correction_count BIGINT NOT NULL DEFAULT 0,
    former_version BIGINT NOT NULL DEFAULT 0,
    linked_hash BYTEA
);

ALTER TABLE clock ADD COLUMN cookie_renamed_at BIGINT;

ALTER TABLE rentals ADD COLUMN opens_revision BOOLEAN NOT NULL DEFAULT FALSE;
UPDATE rentals SET opens_revision = TRUE WHERE scope LIKE 'subtitle:%' AND source != 'free';
ALTER TABLE orders ADD COLUMN opens_revision BOOLEAN NOT NULL DEFAULT FALSE;
UPDATE orders SET opens_revision = TRUE WHERE scope LIKE 'subtitle:%';

ALTER TABLE pass_vouchers ADD COLUMN salt BYTEA;

ALTER TABLE rentals ADD COLUMN disconnection_count BIGINT NOT NULL DEFAULT 0;
