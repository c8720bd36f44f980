# Delete ignores rentals

Found by an independent model-run test of the clients. From a machine without `storefront_url`, `delete` ended running
paid rentals without `--force`.

**Cause.** No configured storefront counted as no rentals.

**Fix.** When a delegate's link is opened, routers register a credential ID that stands for the title, and
`TitleSummary::is_delegated` reports it. `delete` then needs a storefront or `--force`. `publish` opens the title, and
so does the storefront once after each start, which covers titles of earlier releases.

**Cost.** One catalog row for each published title. A title that was ever published needs `storefront_url` or `--force`.

**Test.** `deletion_of_a_published_title_needs_its_storefront_or_force`.
