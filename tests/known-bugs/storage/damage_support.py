"""Faults and observations for the scripts about the title state `damaged`."""

from storage_harness import *


def damage_record(path, offset):
    flip_bit(path, get_record_prefix_length(path) + min(int(path.stem.split("-")[2]) - 1, offset))


def fill_disk(tab):
    """Move the stopped tab's directory to a tmpfs without free space."""
    copy = Path(f"{tab.directory}.copy")
    shutil.copytree(tab.directory, copy)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={tab.measure_pack_bytes() + 8 * MIB}", "tmpfs", tab.directory], check=True)
    shutil.copytree(copy, tab.directory, dirs_exist_ok=True)
    shutil.rmtree(copy)
    subprocess.run(["dd", "if=/dev/zero", f"of={tab.directory}/filler", "bs=4096"], stderr=subprocess.DEVNULL)
