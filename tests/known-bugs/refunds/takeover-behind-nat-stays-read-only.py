#!/usr/bin/env python3
"""A restored storefront takes over when the operator points the public URL to it.

The backup is restored on a new machine while the former one still runs, so the copy is read-only. The operator stops the
former one and points the URL to the new machine. Viewers reach that, but it cannot reach its own public address, as
behind a NAT without hairpinning. It is then restarted.
--control: the former storefront stops before the copy starts. The NAT is the same.
"""

from public_proxy import *


def send_external_request(path, cookie=None):
    connection = http.client.HTTPConnection("127.0.0.1", PUBLIC_PORT, timeout=30, source_address=("127.0.0.2", 0))
    connection.request("GET", path, headers={"Cookie": cookie} if cookie else {})
    response = connection.getresponse()
    return response.status, response.read().decode().strip(), response.headers


def check_promise(cluster):
    proxy, title = start_public_proxy(cluster), cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4")
    backup = cluster.create_backup()
    if IS_CONTROL:
        cluster.stop_storefront()
    start_copy(cluster, backup)
    require(IS_CONTROL or wait_until(lambda: is_read_only(PORT + 1), 10), "the copy is not read-only")
    cluster.instances[0].terminate()
    cluster.instances[0].wait()
    proxy.refused_address, proxy.upstream_port = "127.0.0.1", PORT + 1
    time.sleep(10)
    cluster.stop_storefront()
    cluster.start_instance(1)
    time.sleep(15)
    cookie = send_external_request("/api/rentals")[2]["set-cookie"].split(";")[0]
    status, body, _ = send_external_request(f"/api/offers/{title}:film/checkout", cookie)
    return status == 303, f"at the public URL of the only running storefront, a checkout gets {status} {body}"


run_test(check_promise)
