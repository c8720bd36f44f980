-- Times are Unix seconds. Viewers and vouchers are stored as hashes of their secrets.

CREATE TABLE identity (seed BLOB NOT NULL) STRICT;

CREATE TABLE titles (
    id TEXT PRIMARY KEY,
    delegated_title TEXT NOT NULL,
    listing TEXT NOT NULL,
    -- Lower-case name and description.
    search_text TEXT NOT NULL,
    is_listed INTEGER NOT NULL,
    -- Why the routers refuse the title, as of the last check.
    denial TEXT,
    checked_at INTEGER NOT NULL,
    published_at INTEGER NOT NULL
) STRICT;

CREATE TABLE posters (title_id TEXT PRIMARY KEY REFERENCES titles, image BLOB NOT NULL) STRICT;

CREATE TABLE rentals (
    -- AUTOINCREMENT keeps an ID, and with it a revoked ticket's ID, from being used again.
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    viewer BLOB NOT NULL,
    title_id TEXT NOT NULL REFERENCES titles,
    scope TEXT NOT NULL,
    source TEXT NOT NULL CHECK (source IN ('free', 'voucher', 'payment')),
    created_at INTEGER NOT NULL,
    expires_at INTEGER NOT NULL,
    is_revoked INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX rentals_by_viewer ON rentals (viewer, title_id);
CREATE INDEX rentals_by_title ON rentals (title_id);

-- The tickets that cover each rental, so that revoking a rental can revoke them.
CREATE TABLE tickets (
    rental_id INTEGER NOT NULL REFERENCES rentals ON DELETE CASCADE,
    ticket_id TEXT NOT NULL,
    PRIMARY KEY (rental_id, ticket_id)
) STRICT, WITHOUT ROWID;

-- Revocations that the routers have not confirmed.
CREATE TABLE pending_revocations (ticket_id TEXT PRIMARY KEY, title_id TEXT NOT NULL) STRICT;

CREATE TABLE vouchers (
    code_hash BLOB PRIMARY KEY,
    title_id TEXT NOT NULL REFERENCES titles,
    scope TEXT NOT NULL,
    rental_id INTEGER REFERENCES rentals
) STRICT;

CREATE TABLE orders (
    id TEXT PRIMARY KEY,
    viewer BLOB NOT NULL,
    title_id TEXT NOT NULL REFERENCES titles,
    scope TEXT NOT NULL,
    amount INTEGER NOT NULL,
    currency TEXT NOT NULL,
    rental_period_s INTEGER NOT NULL,
    created_at INTEGER NOT NULL,
    rental_id INTEGER REFERENCES rentals,
    is_refunded INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX vouchers_by_rental ON vouchers (rental_id);
CREATE INDEX orders_by_rental ON orders (rental_id);

-- Recent owner requests, so that none can be replayed.
CREATE TABLE nonces (nonce BLOB PRIMARY KEY, created_at INTEGER NOT NULL) STRICT;
