"""command-line.md, "Repairing a title": a repair restores what its files yield, also for the exports that inherit it.

Revision 1 is a re-encoded film with a subtitle file. The latest revision is another export, which inherits that track.
The packs of revision 1 are lost, and its command is repeated with another build of ffmpeg, whose directory is in
BLINDCAST_OTHER_FFMPEG_DIR. With --control, the build is the same.
"""
import os

from client_harness import generate_film, generate_subtitles, run_ffmpeg
from recovery_harness import IS_CONTROL, log_step, require, run_scenario, start_nodes, stop_nodes, wait_until


def run_test(cluster):
    directory = cluster.directory
    master, output_path = directory / "master.mov", directory / "fr.vtt"
    run_ffmpeg("-i", generate_film(directory / "source.mp4", duration_s=3), "-c:v", "mjpeg",
               "-pix_fmt", "yuvj444p", "-c:a", "copy", master)
    command = ["upload", master, "--subtitle", f"fr={generate_subtitles(directory / 'fr.srt', 'text')}"]
    first = cluster.check(*command)
    lost_names = {name for tab in cluster.tabs for name in tab.list_packs()}
    latest = cluster.check("upload", generate_film(directory / "export.mp4", duration_s=3, seed=2), "--revision-of", first["title_id"])
    require(first["epoch"] == latest["epoch"], "the export has other keys")
    stop_nodes(cluster.tabs)
    for tab in cluster.tabs:
        for name in lost_names:
            (tab.directory / name).unlink(missing_ok=True)
    start_nodes(cluster.tabs)

    def download_subtitles():
        return cluster.run("download", latest["link"], "--track", "subtitle:fr", "--output", output_path, timeout_s=15)["ok"]

    require(not download_subtitles(), "the subtitles are not lost")
    path = os.environ["PATH"] if IS_CONTROL else f"{os.environ['BLINDCAST_OTHER_FFMPEG_DIR']}:{os.environ['PATH']}"
    log_step("repair")
    reply = cluster.run(*command, environment={"PATH": path}, timeout_s=400)
    log_step(reply.get("error"))
    is_restored = bool(wait_until(download_subtitles, 10))
    return is_restored, f"the latest revision's subtitles are {'restored' if is_restored else 'still lost'}: {reply.get('error')}"


run_scenario(run_test, router_count=1, archive_count=0)
