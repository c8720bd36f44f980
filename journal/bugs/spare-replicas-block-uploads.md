# After one tab restarted, uploads failed beside archived replicas

**Found by** an independent model-run test, on real processes.

**How it showed:** With a headroom of 135 MiB, an upload of 20 MiB failed after 181 s, and nothing was evicted.

**Cause:** That of [spare-replicas-block-last-replica](spare-replicas-block-last-replica.md).

**Fix:** The same.

**Cost:** None measured.

**Test:** `archived_replicas_give_way_to_an_upload_beside_spare_ones` (simulated), and the script `replicas/spare-replicas-block-uploads`, which fails on 0.4.0.
