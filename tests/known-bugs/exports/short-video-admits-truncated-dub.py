"""media.md: an `--audio` file is refused if it is shorter than the film and than its header declares.

The film lasts 20 s, and its picture ends after 5 s, as with a still image. The dub is the first half of a FLAC file. With
--control, the picture lasts as long as the sound.
"""
from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, generate_tone, run_check, run_ffmpeg


def check_dub(directory):
    source, film = generate_film(directory / "source.mp4", 20, bit_rate="50k"), directory / "film.mkv"
    run_ffmpeg("-t", 20 if IS_CONTROL else 5, "-i", source, "-i", source, "-map", "0:v", "-map", "1:a", "-c", "copy", film)
    dub = generate_tone(directory / "fr.flac", 900, 20)
    dub.write_bytes(dub.read_bytes()[:dub.stat().st_size // 2])
    with Cluster(directory) as cluster:
        reply = cluster.create_device().try_command("upload", film, "--audio", f"fr={dub}")
    if reply["exit_code"] == 0:
        raise PromiseBroken("the truncated dub is saved")
    if "fr.flac" not in reply["error"]:
        raise RuntimeError(reply["error"])
    return "the truncated dub is refused"


run_check(check_dub)
