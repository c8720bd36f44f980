#!/usr/bin/env python3
"""BK7: a restore names the interval that its backup lacks, and a former machine is harmless if it returns.

With another provider, a restored copy has taken over and sells a rental. The former machine is read-only, and its hourly
timer saves a backup. That backup is restored after the new machine's loss.
--control: the backup is from before the takeover.
"""
from public_proxy import *


def check_promise(cluster):
    title = cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4")
    cluster.options.append(f"--public-url={URL}")
    proxy, backup = start_public_proxy(cluster), cluster.create_backup()
    proxy.upstream_port = PORT + 1
    start_copy(cluster, backup)
    require(wait_until(lambda: is_read_only(PORT), 15), "the former machine is not read-only")
    time.sleep(5)
    viewer = Viewer(cluster, PUBLIC_PORT)
    viewer.buy_offer(f"{title}:film")
    paid_s = time.time()
    time.sleep(8)
    if not IS_CONTROL:
        backup = cluster.directory / "hourly.backup"
        reply = cluster.try_command("storefront-backup", "--data-dir", cluster.get_data_directory(), "--output", backup)
        if "error" in reply:
            return True, reply["error"]
    cluster.stop_storefront(signal.SIGKILL)
    shutil.rmtree(cluster.get_data_directory(1))
    start_copy(cluster, backup)
    require(not viewer.get_access(title)["link"], "the backup has the rental")
    statement = cluster.run_command("statement", time.strftime("%Y-%m", time.gmtime()), "--data-dir", cluster.get_data_directory(1))
    offsets_s = [(round(each["start_at"] - paid_s), round(each["end_at"] - paid_s)) for each in statement["lost_intervals"]]
    return any(start_s <= 0 <= end_s for start_s, end_s in offsets_s), (
        f"the rental is lost, and the lost intervals are {offsets_s} in seconds after its payment")


run_test(check_promise, has_stripe=False)
