"""ME4, media.md: a film's sound is saved, and the note names each channel that is left out.

Each master has one PCM stream with two channels of different sound, such as two microphones. Its labels repeat a speaker,
or give one channel none. With --control, they are left and right.
"""
from channel_layouts import create_master, measure_routing
from client_harness import IS_CONTROL, Cluster, PromiseBroken, run_check

CASES = {"L R": [1, 2]} if IS_CONTROL else {"C C": [3, 3], "C Mono": [3, 42], "L Discrete": [1, 400], "L L": [1, 1]}


def check_channels(directory):
    failures = []
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        for index, (name, labels) in enumerate(CASES.items()):
            reply = device.run_command("upload", create_master(directory / f"master-{index}.mov", 2, labels))
            device.run_command("download", reply["link"], "--output", directory / f"saved-{index}.mp4")
            routing = measure_routing(directory / f"saved-{index}.mp4")
            gains = [max(channel.get(number, 0) for channel in routing) for number in [1, 2]]
            if gains[0] < 0.45 or (gains[1] < 0.45 and "without" not in reply["stderr"]):
                failures.append(f"{name}: the channels have the gains {gains}")
    if failures:
        raise PromiseBroken("; ".join(failures))
    return "both channels are saved"


run_check(check_channels)
