"""The programs of release 0.4.0, whose built checkout is in BLINDCAST_0_4_0_DIR."""
import os
from pathlib import Path


def get_previous_binary():
    return str(Path(os.environ["BLINDCAST_0_4_0_DIR"]).resolve() / "target/release/blindcast")
