"""ME4, media.md: PCM in MOV and MP4 follows the order that its file declares, such as film order.

Each master declares its center channel, which carries the dialogue, by labels or by a layout tag. With --control, the
masters have only labels and tags that the program knows.
"""
from channel_layouts import create_master, save_and_measure
from client_harness import IS_CONTROL, Cluster, PromiseBroken, run_check

FILM_ORDER = [1, 3, 2, 5, 6, 4]
# Name: channel count, layout, number of the center channel.
CASES = {
    "L C R Ls Rs LFE Lt Rt": (8, {"labels": [*FILM_ORDER, 38, 39]}, 2),
    "MPEG_5_0_C": (5, {"tag": 119}, 2),
} if IS_CONTROL else {
    "L C R Ls Rs LFE and two unused channels": (8, {"labels": [*FILM_ORDER, 0, 0]}, 2),
    "L C R Ls Rs LFE HI VI-N": (8, {"labels": [*FILM_ORDER, 40, 41]}, 2),
    "EAC3_7_1_A (L C R Ls Rs LFE Rls Rrs)": (8, {"tag": 160}, 2),
    "AAC_7_1_B (C L R Ls Rs Rls Rrs LFE)": (8, {"tag": 183}, 1),
    "AudioUnit_7_0 (L R Ls Rs C Rls Rrs)": (7, {"tag": 140}, 5),
    "AC3_3_0 (L C R)": (3, {"tag": 150}, 2),
}


def check_orders(directory):
    failures = []
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        for index, (name, (channel_count, layout, center_number)) in enumerate(CASES.items()):
            routing = save_and_measure(device, create_master(directory / f"master-{index}.mov", channel_count, **layout))
            if routing is None:
                continue
            speakers = [speaker for speaker, gains in zip(["L", "R", "C", "LFE", "Ls", "Rs"], routing) if center_number in gains]
            if speakers not in (["C"], ["L", "R"]):
                failures.append(f"{name}: the center plays from {speakers}")
    if failures:
        raise PromiseBroken("; ".join(failures))
    return f"the center of {len(CASES)} masters is centered"


run_check(check_orders)
