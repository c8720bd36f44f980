#!/usr/bin/env python3
"""SF9: a duplicate payment starts no rental and is refunded, whatever one machine's clock has said.

A restored backup first starts with its clock a day ahead, and 5 s later with the correct clock. Afterwards a viewer opens
the payment pages of a chapter and of the film, and pays for the film and then for the chapter, which the film covers.
--control: the clock is correct at both starts.
"""

from month_harness import *


def check_promise(cluster):
    stripe, title = cluster.stripe, cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=10", "--offer", "chapters=2")
    time.sleep(4)
    backup = cluster.create_backup()
    cluster.stop_storefront(signal.SIGKILL)
    cluster.replace_database(backup, keeps_heartbeats=False)
    cluster.start_instance(0, environment=create_clock_environment(0 if IS_CONTROL else 86_400))
    time.sleep(5)
    cluster.stop_storefront()
    cluster.start_storefront()
    time.sleep(5)
    paths, answer_request = [], stripe.answer_request
    stripe.answer_request = lambda method, path, *rest: paths.append(path) or answer_request(method, path, *rest)
    time.sleep(10)
    idle_count, viewer = len(paths), Viewer(cluster)
    chapter = viewer.open_payment_page(f"{title}:chapter:1")
    viewer.buy_offer(f"{title}:film")
    stripe.pay_session(chapter)
    refunded = wait_until(lambda: stripe.sum_refunds(chapter), 25) or 0
    return refunded == 200 and idle_count == 0, (
        f"{refunded} of the duplicate's 200 cents are refunded; the idle storefront sent Stripe {idle_count} requests in 10 s")


run_test(check_promise)
