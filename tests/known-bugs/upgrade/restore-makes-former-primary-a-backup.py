#!/usr/bin/env python3
"""storefront-instances.md: if only a former primary answers, an instance that has used a later term answers 503. A purchase stays.

After a failover, the promoted server loses its disk. The operator runs `storefront-restore` on an empty server there, and a viewer pays.
Both machines then reboot, the former primary first.
--old-disk: no restore; the former primary boots from a disk snapshot that precedes the failover by 7 s.
--control: the former primary boots last.
"""
from failover_support import *

TERM_SQL = "SELECT term, former_term, former_sequence, (SELECT loss_sequence FROM clock) FROM schema_version"
HAS_OLD_DISK = "--old-disk" in sys.argv


def check_promise(cluster, title, primary, successor):
    snapshot = cluster.directory / "snapshot"
    if HAS_OLD_DISK:
        primary.send_signal(signal.SIGSTOP)
        shutil.copytree(primary.directory, snapshot)
        primary.send_signal(signal.SIGCONT)
        time.sleep(7)
    primary.kill_server()
    successor.promote_standby()
    require(wait_for_health(), "no failover")
    if HAS_OLD_DISK:
        shutil.rmtree(primary.directory)
        snapshot.rename(primary.directory)
    else:
        time.sleep(8)
        backup = cluster.create_backup()
        successor.kill_server()
        shutil.rmtree(successor.directory)
        cluster.stop_storefront()
        successor.start_primary()
        cluster.run_command("storefront-restore", backup, "--data-dir", cluster.get_data_directory(), *cluster.database_options)
        cluster.start_storefront()
        require(wait_for_health(), "no service after the restore")
    viewer = buy_film(cluster, title)
    time.sleep(3)
    successor.kill_server()
    first, second = (successor, primary) if IS_CONTROL else (primary, successor)
    restart_server(first)
    is_used = bool(wait_for_health(8)) and first is primary
    restart_server(second)
    time.sleep(6)
    has_link = bool(wait_until(lambda: viewer.get_access(title)["link"], 10))
    return has_link and not is_used, (f"the former primary was used: {is_used}; the buyer gets a link with both up: {has_link}; "
                                      f"/healthz: {get_health()}; terms: {[each.query_value(TERM_SQL) for each in (primary, successor)]}")


run_with_servers(check_promise, has_stripe=False)
