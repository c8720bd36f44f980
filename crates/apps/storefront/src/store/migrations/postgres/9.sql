-- See `../9.sql`.
ALTER TABLE orders ADD refund_evidence TEXT;

ALTER TABLE rentals ADD is_resumed BOOLEAN NOT NULL DEFAULT FALSE;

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
UPDATE orders SET refund_reason = NULL WHERE rental_id IN (SELECT id FROM waiting_rentals);
UPDATE vouchers SET is_returned = FALSE WHERE rental_id IN (SELECT id FROM waiting_rentals);
UPDATE rentals SET is_interrupted = FALSE WHERE id IN (SELECT id FROM waiting_rentals);
DROP TABLE waiting_rentals;
UPDATE orders SET refund_evidence = 'recorded decision' WHERE refund_reason IS NOT NULL;
UPDATE rentals SET loss_sequence = (SELECT loss_sequence + 1 FROM clock) WHERE is_interrupted;

ALTER TABLE rentals DROP restored_at;
ALTER TABLE rentals DROP restored_extension_s;
ALTER TABLE rentals DROP restored_delay_s;
