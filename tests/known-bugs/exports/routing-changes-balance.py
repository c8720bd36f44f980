"""ME4, media.md: a film's surround sound is mixed to 5.1, and keeps the balance between its main speakers.

Each master has tones of equal level. With --control, the layouts are ones that ffmpeg mixes.
"""
from channel_layouts import create_master, save_and_measure
from client_harness import IS_CONTROL, Cluster, PromiseBroken, run_check

# The channel count, the labels, the tag, and the numbers of the channels that are compared.
CASES = ({"MPEG_7_1_C": (8, [], 128, [1, 2, 3, 5, 6])} if IS_CONTROL else
         {"7.0 (L R C Ls Rs Lc Rc)": (7, [1, 2, 3, 5, 6, 7, 8], 0, [1, 2, 3, 4, 5]),
          "6.0 (L R C Ls Rs Cs)": (6, [1, 2, 3, 5, 6, 9], 0, [1, 2, 3, 4, 5]),
          "MPEG_6_1_A": (7, [], 125, [1, 2, 3, 5, 6]), "MPEG_7_1_A": (8, [], 126, [1, 2, 3, 5, 6])})


def check_balance(directory):
    failures = []
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        for index, (name, (channel_count, labels, tag, numbers)) in enumerate(CASES.items()):
            routing = save_and_measure(device, create_master(directory / f"master-{index}.mov", channel_count, labels, tag))
            gains = [max(channel.get(number, 0) for channel in routing) for number in numbers]
            # A difference of 3 dB is usual between side and back speakers.
            if max(gains) > 1.5 * min(gains):
                failures.append(f"{name}: L, R, C, Ls and Rs have the gains {gains}")
    if failures:
        raise PromiseBroken("; ".join(failures))
    return "the main speakers keep their balance"


run_check(check_balance)
