# Rebooted routers refuse viewers until an operator confirms them (a limit)

**Found by** a model-run audit of the journal, and reproduced on real processes.

**Symptom.** Two routers rebooted beside a dead third, and a download waited until `routers confirm`. An offline archive
causes the same wait after most voters reboot.

**Cause.** A router cannot tell a reboot from a rollback of its machine, and only the absent node could show the
commands that a rollback has lost.

**Why it stays.** Serving without that comparison revives revoked links after a rollback. `/ready` names the command
that ends the wait.

**Test.** `tests/known-bugs/history/known-h3-refusal-after-reboot.py`.
