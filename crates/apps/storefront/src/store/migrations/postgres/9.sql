-- See `../9.sql`.
ALTER TABLE orders ADD refund_evidence TEXT;

ALTER TABLE rentals ADD ended_at BIGINT;

CREATE TABLE confirmed_losses (
    revision_id BIGINT NOT NULL,
    scope TEXT NOT NULL,
    started_at BIGINT NOT NULL,
    confirmed_at BIGINT NOT NULL,
    duration_s BIGINT NOT NULL,
    PRIMARY KEY (revision_id, scope)
);

CREATE TEMPORARY TABLE waiting_rentals AS SELECT rentals.id
    FROM rentals JOIN revisions ON revisions.id = revision_id
    WHERE is_interrupted AND NOT is_revoked AND NOT is_denial_final AND NOT is_deleted
    AND (expires_at > extract(epoch FROM now()) OR pass_id IS NOT NULL AND denial IS NULL AND denied_at IS NOT NULL);
INSERT INTO confirmed_losses SELECT DISTINCT revision_id, scope, floor(extract(epoch FROM now()))::bigint, floor(extract(epoch FROM now()))::bigint, 0
    FROM rentals JOIN revisions ON revisions.id = revision_id
    WHERE is_interrupted AND NOT is_revoked AND expires_at > floor(extract(epoch FROM now()))::bigint AND (denial IS NOT NULL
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

ALTER TABLE orders ADD replayed_at BIGINT;

CREATE TABLE held_payments (
    id TEXT COLLATE "C" PRIMARY KEY,
    title_id TEXT COLLATE "C" NOT NULL,
    is_pass BOOLEAN NOT NULL,
    session_id TEXT NOT NULL,
    payment_intent TEXT NOT NULL,
    amount BIGINT NOT NULL,
    currency TEXT NOT NULL,
    is_test BOOLEAN NOT NULL,
    paid_at BIGINT,
    held_since BIGINT NOT NULL,
    attempted_at BIGINT NOT NULL,
    is_refunded BOOLEAN NOT NULL,
    refund_reason TEXT,
    refund_evidence TEXT
);

CREATE TABLE disputes (
    id TEXT COLLATE "C" PRIMARY KEY,
    payment_intent TEXT NOT NULL,
    amount BIGINT NOT NULL,
    withdrawn_at BIGINT NOT NULL,
    won_at BIGINT,
    is_booked BOOLEAN NOT NULL DEFAULT FALSE
);
CREATE INDEX disputes_by_payment ON disputes (payment_intent);

ALTER TABLE orders ADD refund_error_count BIGINT NOT NULL DEFAULT 0;

ALTER TABLE refund_events ADD event_id TEXT COLLATE "C" NOT NULL DEFAULT '';
DROP INDEX distinct_refund_events;
CREATE UNIQUE INDEX distinct_refund_events
    ON refund_events (order_id, coalesce(amount, -1), coalesce(currency, ''), event_id);
ALTER TABLE orders ADD payment_id TEXT COLLATE "C" NOT NULL DEFAULT '';
DROP INDEX wrong_payments;
CREATE UNIQUE INDEX wrong_payments ON orders (intended_order_id, amount, currency, payment_id)
    WHERE intended_order_id IS NOT NULL;

ALTER TABLE clock ADD superseded_at BIGINT;

ALTER TABLE pass_films ADD consent_changed_ms BIGINT NOT NULL DEFAULT 0;

-- The server, the timeline and the table on which an instance last ran. See `postgres/rollback.rs`.
ALTER TABLE schema_version ADD origin TEXT;

-- See `postgres/terms.rs`. A former primary that the migration has not reached has the term 0.
-- The term follows the latest rental, so that such a host has not outlasted it.
ALTER TABLE schema_version ADD IF NOT EXISTS term BIGINT NOT NULL DEFAULT 0;
UPDATE schema_version SET term = greatest(term, 1, (SELECT max(created_at) * 1000 + 1 FROM rentals)) WHERE term >= 0;

ALTER TABLE rentals ADD shortening_s BIGINT NOT NULL DEFAULT 0;

ALTER TABLE delayed_refunds ADD failed_at BIGINT;
ALTER TABLE delayed_refunds ADD has_succeeded BOOLEAN NOT NULL DEFAULT FALSE;
ALTER TABLE delayed_refunds ADD is_reversed BOOLEAN NOT NULL DEFAULT FALSE;

ALTER TABLE lost_intervals ADD latest_rental_id BIGINT NOT NULL DEFAULT 0;
ALTER TABLE lost_intervals ADD is_reconciled BOOLEAN NOT NULL DEFAULT FALSE;
UPDATE lost_intervals SET is_reconciled = coalesce((SELECT reconciled_at FROM clock) > end_at, TRUE),
    latest_rental_id = (SELECT coalesce(max(id), 0) FROM rentals WHERE created_at <= end_at);

ALTER TABLE revisions ADD unobserved_since BIGINT;
ALTER TABLE orders ADD is_undecided BOOLEAN NOT NULL DEFAULT FALSE;
CREATE INDEX undecided_orders ON orders (rental_id) WHERE is_undecided;

ALTER TABLE clock ADD unlisted_disputes_at BIGINT;
UPDATE clock SET unlisted_disputes_at = extract(epoch FROM date_trunc('month', to_timestamp(reconciled_at), 'UTC'));

ALTER TABLE clock ADD public_url TEXT;
ALTER TABLE clock ADD reached_at BIGINT NOT NULL DEFAULT 0;
ALTER TABLE clock ADD is_standby BOOLEAN NOT NULL DEFAULT FALSE;

CREATE TABLE title_changes (
    title_id TEXT COLLATE "C" NOT NULL,
    changed_ms BIGINT NOT NULL,
    PRIMARY KEY (title_id, changed_ms)
);

ALTER TABLE revisions ADD has_deletion_record BOOLEAN NOT NULL DEFAULT FALSE;
