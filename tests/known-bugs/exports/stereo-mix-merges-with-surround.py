"""ME4, CHANGELOG: of a PCM stream with several labeled mixes, one mix is saved.

A QuickTime master has a stereo mix on channels 1 and 2, and a 5.1 mix on channels 3 to 8: L R L R C LFE Ls Rs.
With --control, the 5.1 mix comes first.
"""
from channel_layouts import create_master, save_and_measure
from client_harness import IS_CONTROL, Cluster, PromiseBroken, run_check


def check_mix(directory):
    labels = [1, 2, 3, 4, 5, 6, 1, 2] if IS_CONTROL else [1, 2, 1, 2, 3, 4, 5, 6]
    mixes = [{1, 2, 3, 4, 5, 6}, {7, 8}] if IS_CONTROL else [{1, 2}, {3, 4, 5, 6, 7, 8}]
    with Cluster(directory) as cluster:
        routing = save_and_measure(cluster.create_device(), create_master(directory / "master.mov", 8, labels))
    if routing is not None and set().union(*routing) not in mixes:
        raise PromiseBroken(f"the mixes are the channels {mixes}, but the saved speakers have {routing}")
    return f"the saved speakers have {routing}"


run_check(check_mix)
