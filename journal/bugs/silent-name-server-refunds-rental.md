# A silent name server refunds a rental that played

Each check resolved the routers' names again and timed out, which counted as an outage.
[Name resolution](../name-resolution.md) has the fix. Tests: those of `resolver.rs`, and
`storefront_checks_titles_without_new_connections`.
