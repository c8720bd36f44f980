# Lost title still sold

Found by an independent model-run test of the storefront. A title that `status` reported as lost was sold, failed every
seek, and was due no refund.

**Cause.** The check only opened the title, which reads the catalog.

**Fix.** The check is `GetTicketStatus`. The states `lost` and `archive-offline` are denials, so rentals are extended or
refunded.

**Cost.** A title with one unreadable pack cannot be published meanwhile. Each check costs a read barrier.

**Test.** `sells_no_title_whose_packs_are_lost_and_reports_every_error_as_json`.
