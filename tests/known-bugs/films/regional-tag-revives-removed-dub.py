"""UP10, UP18: the stream of a track that its owner removed stays out of the next export.

Release 0.4.0 saves a Matroska film with a dub tagged pt-BR, and `edit` removes the dub. After the upgrade, a recut
with the same streams and tags is saved and published. With --control, the tag is pt. Needs mkvmerge.
"""
import subprocess

from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, generate_tone, run_check
from previous_release import get_previous_binary


def generate_export(directory, duration_s):
    film = generate_film(directory / "film.mp4", duration_s, seed=duration_s, frequency_hz=400 + duration_s)
    dub, path = generate_tone(directory / "dub.m4a", 600 + duration_s, duration_s), directory / f"{duration_s}.mkv"
    subprocess.run(["mkvmerge", "-q", "-o", path, "--language", "1:en", film, "--language",
                    "0:pt" if IS_CONTROL else "0:pt-BR", "--default-track-flag", "0:0", dub], check=True)
    return path


def check_removal(directory):
    with Cluster(directory, binary=get_previous_binary()) as cluster:
        device = cluster.create_device()
        title_id = device.run_command("upload", generate_export(directory, 4))["title_id"]
        device.run_command("edit", title_id, "--remove-track", "audio:2")
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        reply = device.try_command("upload", generate_export(directory, 6), "--revision-of", title_id)
        device.run_command("publish", title_id, "--offer", "film=3")
        labels = cluster.fetch_listing(title_id)["audio_labels"]
    result = f"upload exited with {reply['exit_code']}, and the audio on sale is {labels}"
    if any("Portuguese" in label for label in labels):
        raise PromiseBroken(result)
    return result


run_check(check_removal)
