#!/usr/bin/env python3
"""UP9, SF2: a publication that the storefront reports as refused changes nothing.

Two instances run behind the packaged nginx site. One is killed after it has committed a publication, before its reply reaches nginx.
--control: no instance is killed.
"""
from sales_support import *


def check_promise(cluster):
    title = cluster.upload_film()
    cluster.run_command("publish", title, "--offer", "film=4")
    proxies, killed = [FaultProxy(PORT + 10 + index, PORT + index) for index in range(2)], []
    for index, proxy in enumerate(proxies):
        proxy.filter_request = lambda data: b"Second name" in data and not killed and not IS_CONTROL
        proxy.handle_reply = lambda index=index: (killed.append(index), cluster.instances[index].kill())
    start_site(cluster, [PORT + 10, PORT + 11])
    cluster.environment["BLINDCAST_STOREFRONT"] = f"http://127.0.0.1:{SITE_PORT}"
    error = cluster.try_command("publish", title, "--offer", "film=free", "--name", "Second name").get("error", "")
    require(IS_CONTROL or killed, "no instance was killed")
    name = send_request("GET", f"/api/titles/{title}", port=SITE_PORT)[1]["name"]
    return not ("refused" in error and name == "Second name"), f"the command's error is {error!r}, and the listing's name {name!r}"


run_test(check_promise, needs_postgres=True)
