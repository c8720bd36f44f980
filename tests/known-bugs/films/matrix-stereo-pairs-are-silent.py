"""ME1, ME4: a master's sound is saved, or reported as left out.

A QuickTime master has one PCM stream with two matrix-encoded pairs, labeled Lt Rt Lt Rt (the mix, then music and
effects). With --control, the labels are L R Lt Rt.
"""
import array
import struct

from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, run_check, run_ffmpeg


def set_channel_labels(path, labels):
    """Replace the `chan` box of the last track. `moov` must follow the samples."""
    data = bytearray(path.read_bytes())
    movie_offset = data.rfind(b"moov") - 4
    offset = data.find(b"chan", movie_offset) - 4
    old_length, = struct.unpack_from(">I", data, offset)
    body = struct.pack(">4I", 0, 0, 0, len(labels)) + b"".join(struct.pack(">5I", label, 0, 0, 0, 0) for label in labels)
    box = struct.pack(">I", 8 + len(body)) + b"chan" + body
    for name in [b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stsd", b"sowt"]:
        parent_offset = data.rfind(name, movie_offset, offset) - 4
        length, = struct.unpack_from(">I", data, parent_offset)
        struct.pack_into(">I", data, parent_offset, length + len(box) - old_length)
    data[offset:offset + old_length] = box
    path.write_bytes(data)


def measure_peak(path):
    return max(array.array("f", run_ffmpeg("-i", path, "-vn", "-f", "f32le", "-")))


def check_sound(directory):
    master, output = directory / "master.mov", directory / "download.mp4"
    tones = "|".join(f"0.3*sin(2*PI*{frequency_hz}*t)" for frequency_hz in [300, 400, 500, 600])
    run_ffmpeg("-i", generate_film(directory / "film.mp4", duration_s=4), "-f", "lavfi", "-i",
               f"aevalsrc={tones}:c=quad:s=48000:d=4", "-map", "0:v", "-map", 1, "-c:v", "copy", "-c:a", "pcm_s16le", master)
    set_channel_labels(master, [1, 2, 38, 39] if IS_CONTROL else [38, 39, 38, 39])
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        reply = device.try_command("upload", master)
        if reply["exit_code"] != 0:
            return f"upload refused the master: {reply['error']}"
        device.run_command("download", device.run_command("grant", reply["title_id"])["link"], "--output", output)
    result = f"the source's peak is {measure_peak(master):.3f}, and the saved film's {measure_peak(output):.3f}"
    if measure_peak(output) < 0.05:
        raise PromiseBroken(f"upload exited with 0; {result}")
    return result


run_check(check_sound)
