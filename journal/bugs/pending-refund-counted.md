# A pending refund counted in the statement

**Found by** a review of the fix in `late-event-changes-statement.md`.

**Symptom.** A member's earnings were reduced by a refund that Stripe had not made, and might never make.

**Cause.** That fix booked a pending refund at once, so that its success would change no past month.

**Fix.** Only a refund that has succeeded counts. If the storefront has seen it pending, it counts from when its success
is first seen, and otherwise from its creation. An ended month's statement waits for a reconciliation, which sees every
refund of that month in one of these states or as failed. A refund that returns from success to pending is credited
like one that fails. Each of two refunds with equal times and amounts is now credited at its own failure.

**Cost.** One row for each refund that was pending. Stripe's refund has no time of success or failure, so a restore that
loses that record books it again, at the refund's creation or at the restore, which can be in another month.

**Test.** `only_succeeded_refunds_count_and_no_change_of_state_alters_an_ended_month`, "a late event or the success of a
pending refund changes no past month".
