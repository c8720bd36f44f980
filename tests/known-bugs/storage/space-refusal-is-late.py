#!/usr/bin/env python3
"""UP9: an upload that does not fit beside one directory archive is refused at once, with that cause.

Uploads fill four tabs until one is refused. The control stops before the tabs are full.
"""
from storage_harness import *


def test_uploads(directory):
    cluster = Cluster(directory, tab_count=4, quota_mib=24, has_archive=True)
    cluster.upload_file(8 * MIB)
    title_bytes = cluster.archives[0].measure_pack_bytes()
    for index in range(2 if IS_CONTROL else 12):
        reply = cluster.run_command("upload", "--raw", cluster.create_file(8 * MIB), timeout_s=240)
        if not reply["ok"]:
            defect = cluster.find_refusal_defect(reply, required_bytes=(index + 1 + 3) * title_bytes)
            return defect is None, f"upload {index + 2} failed after {reply['elapsed_s']} s, and {defect or 'the cause is true'}"
    return True, "every upload was saved"


run_test(test_uploads)
