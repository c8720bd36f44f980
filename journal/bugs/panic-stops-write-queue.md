# A panic could stop SQLite's write queue for good

**Found by** a model-run reading of the code, which found no input that causes one.

**Symptom.** By the code, all writes and `/healthz` would hang.

**Cause.** A panic outside a transaction's own operation ended the writer's thread, and left the queue marked as running.

**Fix.** The batch's callers get an error, and the thread continues.

**Cost.** None.

**Test.** `write_queue_continues_after_a_panic_outside_an_operation`.
