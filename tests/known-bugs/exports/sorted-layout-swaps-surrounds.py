"""ME4, media.md: PCM in MOV and MP4 follows the order that its file declares.

The masters have Core Audio's standard tags for 6.1 and for 7.1 with five front speakers. In both, channel 5 is the left
surround and channel 6 the right one. With --control, they have other tags with the same two channels.
"""
from channel_layouts import create_master, save_and_measure
from client_harness import IS_CONTROL, Cluster, PromiseBroken, run_check

CASES = ({"MPEG_7_1_C": (8, 128), "SMPTE_DTV": (8, 130)} if IS_CONTROL else
         {"MPEG_6_1_A (L R C LFE Ls Rs Cs)": (7, 125), "MPEG_7_1_A (L R C LFE Ls Rs Lc Rc)": (8, 126)})


def check_surrounds(directory):
    failures = []
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        for name, (channel_count, tag) in CASES.items():
            routing = save_and_measure(device, create_master(directory / f"master-{tag}.mov", channel_count, tag=tag))
            speakers = [[speaker for speaker, gains in zip(["L", "R", "C", "LFE", "Ls", "Rs"], routing) if number in gains]
                        for number in [5, 6]]
            if speakers != [["Ls"], ["Rs"]]:
                failures.append(f"{name}: Ls plays from {speakers[0]} and Rs from {speakers[1]}")
    if failures:
        raise PromiseBroken("; ".join(failures))
    return "the surrounds play from their speakers"


run_check(check_surrounds)
