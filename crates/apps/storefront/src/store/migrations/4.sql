-- The backup's time, in a copy that no storefront has opened yet.
ALTER TABLE clock ADD backup_at INTEGER;
-- When Stripe's lists were last compared with the orders.
ALTER TABLE clock ADD reconciled_at INTEGER;
-- When the storefront last ran while the routers answered.
ALTER TABLE clock ADD heartbeat_at INTEGER;
-- Counts the changes that the heartbeat file copies.
ALTER TABLE clock ADD loss_sequence INTEGER NOT NULL DEFAULT 1;
-- A random number that each restore replaces.
ALTER TABLE clock ADD restoration_id INTEGER NOT NULL DEFAULT 0;
-- The start of the outage that has not been compensated yet.
ALTER TABLE clock ADD outage_at INTEGER;
-- The intervals whose changes a restored backup lacks.
CREATE TABLE lost_intervals (
    id INTEGER PRIMARY KEY,
    start_at INTEGER NOT NULL,
    end_at INTEGER NOT NULL,
    -- The `TicketInterval` of the lost ticket IDs.
    start_us INTEGER NOT NULL,
    end_us INTEGER NOT NULL
) STRICT;
-- Revocations of all of a title's ticket IDs from a lost interval.
CREATE TABLE interval_revocations (
    title_id TEXT NOT NULL,
    interval_id INTEGER NOT NULL REFERENCES lost_intervals,
    is_confirmed INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (title_id, interval_id)
) STRICT;
-- The random ticket IDs that an earlier release used in a lost interval.
CREATE TABLE lost_tickets (
    title_id TEXT NOT NULL,
    ticket_id TEXT NOT NULL,
    PRIMARY KEY (title_id, ticket_id)
) STRICT, WITHOUT ROWID;

-- When the rental's own period begins, which for an extension is after its creation.
ALTER TABLE rentals ADD starts_at INTEGER NOT NULL DEFAULT 0;
UPDATE rentals SET starts_at = max(created_at, coalesce((
    SELECT max(expires_at) FROM rentals AS other
    WHERE (other.viewer, other.title_id) = (rentals.viewer, rentals.title_id)
    AND coalesce(other.first_rental_id, other.id) = rentals.first_rental_id
    AND other.id < rentals.id AND other.expires_at < rentals.expires_at AND NOT other.is_revoked
), 0));
CREATE INDEX rentals_by_expiry ON rentals (expires_at);
CREATE INDEX title_rentals_by_expiry ON rentals (title_id, expires_at);

-- The rental whose end queued the revocation.
ALTER TABLE pending_revocations ADD rental_id INTEGER;
-- Former rows of `pending_revocations`, which are sent again if a restore of the routers has lost them.
CREATE TABLE confirmed_revocations (ticket_id TEXT PRIMARY KEY, title_id TEXT NOT NULL, rental_id INTEGER) STRICT;

-- Purchases that overlapped the use of a private link were stored under an alias.
UPDATE rentals SET viewer = target FROM viewer_aliases WHERE viewer_aliases.viewer = rentals.viewer;
UPDATE orders SET viewer = target FROM viewer_aliases WHERE viewer_aliases.viewer = orders.viewer;

-- A column's constraint cannot be altered, so the column is replaced.
DROP INDEX due_refunds;
ALTER TABLE orders RENAME refund_reason TO previous_reason;
ALTER TABLE orders ADD refund_reason TEXT
    CHECK (refund_reason IN ('duplicate', 'unavailable', 'wrong amount', 'failed refund'));
UPDATE orders SET refund_reason = previous_reason;
ALTER TABLE orders DROP previous_reason;
CREATE INDEX due_refunds ON orders (paid_at) WHERE refund_reason IS NOT NULL AND refunded_at IS NULL;

-- Version 1 did not record when a denial began. `published_at` is the only earlier bound, and would
-- refund rentals that played, so the denial counts from now.
UPDATE titles SET denied_at = unixepoch() WHERE denial IS NOT NULL AND denied_at IS NULL;
UPDATE orders SET refund_reason = 'unavailable' WHERE refund_reason IS NULL AND rental_id IN (
    SELECT rentals.id FROM rentals JOIN titles ON titles.id = rentals.title_id
    WHERE NOT is_revoked AND expires_at > denied_at
);

-- Each revision has its own availability. `titles.denial` says why the revision on sale is not sold.
ALTER TABLE revisions ADD denial TEXT;
ALTER TABLE revisions ADD denied_at INTEGER;
-- No rental lost time before this. It is updated only while the revision has rentals.
ALTER TABLE revisions ADD available_at INTEGER NOT NULL DEFAULT 0;
-- The title was deleted or its delegation ended, so its refunds do not wait for its return.
ALTER TABLE revisions ADD is_denial_final INTEGER NOT NULL DEFAULT 0;
UPDATE revisions SET denial = titles.denial, denied_at = titles.denied_at, available_at = unixepoch()
    FROM titles WHERE titles.id = title_id;
ALTER TABLE titles DROP denied_at;

-- The scopes that do not play although their revision may, and the start of each uncompensated loss.
CREATE TABLE scope_losses (
    revision_id INTEGER NOT NULL REFERENCES revisions,
    scope TEXT NOT NULL,
    denied_at INTEGER NOT NULL,
    PRIMARY KEY (revision_id, scope)
) STRICT, WITHOUT ROWID;

-- The seconds that losses and corrections of the clock have added to `expires_at` and to `starts_at`.
ALTER TABLE rentals ADD extension_s INTEGER NOT NULL DEFAULT 0;
ALTER TABLE rentals ADD delay_s INTEGER NOT NULL DEFAULT 0;
-- A loss has made the rental's payment due a refund, or has returned its voucher.
ALTER TABLE rentals ADD is_interrupted INTEGER NOT NULL DEFAULT 0;
UPDATE rentals SET is_interrupted = 1 WHERE id IN (
    SELECT rental_id FROM orders WHERE refund_reason = 'unavailable'
    UNION SELECT rental_id FROM vouchers WHERE is_returned
);
-- The `clock.loss_sequence` of the rental's creation, revocation or latest compensation.
ALTER TABLE rentals ADD loss_sequence INTEGER NOT NULL DEFAULT 1;
CREATE INDEX rentals_by_loss_sequence ON rentals (loss_sequence);
-- The position of the rental's record in the heartbeat file. Unlike IDs, these skip no range at a restore.
ALTER TABLE rentals ADD record_index INTEGER NOT NULL DEFAULT 0;
-- Tells apart the rentals that get the same `record_index` before and after a restore.
ALTER TABLE rentals ADD record_tag INTEGER NOT NULL DEFAULT 0;
UPDATE rentals SET record_index = id, record_tag = created_at;
-- The time from which the latest restore counted the rental's time as lost, and its `extension_s`
-- and `delay_s` until then.
ALTER TABLE rentals ADD restored_at INTEGER NOT NULL DEFAULT 0;
ALTER TABLE rentals ADD restored_extension_s INTEGER NOT NULL DEFAULT 0;
ALTER TABLE rentals ADD restored_delay_s INTEGER NOT NULL DEFAULT 0;
ALTER TABLE clock ADD latest_record_index INTEGER NOT NULL DEFAULT 0;
UPDATE clock SET latest_record_index = (SELECT coalesce(max(id), 0) FROM rentals);

-- Former rows of `refunds`. Each stays a debit in its own month, and is a credit in that of its failure.
CREATE TABLE failed_refunds (
    order_id TEXT NOT NULL REFERENCES orders ON DELETE CASCADE,
    amount INTEGER NOT NULL,
    created_at INTEGER NOT NULL,
    failed_at INTEGER NOT NULL
) STRICT;
CREATE INDEX failed_refunds_by_order ON failed_refunds (order_id);

-- Stripe's refunds that have been seen pending, and when each was first seen to have succeeded.
CREATE TABLE delayed_refunds (refund_id TEXT PRIMARY KEY, succeeded_at INTEGER) STRICT;

-- The order belongs to Stripe's test mode, so no money moved.
ALTER TABLE orders ADD is_test INTEGER NOT NULL DEFAULT 0;
UPDATE orders SET is_test = 1
    WHERE coalesce(intended_order_id, id) IN (SELECT id FROM orders WHERE session_id GLOB 'cs_test_*');

-- Stripe may know more about the payment's refunds than `refunds` does.
ALTER TABLE orders ADD has_unsettled_refunds INTEGER NOT NULL DEFAULT 0;
UPDATE orders SET has_unsettled_refunds = 1
    WHERE payment_intent IS NOT NULL AND id IN (SELECT order_id FROM refunds);
CREATE INDEX unsettled_refunds ON orders (id) WHERE has_unsettled_refunds;
CREATE INDEX orders_by_payment_intent ON orders (payment_intent) WHERE payment_intent IS NOT NULL;

-- The distinct refund events of a provider other than Stripe, from which `refunds` is derived.
CREATE TABLE refund_events (
    order_id TEXT NOT NULL REFERENCES orders ON DELETE CASCADE,
    amount INTEGER,
    currency TEXT,
    created_at INTEGER NOT NULL
) STRICT;
CREATE UNIQUE INDEX distinct_refund_events
    ON refund_events (order_id, coalesce(amount, -1), coalesce(currency, ''));
INSERT OR IGNORE INTO refund_events
    SELECT coalesce(intended_order_id, id), amount, currency, refunded_at FROM orders
    WHERE refunded_at IS NOT NULL AND session_id IS NULL AND payment_intent IS NULL;
