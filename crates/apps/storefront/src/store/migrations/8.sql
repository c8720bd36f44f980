-- Of a film's trailers, the one with the highest number is shown.
ALTER TABLE titles ADD COLUMN trailer_sequence INTEGER NOT NULL DEFAULT 0;
UPDATE titles SET trailer_sequence = changed_at WHERE trailer_of IS NOT NULL;

-- The token that has made the purchase, which keeps it if it is separated from `viewer`. NULL is `viewer`.
ALTER TABLE rentals ADD COLUMN buyer BLOB;
ALTER TABLE orders ADD COLUMN buyer BLOB;

-- `guest` has opened a link of `host`, which was mailed to `address_hash` unless that is NULL.
CREATE TABLE viewer_joins (
    guest BLOB NOT NULL,
    host BLOB NOT NULL,
    address_hash BLOB,
    joined_at INTEGER NOT NULL,
    -- It may be a receipt's link of an earlier release, or a browser that has opened one. `joined_at` follows its rentals.
    is_migrated INTEGER NOT NULL,
    -- It has joined before the migration, so it may have paid for that release's rentals.
    may_have_paid INTEGER NOT NULL,
    PRIMARY KEY (guest, host)
);
INSERT INTO viewer_joins SELECT viewer, target, NULL,
    coalesce((SELECT max(created_at) FROM rentals WHERE rentals.viewer = target), 0),
    NOT EXISTS (SELECT 1 FROM televisions WHERE televisions.viewer = viewer_aliases.viewer)
    AND (EXISTS (SELECT 1 FROM rentals WHERE rentals.viewer = target AND has_receipt)
        OR EXISTS (SELECT 1 FROM receipt_addresses WHERE receipt_addresses.viewer = target)),
    TRUE
    FROM viewer_aliases;

-- `token` of `viewer` can play another viewer's rental, for which it may have paid. `keeper` replaces its buyer.
CREATE TABLE rental_shares (
    token BLOB NOT NULL,
    rental_id INTEGER NOT NULL,
    viewer BLOB NOT NULL,
    -- The token may be a receipt's link of an earlier release.
    is_migrated INTEGER NOT NULL,
    has_receipt INTEGER NOT NULL DEFAULT FALSE,
    PRIMARY KEY (token, rental_id)
);
CREATE INDEX shares_by_viewer ON rental_shares (viewer);
ALTER TABLE rentals ADD COLUMN keeper BLOB;

-- The order was unpaid when `token` left its viewer, and gets a share of its rental.
CREATE TABLE order_shares (
    order_id TEXT NOT NULL REFERENCES orders ON DELETE CASCADE,
    token BLOB NOT NULL,
    is_migrated INTEGER NOT NULL,
    PRIMARY KEY (order_id, token)
);

-- The token that has given the address.
ALTER TABLE receipt_addresses ADD COLUMN sender BLOB;
UPDATE receipt_addresses SET sender = viewer;

-- The latest address of each token that can have links. See `receipt_links.rs`.
CREATE TABLE receipt_senders (
    sender BLOB PRIMARY KEY,
    address_hash BLOB NOT NULL,
    version INTEGER NOT NULL,
    correction_count INTEGER NOT NULL DEFAULT 0,
    -- The last `version` of the previous address.
    former_version INTEGER NOT NULL DEFAULT 0,
    -- The address of the latest link, until its end has a marker.
    linked_hash BLOB
);

-- Since when the viewers' cookie has the prefix `__Host-`.
ALTER TABLE clock ADD COLUMN cookie_renamed_at INTEGER;

-- Earlier releases sold subtitles for any revision with the times of the viewer's film, and gave it a link.
ALTER TABLE rentals ADD COLUMN opens_revision INTEGER NOT NULL DEFAULT FALSE;
UPDATE rentals SET opens_revision = TRUE WHERE scope LIKE 'subtitle:%' AND source != 'free';
ALTER TABLE orders ADD COLUMN opens_revision INTEGER NOT NULL DEFAULT FALSE;
UPDATE orders SET opens_revision = TRUE WHERE scope LIKE 'subtitle:%';

-- Gives the code with the storefront's key. Earlier codes have none.
ALTER TABLE pass_vouchers ADD COLUMN salt BLOB;

-- The disconnected TVs whose links to it have been revoked.
ALTER TABLE rentals ADD COLUMN disconnection_count INTEGER NOT NULL DEFAULT 0;
