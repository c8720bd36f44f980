# An unmounted bind mount became a second archive

Found by an independent model-run test that followed earlier leads. The node took a new identity in the bare mount point,
and confirmed uploads from there.

Cause: mount points were recognized by their device number, which a bind mount within one file system shares with its
parent.

Fix: the node also records the nearest mount root that `statx` reports. The two kinds have separate markers. With one,
systemd's bind mount of a bare mount point would pass for the missing file system.

Cost: such bind mounts are recognized only on Linux 5.8 and later.

Tests: `archive_waits_for_its_unmounted_bind_mount`, and
`archive_waits_for_its_volume_while_the_bare_mount_point_is_a_bind_mount` for the separate markers.
