# Three flipped bits lost a title that parity could restore

Found by an independent model-run test of storage. Three last replicas in a stripe with two parity packs each lacked a
different block, and the title stayed `lost`.

Cause: one damaged block erased its whole row for decoding.

Fix: where whole rows do not suffice, the gateway orders a block repair. One helper reads the pack's damaged replicas,
finds the missing blocks by bisection, and decodes only those, from whole and damaged rows. That reads one pack and a few
blocks of each other row, where bisecting the whole decoding would read the stripe several times per pack. The gateway
reports a failure to the coordinator, which alternates block repairs with copies at intervals that grow to 5 minutes.

Cost: one field in `DecodingOrder`, and `RouterRequest::BlockRepairFailed`. A gateway runs one block repair at a time. A
pack without any replica waits until the damaged ones are whole. A damaged block of a parity pack erases two positions,
because the pack's header shifts its shard.

Test: `damage::parity_restores_last_replicas_while_no_block_has_more_erasures_than_parity_rows`.
