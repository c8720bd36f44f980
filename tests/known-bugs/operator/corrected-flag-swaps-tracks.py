#!/usr/bin/env python3
"""UP10: a stream of a new export replaces its own track, also if a flag "was only added or omitted" (command-line.md).

The first export flags both untitled English subtitle streams for the hearing impaired. The second has the same order and corrected
cues, and omits the first stream's flag. With --control, it keeps both flags.
"""
import re
import subprocess
import sys

from upgrade_harness import IS_CONTROL, Cluster, run_test


def create_export(directory, number, first_flag):
    for text in ("Dialogue", "Captions"):
        (directory / f"{text}.srt").write_text(f"1\n00:00:00,500 --> 00:00:01,500\n{text}{number}\n")
    path = directory / f"export-{number}.mkv"
    subprocess.run(f"ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=160x90:d=2 -i {directory}/Dialogue.srt -i {directory}/Captions.srt "
                   f"-map 0 -map 1 -map 2 -metadata:s language=eng -disposition:s:0 {first_flag} -disposition:s:1 hearing_impaired "
                   f"-c:v libx264 {path}".split(), check=True)
    return path


def check_promise(directory):
    cluster = Cluster(directory)
    title_id = cluster.require_command("upload", create_export(directory, 1, "hearing_impaired"))["title_id"]
    export = create_export(directory, 2, "hearing_impaired" if IS_CONTROL else "0")
    reply = cluster.require_command("upload", export, "--revision-of", title_id)
    expected, actual = {"subtitle:eng": "Dialogue2", "subtitle:eng:2": "Captions2"}, {}
    for index, name in enumerate(expected):
        path = directory / f"track-{index}.vtt"
        cluster.require_command("download", reply["link"], "--track", name, "-o", path)
        actual[name] = re.search(r"-->.*\n(.*)", path.read_text())[1]
    return actual == expected, f"expected {expected}, actual {actual}; notes: {reply['stderr']!r}"


run_test(check_promise)
