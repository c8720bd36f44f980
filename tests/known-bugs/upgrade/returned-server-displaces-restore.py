#!/usr/bin/env python3
"""The former machine is harmless if it returns, and a confirmed purchase stays.

The URL names A and B. After a failover to B, B's machine dies too. The operator creates a new server on A, and runs the documented
`storefront-restore`. A viewer pays. B's machine then boots.
--base-backup: A is restored from a `pg_basebackup` instead, and the timeline file is deleted as documented.
--control: B stays down.
"""
from failover_support import *


def check_promise(cluster, title, first, second):
    base_backup, data = cluster.directory / "base-backup", cluster.get_data_directory()
    first.run_program("pg_basebackup", "--host=127.0.0.1", f"--port={first.port}", "--username=blindcast",
                      "--checkpoint=fast", "--no-sync", f"--pgdata={base_backup}")
    first.kill_server()
    second.promote_standby()
    require(wait_for_health(), "no failover")
    time.sleep(3)
    backup = cluster.create_backup()
    second.kill_server()
    cluster.stop_storefront()
    shutil.rmtree(first.directory)
    if "--base-backup" in sys.argv:
        base_backup.rename(first.directory)
        first.start_server()
        (data / "postgres-timeline-v1.json").unlink(missing_ok=True)
    else:
        first.start_primary()
        cluster.run_command("storefront-restore", backup, "--data-dir", data, *cluster.database_options)
    cluster.start_storefront()
    require(wait_for_health(), "the restored storefront does not serve")
    time.sleep(3)
    viewer = buy_film(cluster, title)
    if not IS_CONTROL:
        restart_server(second)
    time.sleep(25)
    has_link = bool(wait_until(lambda: viewer.get_access(title)["link"], 5))
    backup_count = count_backup_rentals(cluster.create_backup("later.backup"))
    return has_link and backup_count == 1, (
        f"the buyer gets a link: {has_link}; the backup has {backup_count} of 1 rentals; /healthz: {get_health()}")


run_with_servers(check_promise, has_stripe=False)
