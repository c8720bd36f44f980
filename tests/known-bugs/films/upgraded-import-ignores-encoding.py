"""IM3, ME9: `import` applies a corrected --subtitle-encoding, or fails.

Release 0.4.0 imports three rows with ru=windows-1252: a windows-1251 file, a UTF-8 file, and an embedded windows-1251
stream. After the upgrade, the import is repeated with ru=windows-1251. With --control, this release does both.
"""
from client_harness import (BINARY, IS_CONTROL, Cluster, PromiseBroken, generate_film, read_subtitle_text, run_check,
                            run_ffmpeg)
from previous_release import get_previous_binary

TEXT = "Да"


def check_encodings(directory):
    for seed, name in enumerate("abc"):
        generate_film(directory / f"{name}.mp4", duration_s=4, seed=seed)
    for encoding in ["cp1251", "utf8"]:
        (directory / f"{encoding}.srt").write_bytes(f"1\n00:00:01,000 --> 00:00:02,000\n{TEXT}\n".encode(encoding))
    run_ffmpeg("-i", directory / "c.mp4", "-i", directory / "cp1251.srt", "-c", "copy", "-metadata:s:s", "language=ru", directory / "c.mkv")
    catalog = directory / "catalog.csv"
    catalog.write_text("file,price,subtitles\na.mp4,3,ru=cp1251.srt\nb.mp4,3,ru=utf8.srt\nc.mkv,3,\n")
    with Cluster(directory, binary=BINARY if IS_CONTROL else get_previous_binary()) as cluster:
        titles = cluster.create_device().run_command("import", catalog, "--subtitle-encoding=ru=windows-1252")["titles"]
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        reply = device.try_command("import", catalog, "--subtitle-encoding=ru=windows-1251")
        texts = [read_subtitle_text(device, title["title_id"], "subtitle:ru") for title in titles]
    result = f"import exited with {reply['exit_code']}, and the texts are {texts}"
    if reply["exit_code"] == 0 and texts != [TEXT] * 3:
        raise PromiseBroken(result)
    return result


run_check(check_encodings)
