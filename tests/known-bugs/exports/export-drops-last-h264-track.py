"""media.md: HEVC always gets an H.264 rendition, "whatever the options", and its last one cannot be removed.

An HEVC film has the renditions 96p and 64p, and the owner removes 96p. Its next export is uploaded with --no-renditions.
With --control, the owner removes 64p.
"""
from client_harness import IS_CONTROL, Cluster, PromiseBroken, run_check, run_ffmpeg


def check_tracks(directory):
    paths = [directory / f"{name}.mp4" for name in ["first", "second"]]
    for duration_s, path in enumerate(paths, 3):
        run_ffmpeg("-f", "lavfi", "-i", f"testsrc2=s=160x96:r=25:d={duration_s}", "-c:v", "libx265",
                   "-x265-params", "log-level=error:keyint=25:open-gop=0:pools=2", path)
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        title_id = device.run_command("upload", paths[0], "--rendition=64p")["title_id"]
        device.run_command("edit", title_id, f"--remove-track=video:{64 if IS_CONTROL else 96}p")
        reply = device.try_command("upload", paths[1], "--revision-of", title_id, "--no-renditions")
        tracks = device.get_title(title_id)["tracks"]
    if len(tracks) < 2:
        raise PromiseBroken(f"upload exited with {reply['exit_code']}, and the tracks are {tracks}: {reply['stderr'][-400:]}")
    return f"the tracks are {tracks}"


run_check(check_tracks)
