# Commands panicked if standard output was full or closed

**Found by** a model-run test, as a lead that the test below confirmed.

**Symptom.** `member list > /dev/full` panicked, with exit status 101.

**Cause.** The operator's commands, `cluster`, `demo` and every error under `--json` used `println!`.

**Fix.** They use `print_line`, which returns an error. A failure to print the error itself is ignored. The reports of
`sim`, `sweep` and `bench` still use `println!`.

**Cost.** None.

**Test.** `full_or_closed_output_is_an_error_and_no_panic`.
