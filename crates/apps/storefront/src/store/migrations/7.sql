-- Unlike an ID, it names the same revision in every copy of the database, so a cache can use it.
ALTER TABLE revisions ADD tag INTEGER NOT NULL DEFAULT 0;
UPDATE revisions SET tag = random();
-- The routers' leader has not answered about it since a restore. See `settlement.rs`.
ALTER TABLE revisions ADD is_unconfirmed INTEGER NOT NULL DEFAULT 0;

-- A title's texts for searches. `Store::index_title` fills it for existing titles.
DROP TABLE search_index;
ALTER TABLE titles DROP search_text;
CREATE TABLE search_words (
    title_id TEXT PRIMARY KEY,
    -- ASCII words, with a space before and after each.
    name TEXT NOT NULL,
    filmmaker TEXT NOT NULL,
    all_words TEXT NOT NULL,
    -- Lower-case name and description.
    original TEXT NOT NULL
) STRICT;

-- When the listing last changed. `published_at` is when the title was last put on sale.
ALTER TABLE titles ADD changed_at INTEGER NOT NULL DEFAULT 0;
UPDATE titles SET changed_at = published_at;
-- When the last window of the film and its chapters closes, or NULL if one never does.
ALTER TABLE titles ADD closes_at INTEGER;

-- The film whose page shows this title as its trailer. A trailer is not in the catalog.
ALTER TABLE titles ADD trailer_of TEXT;
CREATE INDEX trailers_by_film ON titles (trailer_of) WHERE trailer_of IS NOT NULL;

-- The filters that select each title, such as `genre:drama`.
CREATE TABLE title_facets (
    facet TEXT NOT NULL,
    title_id TEXT NOT NULL,
    PRIMARY KEY (facet, title_id)
) STRICT, WITHOUT ROWID;
CREATE INDEX facets_by_title ON title_facets (title_id);

-- Counts the stored lists of the payment's refunds, so that no instance stores an older list last.
ALTER TABLE orders ADD refund_list_version INTEGER NOT NULL DEFAULT 0;

-- When each process last served rentals, and last had an answer from the routers' leader.
CREATE TABLE instances (
    id INTEGER PRIMARY KEY,
    served_at INTEGER NOT NULL,
    confirmed_at INTEGER NOT NULL
) STRICT;

-- Background jobs that one instance runs at a time.
CREATE TABLE leases (name TEXT PRIMARY KEY, holder INTEGER NOT NULL, renewed_at INTEGER NOT NULL) STRICT;

-- No link has been issued, so `starts_at` is the latest start. The wait is a part of `delay_s`.
ALTER TABLE rentals ADD is_waiting INTEGER NOT NULL DEFAULT 0;
-- The `loss_sequence` at which its first link started it, or 0.
ALTER TABLE rentals ADD start_sequence INTEGER NOT NULL DEFAULT 0;

-- Scheduled premieres. Only the latest of a title can be ahead or running.
CREATE TABLE showings (
    -- Random, so that an order that Stripe restores names no other showing.
    id INTEGER PRIMARY KEY,
    title_id TEXT NOT NULL,
    starts_at INTEGER NOT NULL,
    duration_s INTEGER NOT NULL,
    time_zone TEXT NOT NULL,
    -- NULL for no limit.
    seat_count INTEGER,
    release_key BLOB NOT NULL,
    -- Counts its moves, for calendars.
    move_count INTEGER NOT NULL DEFAULT 0,
    -- A restore may have lost its move or cancellation, and the routers have not answered since.
    is_unconfirmed INTEGER NOT NULL DEFAULT 0,
    -- The `restoration_id` of a restore whose lost tickets have not returned from Stripe, or NULL.
    recovery_id INTEGER,
    is_canceled INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX showings_by_title ON showings (title_id, starts_at);
CREATE INDEX showings_by_start ON showings (starts_at);
ALTER TABLE rentals ADD showing_id INTEGER;
ALTER TABLE orders ADD showing_id INTEGER;

-- One row for each seat of a showing with a limit.
CREATE TABLE seats (
    showing_id INTEGER NOT NULL,
    number INTEGER NOT NULL,
    -- 0 if it is free, the end of a checkout's hold, or 2^62 if it is sold.
    free_at INTEGER NOT NULL DEFAULT 0,
    order_id TEXT,
    -- A keyed hash of the address from which the order holds it.
    address BLOB,
    rental_id INTEGER,
    PRIMARY KEY (showing_id, number)
) STRICT, WITHOUT ROWID;
CREATE INDEX seats_by_time ON seats (showing_id, free_at, number);
CREATE INDEX seats_by_order ON seats (order_id) WHERE order_id IS NOT NULL;
CREATE INDEX seats_by_address ON seats (address) WHERE address IS NOT NULL;
CREATE INDEX seats_by_rental ON seats (rental_id) WHERE rental_id IS NOT NULL;

CREATE INDEX due_refunds_by_viewer ON orders (viewer) WHERE refund_reason IS NOT NULL AND refunded_at IS NULL;

-- A connected TV's `viewer` is also in `viewer_aliases`.
CREATE TABLE televisions (
    code TEXT PRIMARY KEY,
    viewer BLOB NOT NULL UNIQUE,
    expires_at INTEGER NOT NULL,
    connected_at INTEGER
) STRICT;
CREATE INDEX pending_televisions ON televisions (expires_at) WHERE connected_at IS NULL;

-- The terms of a pass never change.
CREATE TABLE passes (
    id TEXT PRIMARY KEY,
    collection TEXT NOT NULL,
    price INTEGER NOT NULL,
    currency TEXT NOT NULL,
    starts_at INTEGER NOT NULL,
    ends_at INTEGER NOT NULL,
    voucher_count INTEGER NOT NULL
) STRICT;
CREATE INDEX passes_by_end ON passes (ends_at);

-- The film at position 0 is the one with which the pass was proposed.
CREATE TABLE pass_films (
    pass_id TEXT NOT NULL,
    position INTEGER NOT NULL,
    title_id TEXT NOT NULL,
    share INTEGER NOT NULL,
    has_consent INTEGER NOT NULL,
    PRIMARY KEY (pass_id, position)
) STRICT;
CREATE INDEX pass_films_by_title ON pass_films (title_id);

CREATE TABLE pass_vouchers (code_hash BLOB PRIMARY KEY, pass_id TEXT NOT NULL, is_used INTEGER NOT NULL) STRICT;
CREATE INDEX vouchers_by_pass ON pass_vouchers (pass_id);

-- See `shares.rs`.
ALTER TABLE rentals ADD pass_id TEXT;
ALTER TABLE orders ADD pass_id TEXT;
ALTER TABLE orders ADD parent_id TEXT;
CREATE INDEX shares_by_order ON orders (parent_id) WHERE parent_id IS NOT NULL;
CREATE TABLE refund_parts (
    order_id TEXT NOT NULL REFERENCES orders ON DELETE CASCADE,
    refund_key TEXT NOT NULL,
    amount INTEGER NOT NULL,
    created_at INTEGER NOT NULL,
    PRIMARY KEY (order_id, refund_key)
) STRICT;

-- The credit that lowered `amount` when the checkout began. See `credit.rs`.
ALTER TABLE orders ADD chapter_credit INTEGER NOT NULL DEFAULT 0;
-- The payments that make up that credit. After a restore, the film's order can return before them.
CREATE TABLE credits (
    film_order_id TEXT NOT NULL REFERENCES orders ON DELETE CASCADE,
    chapter_order_id TEXT NOT NULL,
    PRIMARY KEY (film_order_id, chapter_order_id)
) STRICT;
CREATE INDEX credits_by_chapter ON credits (chapter_order_id);

ALTER TABLE rentals ADD has_receipt INTEGER NOT NULL DEFAULT 0;
CREATE TABLE receipt_addresses (
    viewer BLOB PRIMARY KEY,
    address TEXT NOT NULL,
    language TEXT NOT NULL,
    given_at INTEGER NOT NULL,
    -- Until then, a receipt is being sent or has failed.
    retry_at INTEGER NOT NULL
) STRICT;

-- The attempts of the last day, each with the hash of its link's token.
CREATE TABLE sent_mails (link_viewer BLOB PRIMARY KEY, address_hash BLOB NOT NULL, sent_at INTEGER NOT NULL) STRICT;
CREATE INDEX mails_by_address ON sent_mails (address_hash);

CREATE TABLE positions (
    viewer BLOB NOT NULL,
    title_id TEXT NOT NULL,
    position_s INTEGER NOT NULL,
    duration_s INTEGER NOT NULL,
    saved_at INTEGER NOT NULL,
    PRIMARY KEY (viewer, title_id)
) STRICT;

-- The owners of titles that have a screener's report and were not published then.
CREATE TABLE screened_titles (id TEXT PRIMARY KEY, owner TEXT NOT NULL) STRICT;

-- See `audience.rs`.
CREATE TABLE audience_counts (
    title_id TEXT NOT NULL,
    ticket_id TEXT NOT NULL,
    counter INTEGER NOT NULL,
    total INTEGER NOT NULL,
    PRIMARY KEY (title_id, ticket_id, counter)
) STRICT, WITHOUT ROWID;

-- The rentals of earlier releases were sold without a limit.
ALTER TABLE rentals ADD has_device_limit INTEGER NOT NULL DEFAULT 0;

-- `device` is the hash of a token, before its alias is resolved.
CREATE TABLE device_leases (
    device BLOB NOT NULL,
    title_id TEXT NOT NULL,
    renewed_at INTEGER NOT NULL,
    PRIMARY KEY (device, title_id)
) STRICT;

-- See `co_producers.rs`. `share` is in hundredths of a percent, or NULL for a removal.
CREATE TABLE co_producer_changes (
    title_id TEXT NOT NULL,
    starts_at INTEGER NOT NULL,
    member TEXT NOT NULL,
    name TEXT NOT NULL,
    share INTEGER,
    PRIMARY KEY (title_id, starts_at)
) STRICT, WITHOUT ROWID;
CREATE INDEX co_producer_changes_by_member ON co_producer_changes (member);

-- See `screeners.rs`. `content` is the label of its scope.
CREATE TABLE screeners (
    title_id TEXT NOT NULL,
    ticket_id TEXT NOT NULL,
    member TEXT NOT NULL,
    label TEXT NOT NULL,
    content TEXT NOT NULL,
    created_at INTEGER NOT NULL,
    link TEXT NOT NULL,
    PRIMARY KEY (title_id, ticket_id)
) STRICT;
