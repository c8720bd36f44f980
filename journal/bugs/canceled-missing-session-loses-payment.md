# A payment was never found if its order was canceled under another account's key

**Found by** an independent model-run test of the changes to payments, as a regression of [an earlier fix](missing-stripe-session-blocks-statements.md).

**Symptom.** A viewer canceled a pending bank debit while the storefront had another Stripe account's key. The debit succeeded and its event
was lost. After the first key had returned, the viewer had no rental and no refund.

**Cause.** Reconciliation omitted canceled orders, although this one's session had never been read.

**Fix.** Such a cancellation stores `is_canceled = 2`, and the order is reconciled until its session is paid or abandoned.

**Cost.** One request and one log line an hour for each such order, until it is deleted after 90 days like every unpaid one.

**Test.** "a session that the account lacks blocks no statement and no later purchase" in `stripe-reconciliation.test.js`, against a mock
of Stripe. It fails without the fix.
