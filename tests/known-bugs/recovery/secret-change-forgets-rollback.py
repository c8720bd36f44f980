"""A revoked link must not play after a rollback that the tabs have shown to the routers.

All routers' volumes are rolled back to before a revocation. The routers boot with their configuration, and refuse sessions
because of the tabs' checkpoints. The operator replaces `cluster_secret` as the manual says, takes a backup, and confirms nothing.
--control restarts the routers with the same secret.
"""
import secrets
import signal
import time

from harness import IS_CONTROL, log_step, require, run_scenario, start_nodes, stop_nodes, wait_until


def wait_for_refusal(cluster):
    return wait_until(lambda: all("a tab has" in router.get_readiness()[1] for router in cluster.routers), 30)


def run_test(cluster):
    title = cluster.upload_file()
    snapshots = cluster.snapshot_routers()
    cluster.check("revoke", title["title_id"], "--link", title["link"])
    require(not cluster.download_title(title)["ok"], "the link plays after its revocation")
    time.sleep(4)
    cluster.roll_back_routers(snapshots)
    start_nodes(cluster.routers)
    require(wait_for_refusal(cluster), "the tabs did not show the rollback")
    time.sleep(8)
    stop_nodes(cluster.routers, signal.SIGTERM)
    if not IS_CONTROL:
        cluster.secret = secrets.token_hex(32)
        for router in cluster.routers:
            router.write_config()
    start_nodes(cluster.routers)
    time.sleep(8)
    log_step("after the restart:", cluster.routers[0].get_readiness())
    # The leader begins its term at the first request that needs it.
    cluster.check("catalog", "backup", "--output", cluster.directory / "catalog.backup")
    time.sleep(3)
    log_step("after the backup:", cluster.routers[0].get_readiness())
    download = cluster.download_title(title, timeout_s=15)
    if download["ok"]:
        return False, "the revoked link plays without any confirmation"
    require(wait_for_refusal(cluster), f"the download failed for another cause: {download['error']}")
    return True, "the routers still refuse sessions"


run_scenario(run_test, tab_count=3, archive_count=0)
