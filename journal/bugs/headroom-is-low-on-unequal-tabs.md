# The headroom is low on unequal tabs

This is the cost of [headroom-exceeds-small-tabs](headroom-exceeds-small-tabs.md). In simulation, after a tab of 30 packs
replaced one of three large ones (200 packs, one archive), the headroom was 0 instead of 28, and an upload of 10 packs that
was saved before is refused. An exact rule needs the count of kept replicas per tab, which is not built.
