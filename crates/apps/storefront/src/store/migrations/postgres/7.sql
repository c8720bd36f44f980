-- The schema that the numbered migrations give SQLite. They explain the columns.
-- Titles and revisions are never deleted, so nothing locks their rows to check a foreign key.
-- Nor are rentals that have an order or a voucher. A check would read the last page of their index,
-- to which all concurrent purchases write.

CREATE TABLE schema_version (version BIGINT NOT NULL, catalog_tag TEXT NOT NULL DEFAULT '');

-- SQLite's scalar functions. Unlike `least` and `greatest`, `min` and `max` are NULL if an argument is.
CREATE OR REPLACE FUNCTION min(BIGINT, BIGINT) RETURNS BIGINT IMMUTABLE LANGUAGE sql
    AS 'SELECT CASE WHEN $1 IS NOT NULL AND $2 IS NOT NULL THEN least($1, $2) END';
CREATE OR REPLACE FUNCTION max(BIGINT, BIGINT) RETURNS BIGINT IMMUTABLE LANGUAGE sql
    AS 'SELECT CASE WHEN $1 IS NOT NULL AND $2 IS NOT NULL THEN greatest($1, $2) END';
CREATE OR REPLACE FUNCTION iif(BOOLEAN, ANYCOMPATIBLE, ANYCOMPATIBLE) RETURNS ANYCOMPATIBLE IMMUTABLE LANGUAGE sql
    AS 'SELECT CASE WHEN $1 THEN $2 ELSE $3 END';
CREATE OR REPLACE FUNCTION instr(TEXT, TEXT) RETURNS INTEGER IMMUTABLE LANGUAGE sql AS 'SELECT strpos($1, $2)';

CREATE SEQUENCE rental_ids;
-- Replaces `clock.latest_record_index`, on which all purchases would conflict.
CREATE SEQUENCE record_indices;

CREATE TABLE identity (seed BYTEA NOT NULL);

CREATE TABLE clock (
    uptime_s BIGINT NOT NULL DEFAULT 0,
    backup_at BIGINT,
    reconciled_at BIGINT,
    heartbeat_at BIGINT,
    loss_sequence BIGINT NOT NULL DEFAULT 1,
    restoration_id BIGINT NOT NULL DEFAULT 0,
    outage_at BIGINT,
    latest_record_index BIGINT NOT NULL DEFAULT 0
);

CREATE TABLE lost_intervals (id BIGINT PRIMARY KEY, start_at BIGINT NOT NULL, end_at BIGINT NOT NULL);
CREATE TABLE instances (id BIGINT PRIMARY KEY, served_at BIGINT NOT NULL, confirmed_at BIGINT NOT NULL);
CREATE TABLE leases (name TEXT PRIMARY KEY, holder BIGINT NOT NULL, renewed_at BIGINT NOT NULL);
CREATE TABLE nonces (nonce BYTEA PRIMARY KEY, created_at BIGINT NOT NULL, obsolete_since BIGINT);

CREATE TABLE revisions (
    id BIGINT PRIMARY KEY,
    title_id TEXT COLLATE "C" NOT NULL,
    delegated_title TEXT NOT NULL,
    is_deleted BOOLEAN NOT NULL DEFAULT FALSE,
    denial TEXT,
    denied_at BIGINT,
    available_at BIGINT NOT NULL DEFAULT 0,
    is_denial_final BOOLEAN NOT NULL DEFAULT FALSE,
    has_read_outage BOOLEAN NOT NULL DEFAULT FALSE,
    is_unconfirmed BOOLEAN NOT NULL DEFAULT FALSE,
    tag BIGINT NOT NULL
);
CREATE INDEX revisions_by_title ON revisions (title_id);

CREATE TABLE titles (
    id TEXT COLLATE "C" PRIMARY KEY,
    listing TEXT NOT NULL,
    is_listed BOOLEAN NOT NULL,
    denial TEXT,
    published_at BIGINT NOT NULL,
    revision_id BIGINT,
    changed_at BIGINT NOT NULL,
    closes_at BIGINT,
    trailer_of TEXT COLLATE "C"
);
CREATE INDEX trailers_by_film ON titles (trailer_of) WHERE trailer_of IS NOT NULL;
CREATE INDEX titles_by_date ON titles (published_at DESC, id) WHERE is_listed AND denial IS NULL;

CREATE TABLE search_words (
    title_id TEXT COLLATE "C" PRIMARY KEY,
    name TEXT NOT NULL,
    filmmaker TEXT NOT NULL,
    all_words TEXT NOT NULL,
    original TEXT NOT NULL
);

CREATE TABLE title_facets (
    facet TEXT COLLATE "C" NOT NULL,
    title_id TEXT COLLATE "C" NOT NULL,
    PRIMARY KEY (facet, title_id)
);
CREATE INDEX facets_by_title ON title_facets (title_id);

CREATE TABLE posters (title_id TEXT COLLATE "C" PRIMARY KEY, image BYTEA NOT NULL);
CREATE TABLE scaled_posters (
    title_id TEXT COLLATE "C" NOT NULL,
    size TEXT NOT NULL,
    image BYTEA NOT NULL,
    PRIMARY KEY (title_id, size)
);

CREATE TABLE former_free_subtitles (
    sequence BIGINT PRIMARY KEY,
    title_id TEXT COLLATE "C" NOT NULL,
    scope TEXT NOT NULL,
    UNIQUE (title_id, scope)
);

CREATE TABLE scope_losses (
    revision_id BIGINT NOT NULL,
    scope TEXT NOT NULL,
    denied_at BIGINT NOT NULL,
    PRIMARY KEY (revision_id, scope)
);

CREATE TABLE showings (
    id BIGINT PRIMARY KEY,
    title_id TEXT COLLATE "C" NOT NULL,
    starts_at BIGINT NOT NULL,
    duration_s BIGINT NOT NULL,
    time_zone TEXT NOT NULL,
    seat_count BIGINT,
    release_key BYTEA NOT NULL,
    move_count BIGINT NOT NULL DEFAULT 0,
    is_unconfirmed BOOLEAN NOT NULL DEFAULT FALSE,
    recovery_id BIGINT,
    is_canceled BOOLEAN NOT NULL DEFAULT FALSE
);
CREATE INDEX showings_by_title ON showings (title_id, starts_at);
CREATE INDEX showings_by_start ON showings (starts_at);

CREATE TABLE seats (
    showing_id BIGINT NOT NULL,
    number BIGINT NOT NULL,
    free_at BIGINT NOT NULL DEFAULT 0,
    order_id TEXT COLLATE "C",
    address BYTEA,
    rental_id BIGINT,
    PRIMARY KEY (showing_id, number)
);
CREATE INDEX seats_by_time ON seats (showing_id, free_at, number);
CREATE INDEX seats_by_order ON seats (order_id) WHERE order_id IS NOT NULL;
CREATE INDEX seats_by_address ON seats (address) WHERE address IS NOT NULL;
CREATE INDEX seats_by_rental ON seats (rental_id) WHERE rental_id IS NOT NULL;

CREATE TABLE rentals (
    id BIGINT PRIMARY KEY DEFAULT nextval('rental_ids'),
    viewer BYTEA NOT NULL,
    title_id TEXT COLLATE "C" NOT NULL,
    scope TEXT NOT NULL,
    source TEXT NOT NULL CHECK (source IN ('free', 'voucher', 'payment')),
    created_at BIGINT NOT NULL,
    expires_at BIGINT NOT NULL,
    is_revoked BOOLEAN NOT NULL DEFAULT FALSE,
    revision_id BIGINT,
    first_rental_id BIGINT,
    obsolete_since BIGINT,
    starts_at BIGINT NOT NULL DEFAULT 0,
    extension_s BIGINT NOT NULL DEFAULT 0,
    delay_s BIGINT NOT NULL DEFAULT 0,
    is_interrupted BOOLEAN NOT NULL DEFAULT FALSE,
    loss_sequence BIGINT NOT NULL DEFAULT 1,
    record_index BIGINT NOT NULL DEFAULT 0,
    record_tag BIGINT NOT NULL DEFAULT 0,
    restored_at BIGINT NOT NULL DEFAULT 0,
    restored_extension_s BIGINT NOT NULL DEFAULT 0,
    restored_delay_s BIGINT NOT NULL DEFAULT 0,
    public_id TEXT COLLATE "C",
    subtitle_sequence BIGINT NOT NULL DEFAULT 0,
    is_waiting BOOLEAN NOT NULL DEFAULT FALSE,
    start_sequence BIGINT NOT NULL DEFAULT 0,
    showing_id BIGINT,
    pass_id TEXT COLLATE "C",
    has_receipt BOOLEAN NOT NULL DEFAULT FALSE,
    has_device_limit BOOLEAN NOT NULL DEFAULT FALSE
);
CREATE INDEX rentals_by_viewer ON rentals (viewer, title_id);
CREATE INDEX rentals_by_expiry ON rentals (expires_at);
CREATE INDEX title_rentals_by_expiry ON rentals (title_id, expires_at);
CREATE INDEX rentals_by_loss_sequence ON rentals (loss_sequence);
CREATE UNIQUE INDEX rentals_by_public_id ON rentals (public_id);

CREATE TABLE vouchers (
    code_hash BYTEA PRIMARY KEY,
    title_id TEXT COLLATE "C" NOT NULL,
    scope TEXT NOT NULL,
    rental_id BIGINT,
    is_returned BOOLEAN NOT NULL DEFAULT FALSE
);
CREATE INDEX vouchers_by_rental ON vouchers (rental_id) WHERE rental_id IS NOT NULL;

CREATE TABLE orders (
    id TEXT COLLATE "C" PRIMARY KEY,
    viewer BYTEA NOT NULL,
    title_id TEXT COLLATE "C" NOT NULL,
    scope TEXT NOT NULL,
    amount BIGINT NOT NULL,
    currency TEXT COLLATE "C" NOT NULL,
    rental_period_s BIGINT NOT NULL,
    created_at BIGINT NOT NULL,
    rental_id BIGINT,
    revision_id BIGINT,
    is_canceled BIGINT NOT NULL DEFAULT 0,
    session_id TEXT,
    payment_intent TEXT,
    paid_at BIGINT,
    refunded_at BIGINT,
    obsolete_since BIGINT,
    intended_order_id TEXT COLLATE "C",
    refund_reason TEXT CHECK (refund_reason IN ('duplicate', 'unavailable', 'wrong amount', 'failed refund')),
    is_test BOOLEAN NOT NULL DEFAULT FALSE,
    has_unsettled_refunds BOOLEAN NOT NULL DEFAULT FALSE,
    subtitle_sequence BIGINT NOT NULL DEFAULT 0,
    refund_list_version BIGINT NOT NULL DEFAULT 0,
    showing_id BIGINT,
    pass_id TEXT COLLATE "C",
    parent_id TEXT COLLATE "C",
    chapter_credit BIGINT NOT NULL DEFAULT 0
);
CREATE INDEX shares_by_order ON orders (parent_id) WHERE parent_id IS NOT NULL;
CREATE INDEX orders_by_viewer ON orders (viewer, title_id);
CREATE INDEX orders_by_title ON orders (title_id);
CREATE INDEX orders_by_rental ON orders (rental_id) WHERE rental_id IS NOT NULL;
CREATE INDEX orders_by_payment_intent ON orders (payment_intent) WHERE payment_intent IS NOT NULL;
CREATE INDEX due_refunds ON orders (paid_at) WHERE refund_reason IS NOT NULL AND refunded_at IS NULL;
CREATE INDEX due_refunds_by_viewer ON orders (viewer) WHERE refund_reason IS NOT NULL AND refunded_at IS NULL;
CREATE INDEX unsettled_refunds ON orders (id) WHERE has_unsettled_refunds;
CREATE UNIQUE INDEX wrong_payments ON orders (intended_order_id, amount, currency)
    WHERE intended_order_id IS NOT NULL;

CREATE TABLE credits (
    film_order_id TEXT COLLATE "C" NOT NULL REFERENCES orders ON DELETE CASCADE,
    chapter_order_id TEXT COLLATE "C" NOT NULL,
    PRIMARY KEY (film_order_id, chapter_order_id)
);
CREATE INDEX credits_by_chapter ON credits (chapter_order_id);

CREATE TABLE refunds (
    order_id TEXT COLLATE "C" NOT NULL REFERENCES orders ON DELETE CASCADE,
    amount BIGINT NOT NULL,
    created_at BIGINT NOT NULL
);
CREATE INDEX refunds_by_order ON refunds (order_id);

CREATE TABLE failed_refunds (
    order_id TEXT COLLATE "C" NOT NULL REFERENCES orders ON DELETE CASCADE,
    amount BIGINT NOT NULL,
    created_at BIGINT NOT NULL,
    failed_at BIGINT NOT NULL
);
CREATE INDEX failed_refunds_by_order ON failed_refunds (order_id);

CREATE TABLE delayed_refunds (refund_id TEXT PRIMARY KEY, succeeded_at BIGINT);

CREATE TABLE refund_events (
    order_id TEXT COLLATE "C" NOT NULL REFERENCES orders ON DELETE CASCADE,
    amount BIGINT,
    currency TEXT COLLATE "C",
    created_at BIGINT NOT NULL
);
CREATE UNIQUE INDEX distinct_refund_events
    ON refund_events (order_id, coalesce(amount, -1), coalesce(currency, ''));

CREATE TABLE passes (
    id TEXT COLLATE "C" PRIMARY KEY,
    collection TEXT NOT NULL,
    price BIGINT NOT NULL,
    currency TEXT COLLATE "C" NOT NULL,
    starts_at BIGINT NOT NULL,
    ends_at BIGINT NOT NULL,
    voucher_count BIGINT NOT NULL
);
CREATE INDEX passes_by_end ON passes (ends_at);

CREATE TABLE pass_films (
    pass_id TEXT COLLATE "C" NOT NULL,
    position BIGINT NOT NULL,
    title_id TEXT COLLATE "C" NOT NULL,
    share BIGINT NOT NULL,
    has_consent BOOLEAN NOT NULL,
    PRIMARY KEY (pass_id, position)
);
CREATE INDEX pass_films_by_title ON pass_films (title_id);

CREATE TABLE pass_vouchers (code_hash BYTEA PRIMARY KEY, pass_id TEXT COLLATE "C" NOT NULL, is_used BOOLEAN NOT NULL);
CREATE INDEX vouchers_by_pass ON pass_vouchers (pass_id);

CREATE TABLE refund_parts (
    order_id TEXT COLLATE "C" NOT NULL REFERENCES orders ON DELETE CASCADE,
    refund_key TEXT COLLATE "C" NOT NULL,
    amount BIGINT NOT NULL,
    created_at BIGINT NOT NULL,
    PRIMARY KEY (order_id, refund_key)
);

CREATE TABLE co_producer_changes (
    title_id TEXT COLLATE "C" NOT NULL,
    starts_at BIGINT NOT NULL,
    member TEXT COLLATE "C" NOT NULL,
    name TEXT NOT NULL,
    share BIGINT,
    PRIMARY KEY (title_id, starts_at)
);
CREATE INDEX co_producer_changes_by_member ON co_producer_changes (member);

CREATE TABLE screeners (
    title_id TEXT COLLATE "C" NOT NULL,
    ticket_id TEXT COLLATE "C" NOT NULL,
    member TEXT COLLATE "C" NOT NULL,
    label TEXT NOT NULL,
    content TEXT NOT NULL,
    created_at BIGINT NOT NULL,
    link TEXT NOT NULL,
    PRIMARY KEY (title_id, ticket_id)
);

CREATE TABLE receipt_addresses (
    viewer BYTEA PRIMARY KEY,
    address TEXT NOT NULL,
    language TEXT NOT NULL,
    given_at BIGINT NOT NULL,
    retry_at BIGINT NOT NULL
);

CREATE TABLE sent_mails (link_viewer BYTEA PRIMARY KEY, address_hash BYTEA NOT NULL, sent_at BIGINT NOT NULL);
CREATE INDEX mails_by_address ON sent_mails (address_hash);

CREATE TABLE positions (
    viewer BYTEA NOT NULL,
    title_id TEXT COLLATE "C" NOT NULL,
    position_s BIGINT NOT NULL,
    duration_s BIGINT NOT NULL,
    saved_at BIGINT NOT NULL,
    PRIMARY KEY (viewer, title_id)
);

CREATE TABLE screened_titles (id TEXT COLLATE "C" PRIMARY KEY, owner TEXT NOT NULL);

CREATE TABLE audience_counts (
    title_id TEXT COLLATE "C" NOT NULL,
    ticket_id TEXT COLLATE "C" NOT NULL,
    counter BIGINT NOT NULL,
    total BIGINT NOT NULL,
    PRIMARY KEY (title_id, ticket_id, counter)
);

CREATE TABLE device_leases (
    device BYTEA NOT NULL,
    title_id TEXT COLLATE "C" NOT NULL,
    renewed_at BIGINT NOT NULL,
    PRIMARY KEY (device, title_id)
);

CREATE TABLE revocations (
    title_id TEXT COLLATE "C" NOT NULL,
    public_id TEXT COLLATE "C" NOT NULL,
    is_confirmed BOOLEAN NOT NULL,
    PRIMARY KEY (title_id, public_id)
);
CREATE INDEX unconfirmed_revocations ON revocations (title_id) WHERE NOT is_confirmed;

CREATE TABLE viewer_aliases (viewer BYTEA PRIMARY KEY, target BYTEA NOT NULL);
CREATE INDEX aliases_by_target ON viewer_aliases (target);

CREATE TABLE televisions (
    code TEXT PRIMARY KEY,
    viewer BYTEA NOT NULL UNIQUE,
    expires_at BIGINT NOT NULL,
    connected_at BIGINT
);
CREATE INDEX pending_televisions ON televisions (expires_at) WHERE connected_at IS NULL;

-- See `catalog_cache.rs`. The time keeps the tag unique when a restore repeats transaction IDs.
CREATE FUNCTION replace_catalog_tag() RETURNS TRIGGER LANGUAGE plpgsql AS $$
DECLARE tag TEXT := concat(pg_current_xact_id(), '@', extract(epoch FROM now()));
BEGIN
    UPDATE schema_version SET catalog_tag = tag WHERE catalog_tag != tag;
    RETURN NULL;
END $$;
CREATE TRIGGER catalog_change AFTER INSERT OR DELETE OR UPDATE ON titles
    FOR EACH ROW EXECUTE FUNCTION replace_catalog_tag();
CREATE TRIGGER catalog_change AFTER INSERT OR DELETE OR UPDATE OF tag, denial, is_deleted ON revisions
    FOR EACH ROW EXECUTE FUNCTION replace_catalog_tag();
CREATE TRIGGER catalog_change AFTER INSERT OR DELETE OR UPDATE ON showings
    FOR EACH ROW EXECUTE FUNCTION replace_catalog_tag();
CREATE TRIGGER catalog_change AFTER INSERT OR DELETE OR UPDATE ON scope_losses
    FOR EACH ROW EXECUTE FUNCTION replace_catalog_tag();
CREATE TRIGGER catalog_change AFTER INSERT OR DELETE OR UPDATE ON former_free_subtitles
    FOR EACH ROW EXECUTE FUNCTION replace_catalog_tag();
CREATE TRIGGER catalog_change AFTER INSERT OR DELETE OR UPDATE ON posters
    FOR EACH ROW EXECUTE FUNCTION replace_catalog_tag();
