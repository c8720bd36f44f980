# One router's outage raised the alert for a missing backup

**Found by** an independent model-run test of monitoring.

**Symptom.** `BlindcastCatalogBackupOld` was pending a minute after a backup, once the router that had served it stopped.

**Cause.** Only that router has the backup's time, and the rule read only current samples.

**Fix.** The rule reads the samples of the last 25 hours.

**Cost.** Prometheus reads that range at each evaluation.

**Test.** "a backup counts for 25 hours although the router that served it is down" in `packaging/alerts.test.yml`.
