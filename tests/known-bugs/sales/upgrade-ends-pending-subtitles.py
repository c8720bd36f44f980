#!/usr/bin/env python3
"""UG1, SF9: subtitles that were ordered in 0.4.0 play after the upgrade, or are refunded.

A renter of the first version pays for the subtitles of a second one, which has another dub, by a bank debit that
completes after the upgrade. --restore: the viewer pays at once, and after the upgrade an earlier backup is restored.
--control: there is no upgrade. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from sales_support import *


def check_promise(cluster):
    title, viewer, subtitles = cluster.upload_film(), Viewer(cluster), cluster.directory / "en.srt"
    subtitles.write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")

    def create_dub(frequency):
        path = cluster.directory / f"dub{frequency}.m4a"
        subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", f"sine=f={frequency}:d=12:r=48000", path], check=True)
        return path

    def has_subtitles(revision):
        path = cluster.directory / f"{secrets.token_hex(4)}.mkv"
        cluster.run_command("download", viewer.get_access(title, revision=revision)["link"], "-o", path)
        return b"subtitle" in subprocess.check_output(["ffprobe", "-v", "error", "-show_entries", "stream=codec_type", path])

    can_play_subtitles = lambda: any(has_subtitles(version["revision"]) for version in viewer.get_access(title)["versions"])
    cluster.run_command("edit", title, "--audio", f"de={create_dub(900)}")
    cluster.run_command("publish", title, "--offer", "film=4")
    viewer.buy_offer(f"{title}:film")
    cluster.run_command("edit", title, "--remove-track", "audio:de", "--audio", f"fr={create_dub(700)}", "--subtitle", f"en={subtitles}")
    cluster.run_command("publish", title, "--latest", "--offer", "subtitle:en=1")
    uses_restore, backup = "--restore" in sys.argv, cluster.create_backup()
    session = cluster.stripe.pay_session(viewer.open_payment_page(f"{title}:subtitle:en"), is_paid=uses_restore)
    time.sleep(4)
    if not IS_CONTROL:
        upgrade_release(cluster)
    cluster.restore_backup(backup) if uses_restore else cluster.stripe.complete_debit(session)
    time.sleep(12)
    is_playing, refunded = can_play_subtitles(), cluster.stripe.sum_refunds(session)
    return is_playing or refunded > 0, f"a link has the subtitles: {is_playing}; {refunded} of {session['amount_total']} are refunded"


use_previous_release()
run_test(check_promise)
