-- Each revision that has been on sale. A rental stays on one that has what was rented.
CREATE TABLE revisions (
    id INTEGER PRIMARY KEY,
    title_id TEXT NOT NULL,
    delegated_title TEXT NOT NULL,
    -- The title was deleted after this revision, so the routers will never deliver it again.
    is_deleted INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX revisions_by_title ON revisions (title_id);
INSERT INTO revisions (title_id, delegated_title) SELECT id, delegated_title FROM titles;

ALTER TABLE titles ADD revision_id INTEGER REFERENCES revisions;
ALTER TABLE rentals ADD revision_id INTEGER REFERENCES revisions;
ALTER TABLE orders ADD revision_id INTEGER REFERENCES revisions;
UPDATE titles SET revision_id = (SELECT id FROM revisions WHERE title_id = titles.id);
UPDATE rentals SET revision_id = (SELECT revision_id FROM titles WHERE id = rentals.title_id);
UPDATE orders SET revision_id = (SELECT revision_id FROM titles WHERE id = orders.title_id);
ALTER TABLE titles DROP delegated_title;
ALTER TABLE titles DROP checked_at;

-- A viewer's rentals of one title share a ticket ID. `tickets` has the other IDs that covered them.
ALTER TABLE rentals ADD ticket_id TEXT;
WITH ids AS MATERIALIZED (
    SELECT viewer, title_id, lower(hex(randomblob(8))) AS ticket_id
    FROM rentals GROUP BY viewer, title_id
)
UPDATE rentals SET ticket_id = ids.ticket_id
    FROM ids WHERE (ids.viewer, ids.title_id) = (rentals.viewer, rentals.title_id);

-- The first rental of the sequence that this one extends, or NULL if it extends none.
ALTER TABLE rentals ADD first_rental_id INTEGER;
UPDATE rentals SET first_rental_id = (
    SELECT min(id) FROM rentals AS other WHERE other.id < rentals.id
    AND (other.viewer, other.title_id, other.scope) = (rentals.viewer, rentals.title_id, rentals.scope)
);

-- When the routers began to refuse the title.
ALTER TABLE titles ADD denied_at INTEGER;

-- Amounts change from hundredths to thousandths.
UPDATE orders SET amount = amount * 10;
UPDATE titles SET listing = json_set(listing, '$.offers', json((
    SELECT json_group_array(json_set(value, '$.price', (value ->> 'price') * 10) ORDER BY key)
    FROM json_each(listing, '$.offers')
)));

-- The viewer has said that they did not pay. A payment still settles the order.
ALTER TABLE orders ADD is_canceled INTEGER NOT NULL DEFAULT 0;
-- Stripe's IDs of the Checkout Session and of the payment.
ALTER TABLE orders ADD session_id TEXT;
ALTER TABLE orders ADD payment_intent TEXT;
ALTER TABLE orders ADD paid_at INTEGER;
-- When the whole amount had been returned.
ALTER TABLE orders ADD refunded_at INTEGER;
-- Why the payment must be returned.
ALTER TABLE orders ADD refund_reason TEXT CHECK (refund_reason IN ('duplicate', 'unavailable'));
UPDATE orders SET paid_at = (SELECT created_at FROM rentals WHERE id = rental_id);
UPDATE orders SET refunded_at = coalesce(paid_at, created_at) WHERE is_refunded;
ALTER TABLE orders DROP is_refunded;
CREATE INDEX orders_by_viewer ON orders (viewer, title_id);
CREATE INDEX orders_by_title ON orders (title_id);
CREATE INDEX due_refunds ON orders (paid_at) WHERE refund_reason IS NOT NULL AND refunded_at IS NULL;

-- Each whole or partial refund.
CREATE TABLE refunds (
    order_id TEXT NOT NULL REFERENCES orders ON DELETE CASCADE,
    amount INTEGER NOT NULL,
    created_at INTEGER NOT NULL
) STRICT;
CREATE INDEX refunds_by_order ON refunds (order_id);
INSERT INTO refunds SELECT id, amount, refunded_at FROM orders WHERE refunded_at IS NOT NULL;

-- Seconds for which the storefront has run. Retention counts these, so a clock step deletes nothing.
CREATE TABLE clock (uptime_s INTEGER NOT NULL) STRICT;
INSERT INTO clock VALUES (0);
-- The uptime since which a row has not been needed.
ALTER TABLE nonces ADD obsolete_since INTEGER;
ALTER TABLE orders ADD obsolete_since INTEGER;
ALTER TABLE rentals ADD obsolete_since INTEGER;

-- Browsers that have joined another viewer. A target is never an alias itself.
CREATE TABLE viewer_aliases (viewer BLOB PRIMARY KEY, target BLOB NOT NULL) STRICT;
CREATE INDEX aliases_by_target ON viewer_aliases (target);

-- The row ID is that of the title's revision on sale.
CREATE VIRTUAL TABLE search_index USING fts5(name, filmmaker, description);
