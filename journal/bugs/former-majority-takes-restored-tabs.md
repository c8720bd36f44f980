# Former routers took all tabs from a restored one

**Found by** an independent model-run test.

**Symptom.** Two routers that could not be stopped before a restore returned for everybody but the restored router. Within
5 s they had all tabs. They served a revoked link, and a title that was saved after the restore was unreadable.

**Cause.** They were a majority of their own catalog, and reported the restored router as dead. No peer could tell the
two clusters apart.

**Fix.** [Tabs present the later history](../tabs-as-witnesses.md), and those routers end all sessions.

**Cost.** A tab may lose its session with the restored router once, because the report precedes the refusal.

**Test.** `only_a_later_history_ends_all_sessions_until_it_is_discarded`.
