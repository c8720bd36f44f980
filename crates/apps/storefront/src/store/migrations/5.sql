-- The `RentalId` that tickets name. `Store::assign_public_ids` fills it for existing rentals.
ALTER TABLE rentals ADD public_id TEXT;
CREATE UNIQUE INDEX rentals_by_public_id ON rentals (public_id);

-- The `RentalId`s that this storefront has revoked, including those of rentals that a restore has lost.
CREATE TABLE revocations (
    title_id TEXT NOT NULL,
    public_id TEXT NOT NULL,
    -- The routers are known to have the revocation.
    is_confirmed INTEGER NOT NULL,
    PRIMARY KEY (title_id, public_id)
) STRICT, WITHOUT ROWID;
CREATE INDEX unconfirmed_revocations ON revocations (title_id) WHERE NOT is_confirmed;

-- The revocation of any ID stops all of the title's links of earlier releases.
INSERT INTO revocations SELECT title_id, hex(zeroblob(16)), 0 FROM (
    SELECT title_id FROM pending_revocations
    UNION SELECT title_id FROM interval_revocations WHERE NOT is_confirmed
);

DROP TABLE pending_revocations;
DROP TABLE confirmed_revocations;
DROP TABLE interval_revocations;
DROP TABLE lost_tickets;
DROP TABLE tickets;
ALTER TABLE rentals DROP ticket_id;
-- This row stood for the ticket IDs of 0.2.0, and repeats the times of another.
DELETE FROM lost_intervals WHERE end_us = 1;
ALTER TABLE lost_intervals DROP start_us;
ALTER TABLE lost_intervals DROP end_us;
