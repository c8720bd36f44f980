"""ME4, UP12: a complete audio file can be added as a dub.

`ffmpeg -t 6 -c copy` trims a FLAC file to the film's length, and keeps the source's sample count in STREAMINFO. Every
frame of the result is whole, and it covers the film. With --control, ffmpeg encodes the trimmed file.
"""
from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, generate_tone, run_check, run_ffmpeg


def check_dub(directory):
    dub = directory / "dub.flac"
    run_ffmpeg("-i", generate_tone(directory / "long.flac", 600, 20), "-t", 6, "-c", "flac" if IS_CONTROL else "copy", dub)
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        title_id = device.run_command("upload", generate_film(directory / "film.mp4", 6))["title_id"]
        reply = device.try_command("edit", title_id, "--audio", f"fr={dub}")
    if reply["exit_code"] != 0:
        raise PromiseBroken(reply["error"])
    return "the dub is saved"


run_check(check_dub)
