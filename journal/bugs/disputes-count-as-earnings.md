# A lost dispute still counted as earnings

**Found by** an independent model-run test.

**Symptom.** The rental played, and the statement paid the member.

**Cause.** Dispute events were ignored.

**Fix.** A withdrawal counts like a refund, and a win like its failure, without a due refund. Reconciliation lists the events.

**Cost.** One more list each hour. A dispute from before the upgrade is found only when Stripe refuses its refund.

**Test.** `dispute_leaves_the_earnings_until_it_is_won_and_makes_no_refund_due`. "a dispute whose events were lost leaves the
earnings until it is won".
