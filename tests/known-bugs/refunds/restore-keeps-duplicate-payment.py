#!/usr/bin/env python3
"""SF9: a duplicate payment is refunded. Only a payment that was admitted stays admitted.

A viewer opens a chapter's payment page, and then rents the whole film. The storefront dies. While it is down, the viewer
pays on the first page, and Stripe's event fails. A current backup is restored, and Stripe repeats the event.
--control: the storefront restarts without a restore.
"""

from money_harness import *


def check_promise(cluster):
    stripe, title, viewer = cluster.stripe, cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", title, "--offer", "film=10", "--offer", "chapters=2")
    chapter = viewer.open_payment_page(f"{title}:chapter:1")
    viewer.buy_offer(f"{title}:film")
    backup = cluster.create_backup()
    cluster.stop_storefront(signal.SIGKILL)
    time.sleep(2)
    stripe.submit_payment(chapter)
    event = stripe.create_event("checkout.session.completed", chapter)
    if not IS_CONTROL:
        cluster.replace_database(backup)
    cluster.start_storefront()
    require(wait_until(lambda: stripe.deliver_event(event) == 204, 15, 1), "the event was refused")
    refunded = wait_until(lambda: stripe.sum_refunds(chapter), 25) or 0
    return refunded == 200, f"{refunded} of the duplicate's 200 cents are refunded"


run_test(check_promise)
