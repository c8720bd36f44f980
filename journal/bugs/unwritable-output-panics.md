# Commands panicked if standard output was full or closed

**Found by** a model-run test, as a lead that the test below confirmed.

**Symptom.** `member list > /dev/full` panicked, with exit status 101.

**Cause.** The operator's commands, `cluster`, `demo`, `sim`, `sweep`, `bench` and every error under `--json` used `println!`.

**Fix.** They use `print_line`, which returns an error. A failure to print the error itself is ignored.

**Cost.** None.

**Test.** `full_or_closed_output_is_an_error_and_no_panic`.
