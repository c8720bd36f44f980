"""Creates QuickTime masters with a declared channel layout, and measures where each channel is saved."""
import struct
import subprocess

import numpy

from client_harness import generate_film, run_ffmpeg

FREQUENCIES_HZ = [40, 50, 60, 70, 80, 90, 100, 110]
AMPLITUDE = 0.1
LAYOUT_NAMES = {2: "stereo", 3: "3.0", 4: "quad", 5: "5.0", 6: "5.1", 7: "6.1", 8: "7.1"}


def create_master(path, channel_count, labels=(), tag=0):
    """Channel N has the tone FREQUENCIES_HZ[N - 1]. `labels` and `tag` are Core Audio's."""
    tones = "|".join(f"{AMPLITUDE}*sin(2*PI*{frequency_hz}*t)" for frequency_hz in FREQUENCIES_HZ[:channel_count])
    run_ffmpeg("-i", generate_film(path.with_suffix(".mp4"), duration_s=4), "-f", "lavfi", "-i",
               f"aevalsrc={tones}:c={LAYOUT_NAMES[channel_count]}:s=48000:d=4", "-map", "0:v", "-map", 1,
               "-c:v", "copy", "-c:a", "pcm_s16le", path)
    data = bytearray(path.read_bytes())
    movie_offset = data.rfind(b"moov") - 4
    offset = data.find(b"chan", movie_offset) - 4
    old_length, = struct.unpack_from(">I", data, offset)
    body = struct.pack(">4I", 0, tag << 16 | channel_count if tag else 0, 0, len(labels))
    body += b"".join(struct.pack(">5I", label, 0, 0, 0, 0) for label in labels)
    box = struct.pack(">I", 8 + len(body)) + b"chan" + body
    parents = [data.rfind(name, movie_offset, offset) - 4 for name in [b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stsd"]]
    # The sample entry follows the 16 bytes of the header of `stsd`.
    for parent_offset in [*parents, parents[-1] + 16]:
        length, = struct.unpack_from(">I", data, parent_offset)
        struct.pack_into(">I", data, parent_offset, length + len(box) - old_length)
    data[offset:offset + old_length] = box
    path.write_bytes(data)
    return path


def measure_routing(path):
    """Returns, for each channel of `path`, the gain of each source channel by its number."""
    probe = ["ffprobe", "-v", "error", "-select_streams", "a:0", "-show_entries", "stream=channels", "-of", "csv=p=0", path]
    channel_count = int(subprocess.check_output(probe, text=True).strip(",\n"))
    samples = numpy.frombuffer(run_ffmpeg("-i", path, "-map", "0:a:0", "-f", "f32le", "-ar", 48000, "-"), "f4")
    spectrum = numpy.abs(numpy.fft.rfft(samples.reshape(-1, channel_count)[48000:96000], axis=0)) / 24000 / AMPLITUDE
    return [{index + 1: round(float(gain), 2) for index, gain in enumerate(spectrum[FREQUENCIES_HZ, channel]) if gain > 0.05}
            for channel in range(channel_count)]


def save_and_measure(device, master):
    """Returns the routing of the saved film, or None if `upload` refuses the master."""
    reply, output = device.try_command("upload", master), master.with_suffix(".saved.mp4")
    if reply["exit_code"] != 0:
        return None
    device.run_command("download", reply["link"], "--output", output)
    return measure_routing(output)
