# The link `-` hung and ignored signals

**Found by** an independent model-run test of the command line.

**Symptom.** After a pasted link and Enter, nothing happened until Ctrl-D, and Ctrl-C had no effect.

**Cause.** Standard input was read to its end inside the future that the signal handler selects against.

**Fix.** It is read before the runtime starts, up to the line that completes a link, with a prompt on a terminal.

**Cost.** None.

**Test.** `starts_after_a_wrapped_link_although_standard_input_stays_open`.
