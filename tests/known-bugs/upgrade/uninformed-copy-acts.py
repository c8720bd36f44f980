#!/usr/bin/env python3
"""A confirmed purchase stays.

After a failover a viewer pays. Both machines stop, and only the former primary boots. An instance with an empty data directory starts,
and a second viewer pays. The promoted server then boots, and the operator chooses it with the statement that /healthz names.
--control: the second viewer pays after that boot.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    primary.kill_server()
    standby.promote_standby()
    require(wait_for_health(), "no failover")
    viewers = [buy_film(cluster, title)]
    cluster.stop_storefront()
    standby.kill_server()
    shutil.rmtree(cluster.get_data_directory())
    restart_server(primary)
    cluster.start_storefront()
    time.sleep(2)
    if not IS_CONTROL:
        viewers.append(buy_film(cluster, title))
    restart_server(standby)
    if not IS_CONTROL:
        require(wait_until(lambda: "UPDATE" in get_health()[1], 20), "the instance has chosen one of two hosts with purchases")
        standby.query_value("UPDATE" + get_health()[1].split("UPDATE")[1].splitlines()[0])
    require(wait_until(lambda: viewers[0].get_access(title)["link"], 20), "the instance does not use the promoted server")
    if IS_CONTROL:
        viewers.append(buy_film(cluster, title))
    has_link = bool(viewers[1].get_access(title)["link"])
    return has_link, f"the second buyer gets a link: {has_link}; /healthz: {get_health()}"


run_with_servers(check_promise, has_stripe=False)
