"""AR3: a healthy archive keeps counting while it answers reads as busy.

An archive with a limited uplink is the only source of a film. Relay-only `play` viewers seek to new segments without a pause.
The script samples how many packs count as archived. --control uses 4 viewers, which the archive never refuses.
Options: viewers=COUNT, uplink=MBIT_S (the archive's), duration=SECONDS, relay=0 for direct viewers, routers=COUNT.
"""
import random
import signal
import threading
import time
from pathlib import Path

from overload_harness import IS_CONTROL, Cluster, Player, get_option, log_message, require_condition, run_check, wait_until

SEGMENT_COUNT = 150


def check_archive(directory):
    viewer_count, duration_s = get_option("viewers", 4 if IS_CONTROL else 100), get_option("duration", 150)
    cluster = Cluster(directory, router_count=get_option("routers", 1), has_archive=True)
    for router in cluster.routers:
        path = Path(router.command[-1])
        text = path.read_text()
        if "scene_cache_mib" not in text:
            text = text.replace("[limits]\n", "[limits]\nscene_cache_mib = 0\n") if "[limits]" in text else text + "\n[limits]\nscene_cache_mib = 0\n"
        path.write_text(text)
    cluster.configure_routers(uplink_mbit_s=1000, scene_cache_mib=32)
    for _ in range(3):
        cluster.add_tab(2000)
    cluster.wait_for_tabs()
    title = cluster.require_command("upload", "--no-renditions", cluster.create_film(2 * SEGMENT_COUNT, 8))
    link = title["link"]
    for tab in cluster.tabs:
        tab.kill_process()
    cluster.archive.kill_process(signal.SIGTERM)
    cluster.archive.command += ["--upload-mbit-s", str(get_option("uplink", 100))]
    cluster.archive.start_process()
    require_condition(wait_until(lambda: all(cluster.list_metric("tabs_archived_pack_count")), 30),
                      "the archive did not register within 30 s")
    players = [Player(cluster, link, *["--relay-only"] * get_option("relay", 1)) for _ in range(viewer_count)]
    for player in players:
        player.wait_until_open()
    end_time, results = time.time() + duration_s, []

    def seek_repeatedly(player):
        while time.time() < end_time:
            results.append(player.read_segment(random.randrange(1, SEGMENT_COUNT), timeout_s=60))

    for player in players:
        threading.Thread(target=seek_repeatedly, args=[player], daemon=True).start()
    previous, uncounted_s = None, 0
    while time.time() < end_time:
        metrics = cluster.get_metrics()
        values = {name: int(value) for name, value in metrics.items()
                  if name.endswith(("_archived_pack_count", "probation_count", "failed_challenge_count", "departure_count",
                                    "passed_challenge_count", "lost_pack_count"))}
        if values != previous:
            log_message(values, f"seek_count={len(results)}")
        previous, uncounted_s = values, uncounted_s + (metrics.get("tabs_archived_pack_count") == 0)
        time.sleep(1)
    seek_count, failed_count = len(results), sum(digest is None for _, digest in results)
    state = cluster.run_command("status", title["title_id"]).get("state")
    for player in players:
        player.stop_process()
    idle_time = time.time()
    wait_until(lambda: cluster.get_metrics().get("tabs_archived_pack_count"), 120)
    recovery_s = time.time() - idle_time
    require_condition(cluster.archive.is_running(), "the archive has exited")
    return uncounted_s == 0, (f"the archive's packs did not count for {uncounted_s} of {duration_s} s, and for {recovery_s:.0f} s after "
                              f"the viewers left; the title was {state}; {failed_count} of {seek_count} seeks failed")


run_check(check_archive)
