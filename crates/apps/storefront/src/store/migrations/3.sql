-- A column's constraint cannot be altered, so the column is replaced.
DROP INDEX due_refunds;
ALTER TABLE orders RENAME refund_reason TO previous_reason;
ALTER TABLE orders ADD refund_reason TEXT
    CHECK (refund_reason IN ('duplicate', 'unavailable', 'wrong amount'));
UPDATE orders SET refund_reason = previous_reason;
ALTER TABLE orders DROP previous_reason;
CREATE INDEX due_refunds ON orders (paid_at) WHERE refund_reason IS NOT NULL AND refunded_at IS NULL;

-- A payment of the wrong amount has a row of its own, which names the order that it was made for.
ALTER TABLE orders ADD intended_order_id TEXT;
CREATE UNIQUE INDEX wrong_payments ON orders (intended_order_id, amount, currency)
    WHERE intended_order_id IS NOT NULL;

-- The title became unavailable during the voucher's rental, so the code works again after that rental.
ALTER TABLE vouchers ADD is_returned INTEGER NOT NULL DEFAULT 0;
UPDATE vouchers SET is_returned = 1 WHERE rental_id IN (
    SELECT rentals.id FROM rentals JOIN titles ON titles.id = rentals.title_id
    WHERE NOT is_revoked AND denial IS NOT NULL AND expires_at > coalesce(denied_at, unixepoch())
);

-- Computed from `posters` when first needed.
CREATE TABLE scaled_posters (
    title_id TEXT NOT NULL REFERENCES titles,
    size TEXT NOT NULL,
    image BLOB NOT NULL,
    PRIMARY KEY (title_id, size)
) STRICT;

CREATE INDEX titles_by_date ON titles (published_at DESC, id) WHERE is_listed AND denial IS NULL;
