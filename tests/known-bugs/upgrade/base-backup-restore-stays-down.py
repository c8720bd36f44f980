#!/usr/bin/env python3
"""Any instance takes a restore by PostgreSQL's own tools for a restore, and recovers without a restart.

After a failover, both servers are lost. The operator restores the night's `pg_basebackup`, which predates the failover.
If the storefront does not serve, the operator tries `storefront-restore`.
--control: no failover precedes the loss.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    viewer, base_backup = buy_film(cluster, title), cluster.directory / "base-backup"
    primary.run_program("pg_basebackup", "--host=127.0.0.1", f"--port={primary.port}", "--username=blindcast",
                        "--checkpoint=fast", "--no-sync", f"--pgdata={base_backup}")
    if not IS_CONTROL:
        primary.kill_server()
        standby.promote_standby()
        require(wait_for_health(), "no failover")
    backup = cluster.create_backup()
    time.sleep(4)
    primary.kill_server()
    standby.kill_server()
    shutil.rmtree(primary.directory)
    base_backup.rename(primary.directory)
    primary.start_server()
    if wait_until(lambda: viewer.get_access(title)["link"], 20):
        return True, f"the rental plays; {cluster.get_statement()['lost_intervals']}"
    health = get_health()
    cluster.stop_storefront()
    reply = cluster.try_command("storefront-restore", backup, "--data-dir", cluster.get_data_directory(), *cluster.database_options)
    return False, f"/healthz: {health}; storefront-restore: {reply}"


run_with_servers(check_promise)
