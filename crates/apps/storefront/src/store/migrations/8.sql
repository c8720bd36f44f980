-- Of a film's trailers, the one with the highest number is shown.
ALTER TABLE titles ADD COLUMN trailer_sequence INTEGER NOT NULL DEFAULT 0;
UPDATE titles SET trailer_sequence = changed_at WHERE trailer_of IS NOT NULL;

-- The token that has made the purchase, which keeps it if it is separated from `viewer`. NULL is `viewer`.
ALTER TABLE rentals ADD COLUMN buyer BLOB;
ALTER TABLE orders ADD COLUMN buyer BLOB;

-- `guest` has opened a link of `host`, which was mailed to `address_hash` unless that is NULL.
CREATE TABLE viewer_joins (guest BLOB NOT NULL, host BLOB NOT NULL, address_hash BLOB, PRIMARY KEY (guest, host));
INSERT INTO viewer_joins SELECT viewer, target, NULL FROM viewer_aliases;

-- The token that has given the address.
ALTER TABLE receipt_addresses ADD COLUMN sender BLOB;
UPDATE receipt_addresses SET sender = viewer;

CREATE TABLE receipt_links (
    sender BLOB NOT NULL,
    address_hash BLOB NOT NULL,
    is_revoked INTEGER NOT NULL,
    PRIMARY KEY (sender, address_hash)
);

-- Since when the viewers' cookie has the prefix `__Host-`.
ALTER TABLE clock ADD COLUMN cookie_renamed_at INTEGER;
