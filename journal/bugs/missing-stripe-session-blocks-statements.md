# One session that Stripe did not know blocked all statements

**Found by** a model-run review of the storefront's code.

**Symptom.** With an unpaid order whose session got status 404, as after a change of the Stripe account, `statement` refused every month
that ended afterwards. The order's viewer could not cancel it, and so could not pay again.

**Cause.** A reconciliation counted only if every request succeeded, and the order stayed open for ever.

**Fix.** For the error `resource_missing`, reconciliation logs the order and goes on, and the viewer can cancel it. In either case
[it is still reconciled](canceled-missing-session-loses-payment.md), so the key of its own account still finds its payment.

**Cost.** A statement lacks a payment that the other account has received and not reported. The log names the order every hour.

**Test.** "a session that the account lacks blocks no statement and no later purchase" in `stripe-reconciliation.test.js`, against a mock
of Stripe. It fails without the fix.
