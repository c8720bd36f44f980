#!/usr/bin/env python3
"""SF5, PA3: `pass voucher` prints new codes, each of which opens the pass for its recipient.

Three codes are printed after a backup, and handed out. After a restore, three more are printed for other guests.
--control: the backup follows the first three codes.
"""
from sales_support import *


def check_promise(cluster):
    titles = [cluster.upload_film() for _ in range(2)]
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4", "--collections", "Season")
    pass_id = cluster.propose_pass(titles[0], "Season", "6", time.time() - 60, time.time() + 86400, "--vouchers", 10)
    create_codes = lambda: cluster.run_command("pass", "voucher", titles[0], pass_id, "--count", 3)["codes"]
    backup = None if IS_CONTROL else cluster.create_backup()
    first_codes = create_codes()
    cluster.restore_backup(backup or cluster.create_backup())
    time.sleep(5)
    second_codes = create_codes()
    first, second = ([Viewer(cluster).claim_offer(f"pass:{pass_id}", code) for code in codes] for codes in (first_codes, second_codes))
    return second == [200] * 3, (f"{len(set(first_codes) & set(second_codes))} of 3 new codes equal earlier ones; "
                                 f"the earlier guests got {first}, and the new ones {second}")


run_test(check_promise)
