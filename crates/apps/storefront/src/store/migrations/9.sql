-- What has made the refund due. See `evidence.rs`.
ALTER TABLE orders ADD refund_evidence TEXT;

-- The expiry that has fallen into a loss, if the rental may have played before. While it `is_waiting`,
-- its period is the time that it has lost.
ALTER TABLE rentals ADD ended_at INTEGER;

-- The rented scopes that the routers' leader has confirmed not to play, with the times of its first
-- and latest answer, and the seconds between them in which the storefront ran.
CREATE TABLE confirmed_losses (
    revision_id INTEGER NOT NULL,
    scope TEXT NOT NULL,
    started_at INTEGER NOT NULL,
    confirmed_at INTEGER NOT NULL,
    duration_s INTEGER NOT NULL,
    PRIMARY KEY (revision_id, scope)
) STRICT, WITHOUT ROWID;

-- Earlier releases made a refund due at the start of any loss, and withdrew it if the title returned
-- in time. Those that were still waiting for that have no evidence.
CREATE TEMPORARY TABLE waiting_rentals AS SELECT rentals.id
    FROM rentals JOIN revisions ON revisions.id = revision_id
    WHERE is_interrupted AND NOT is_revoked AND NOT is_denial_final AND NOT is_deleted
    AND (expires_at > unixepoch() OR pass_id IS NOT NULL AND denial IS NULL AND denied_at IS NOT NULL);
-- They keep their claim if they end before the next check. The leader has confirmed each stored denial.
INSERT INTO confirmed_losses SELECT DISTINCT revision_id, scope, unixepoch(), unixepoch(), 0
    FROM rentals JOIN revisions ON revisions.id = revision_id
    WHERE is_interrupted AND NOT is_revoked AND expires_at > unixepoch() AND (denial IS NOT NULL
        OR (revision_id, scope) IN (SELECT revision_id, scope FROM scope_losses));
UPDATE orders SET refund_reason = NULL WHERE rental_id IN (SELECT id FROM waiting_rentals);
UPDATE vouchers SET is_returned = FALSE WHERE rental_id IN (SELECT id FROM waiting_rentals);
UPDATE rentals SET is_interrupted = FALSE WHERE id IN (SELECT id FROM waiting_rentals);
DROP TABLE waiting_rentals;
UPDATE orders SET refund_evidence = 'recorded decision' WHERE refund_reason IS NOT NULL;
UPDATE rentals SET loss_sequence = (SELECT loss_sequence + 1 FROM clock) WHERE is_interrupted;

ALTER TABLE rentals DROP restored_at;
ALTER TABLE rentals DROP restored_extension_s;
ALTER TABLE rentals DROP restored_delay_s;

-- The earliest time of a first settlement that a restore may have lost. See `replay.rs`.
ALTER TABLE orders ADD replayed_at INTEGER;

-- Stripe's payments for a title, a revision, a showing or a pass that a restore has lost.
CREATE TABLE held_payments (
    id TEXT PRIMARY KEY,
    title_id TEXT NOT NULL,
    is_pass INTEGER NOT NULL,
    session_id TEXT NOT NULL,
    payment_intent TEXT NOT NULL,
    amount INTEGER NOT NULL,
    currency TEXT NOT NULL,
    is_test INTEGER NOT NULL,
    paid_at INTEGER,
    -- The `clock.uptime_s` of the first attempt to serve it, and the time of the latest.
    held_since INTEGER NOT NULL,
    attempted_at INTEGER NOT NULL,
    is_refunded INTEGER NOT NULL,
    refund_reason TEXT,
    refund_evidence TEXT
) STRICT;

-- Stripe's disputes that have taken money back. `is_booked` says that `refunds` includes it.
CREATE TABLE disputes (
    id TEXT PRIMARY KEY,
    payment_intent TEXT NOT NULL,
    amount INTEGER NOT NULL,
    withdrawn_at INTEGER NOT NULL,
    won_at INTEGER,
    is_booked INTEGER NOT NULL DEFAULT FALSE
) STRICT;
CREATE INDEX disputes_by_payment ON disputes (payment_intent);

-- Counts the errors that Stripe has stored under the idempotency keys of a share's refund.
ALTER TABLE orders ADD refund_error_count INTEGER NOT NULL DEFAULT 0;

-- Tell another provider's equal refunds and payments apart. Each is empty if it is unknown.
ALTER TABLE refund_events ADD event_id TEXT NOT NULL DEFAULT '';
DROP INDEX distinct_refund_events;
CREATE UNIQUE INDEX distinct_refund_events
    ON refund_events (order_id, coalesce(amount, -1), coalesce(currency, ''), event_id);
ALTER TABLE orders ADD payment_id TEXT NOT NULL DEFAULT '';
DROP INDEX wrong_payments;
CREATE UNIQUE INDEX wrong_payments ON orders (intended_order_id, amount, currency, payment_id)
    WHERE intended_order_id IS NOT NULL;

-- Set while another database answers at the public URL, to the earliest time of its takeover. See `authority.rs`.
ALTER TABLE clock ADD superseded_at INTEGER;

-- The Unix time in milliseconds of the latest change of `has_consent`, or 0. See `sale_markers.rs`.
ALTER TABLE pass_films ADD consent_changed_ms INTEGER NOT NULL DEFAULT 0;

-- The seconds by which the revocation of an earlier rental has advanced `starts_at` and `expires_at`.
ALTER TABLE rentals ADD shortening_s INTEGER NOT NULL DEFAULT 0;

-- When the refund failed, if a replay has told that, and whether it had succeeded before.
ALTER TABLE delayed_refunds ADD failed_at INTEGER;
ALTER TABLE delayed_refunds ADD has_succeeded INTEGER NOT NULL DEFAULT FALSE;
-- Its failure has been booked.
ALTER TABLE delayed_refunds ADD is_reversed INTEGER NOT NULL DEFAULT FALSE;

-- The newest rental at the restore, and whether a complete reconciliation with Stripe has followed.
-- Unlike `end_at`, neither depends on the clock.
ALTER TABLE lost_intervals ADD latest_rental_id INTEGER NOT NULL DEFAULT 0;
ALTER TABLE lost_intervals ADD is_reconciled INTEGER NOT NULL DEFAULT FALSE;
UPDATE lost_intervals SET is_reconciled = coalesce((SELECT reconciled_at FROM clock) > end_at, TRUE),
    latest_rental_id = (SELECT coalesce(max(id), 0) FROM rentals WHERE created_at <= end_at);

-- The start of a gap in the records, if the revision has not been seen to play since. See `evidence.rs`.
ALTER TABLE revisions ADD unobserved_since INTEGER;
ALTER TABLE orders ADD is_undecided INTEGER NOT NULL DEFAULT FALSE;
CREATE INDEX undecided_orders ON orders (rental_id) WHERE is_undecided;

-- Earlier releases have ignored disputes. The next reconciliation lists those of the open month.
ALTER TABLE clock ADD unlisted_disputes_at INTEGER;
UPDATE clock SET unlisted_disputes_at = unixepoch(reconciled_at, 'unixepoch', 'start of month');

-- The public URL with which the database has last acted, when that has last led to it, and whether it is
-- a restored copy to which that has not led yet. See `authority.rs`.
ALTER TABLE clock ADD public_url TEXT;
ALTER TABLE clock ADD reached_at INTEGER NOT NULL DEFAULT 0;
ALTER TABLE clock ADD is_standby INTEGER NOT NULL DEFAULT FALSE;

-- The Unix time in milliseconds of each publication, by which `import` tells whether a restore has lost it.
CREATE TABLE title_changes (
    title_id TEXT NOT NULL,
    changed_ms INTEGER NOT NULL,
    PRIMARY KEY (title_id, changed_ms)
) STRICT, WITHOUT ROWID;

-- The routers have answered that it is deleted, and have not delivered it since. Their restore may lose that.
ALTER TABLE revisions ADD has_deletion_record INTEGER NOT NULL DEFAULT FALSE;
