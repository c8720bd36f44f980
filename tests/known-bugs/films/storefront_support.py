"""Adds a storefront and a Stripe mock to a cluster of recovery_harness."""

import money_harness
from money_harness import PORT, STRIPE_PORT, STRIPE_SECRET, URL, StripeMock, send_request
from recovery_harness import Node, require, wait_until

STRIPE_OPTIONS = [f"--stripe-api-url=http://127.0.0.1:{STRIPE_PORT}/", "--stripe-key=rk_live_mock",
                  f"--stripe-webhook-secret={STRIPE_SECRET}", f"--public-url={URL}"]


def is_storefront_listening():
    try:
        return bool(send_request("GET", "/healthz"))
    except OSError:
        return False


def start_storefront(storefront):
    storefront.start()
    require(wait_until(is_storefront_listening, 30, 0.05), f"the storefront did not start: {storefront.read_log()[-300:]}")


def add_storefront(cluster):
    """Starts a storefront on SQLite, sets `cluster.stripe`, and returns the storefront's node."""
    cluster.stripe, cluster.film_count = StripeMock(), 0
    cluster.environment.update(BLINDCAST_STOREFRONT=URL, TZ="UTC")
    directory = cluster.directory / "storefront"
    storefront = Node(cluster, "storefront", directory, [
        "storefront", "--data-dir", directory, "--listen", f"127.0.0.1:{PORT}", "--web-dir", "web/dist/storefront",
        *STRIPE_OPTIONS])
    cluster.other_nodes.append(storefront)
    start_storefront(storefront)
    return storefront


def create_film(cluster):
    return money_harness.Cluster.create_film(cluster)


def find_seek_error(cluster, link):
    """Returns None if `link` plays."""
    if not link:
        return "no link"
    return cluster.run("seek", link, "--time", 1, "-o", cluster.directory / "segment.mp4", timeout_s=30).get("error")
