-- What has made the refund due. See `evidence.rs`.
ALTER TABLE orders ADD refund_evidence TEXT;

-- The rental has ended during a loss. While it `is_waiting`, its period is the time that it has lost.
ALTER TABLE rentals ADD is_resumed INTEGER NOT NULL DEFAULT FALSE;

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
UPDATE orders SET refund_reason = NULL WHERE rental_id IN (SELECT id FROM waiting_rentals);
UPDATE vouchers SET is_returned = FALSE WHERE rental_id IN (SELECT id FROM waiting_rentals);
UPDATE rentals SET is_interrupted = FALSE WHERE id IN (SELECT id FROM waiting_rentals);
DROP TABLE waiting_rentals;
UPDATE orders SET refund_evidence = 'recorded decision' WHERE refund_reason IS NOT NULL;
UPDATE rentals SET loss_sequence = (SELECT loss_sequence + 1 FROM clock) WHERE is_interrupted;

ALTER TABLE rentals DROP restored_at;
ALTER TABLE rentals DROP restored_extension_s;
ALTER TABLE rentals DROP restored_delay_s;
