#!/usr/bin/env python3
"""SF7, SF11: a renter whose rental does not move can play or rent the new version.

The new version has another picture of the same size and length, and lacks the rented version's dub.
--control: the dub stays, so the rental moves.
"""

from harness import *


def check_promise(cluster):
    dub = cluster.directory / "dub.m4a"
    run_ffmpeg("-f", "lavfi", "-i", "sine=f=900:d=12:r=48000", dub)
    title = cluster.upload_film("--audio", f"de={dub}")
    cluster.run_command("publish", title, "--offer", "film=4")
    viewer = Viewer()
    viewer.buy_offer(title, "film")
    old_revision = viewer.get_access(title)["revision"]
    options = ["--audio", f"de={dub}"] if IS_CONTROL else ["--remove-track", "audio:de"]
    cluster.upload_film("--revision-of", title, *options, film=cluster.create_film(["white", "yellow", "cyan"]))
    cluster.run_command("publish", title, "--latest")
    has_new_version = any(version["revision"] != old_revision for version in viewer.get_access(title)["versions"])
    status, _ = viewer.start_checkout(title, "film")
    return has_new_version != (status == 303), f"the viewer has the new version: {has_new_version}; its checkout gets status {status}"


run_test(check_promise)
