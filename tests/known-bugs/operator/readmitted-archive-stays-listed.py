"""Promise (AR10, BK3, BK4): `archives add` undoes a retirement, and a restore adopts the newest catalog of the enrolled archives.

Trigger: `archives retire KEY` and `archives add KEY` use two copies of operator.toml. The first machine then runs
`archives list` and `routers wait`, and later the restore. The control runs both commands with one copy.
"""
import shutil
import time

from upgrade_harness import IS_CONTROL, MIB, Cluster, require_condition, run_test, wait_until


def check_promise(directory):
    cluster = Cluster(directory, router_count=3)
    cluster.add_archive()
    cluster.wait_for_archives(1)
    key = cluster.require_command("archives", "list")["archives"][0]["key"]
    lagging_archive = cluster.add_archive()
    cluster.wait_for_archives(2)
    (directory / "laptop").mkdir()
    other_file = shutil.copy(directory / "operator.toml", directory / "laptop")
    cluster.require_command("archives", "retire", key)
    cluster.require_command("archives", "add", key, *([] if IS_CONTROL else ["--operator-file", other_file]))
    cluster.wait_for_archives(2)
    cluster.require_command("routers", "wait")
    backup_path = directory / "catalog.backup"
    cluster.require_command("catalog", "backup", "--output", backup_path)
    lagging_archive.stop_process()
    title = cluster.upload_file(MIB)

    for router in cluster.routers:
        router.stop_process()
        shutil.rmtree(router.directory)
    cluster.require_command("catalog", "restore", backup_path, *cluster.config_options)
    lagging_archive.start_process()
    for router in cluster.routers:
        router.start_process()
    if not cluster.run_command("routers", "wait", "--count", 3, "--timeout", "30s")["ok"]:
        status, text = cluster.fetch_router_path("/ready")
        require_condition(status == 503, f"/ready answered {status}: {text}")
        return False, f"the restore does not end although both enrolled archives run: {text}"
    cluster.wait_for_tabs()
    reply = cluster.download_link(title["link"], "output.bin")
    return reply["digest"] == title["digest"], f"download after the restore: ok={reply['ok']}"


run_test(check_promise)
