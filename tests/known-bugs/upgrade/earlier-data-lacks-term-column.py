#!/usr/bin/env python3
"""storefront-instances.md: to use a refused host, "run there the `UPDATE` that `/healthz` names".

After an upgrade, the primary is lost, and the operator restores the upgrade's `pg_dump` on an empty server at the URL's other host.
--control: the dump follows the upgrade. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from failover_support import *


def check_promise(cluster, title, primary, successor):
    successor.kill_server()
    shutil.rmtree(successor.directory)
    viewer, dump = buy_film(cluster, title), cluster.directory / "dump"
    get_url = lambda server: f"--dbname=postgres://blindcast@127.0.0.1:{server.port}/postgres"
    primary.run_program("pg_dump", get_url(primary), "--format=custom", f"--file={dump}")
    upgrade_release(cluster)
    require(wait_for_health(), "no upgrade")
    if IS_CONTROL:
        primary.run_program("pg_dump", get_url(primary), "--format=custom", f"--file={dump}")
    time.sleep(4)
    primary.kill_server()
    cluster.stop_storefront()
    successor.start_primary()
    successor.run_program("pg_restore", get_url(successor), "--single-transaction", dump)
    try:
        cluster.start_storefront()
    except HarnessError:
        pass
    if wait_until(lambda: cluster.instances[0].poll() is None and viewer.get_access(title)["link"], 15):
        return True, "the rental plays"
    statement = "ALTER TABLE" + (cluster.directory / "storefront-0.log").read_text().rpartition("ALTER TABLE")[2].partition("1000)")[0] + "1000)"
    result = subprocess.run([POSTGRES_DIRECTORY / "psql", get_url(successor), "-Xc", statement], capture_output=True, text=True)
    return result.returncode == 0, f"the restore is refused; the exit code is {cluster.instances[0].poll()}; {statement}: {result.stdout}{result.stderr}"


use_previous_release()
run_with_servers(check_promise)
