#!/usr/bin/env python3
"""An owner can withdraw a film from sale.

The operator removes the owner from the cooperative. The owner tries `unpublish`, and a viewer starts a checkout.
--control: the owner stays a member.
"""
from sales_support import *


def check_promise(cluster):
    title = cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4")
    if not IS_CONTROL:
        cluster.run_command("member", "remove", cluster.run_command("member", "list")["members"][0]["key"])
    error = cluster.try_command("unpublish", title).get("error")
    status = Viewer(cluster).start_checkout(f"{title}:film")[0]
    return status != 303, f"unpublish: {error or 'succeeded'}; a checkout gets {status}"


run_test(check_promise)
