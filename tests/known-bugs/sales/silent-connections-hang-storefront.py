#!/usr/bin/env python3
"""SI4, journal/postgres-deadlines.md: the storefront answers within seconds while PostgreSQL accepts new connections.

The instances reach PostgreSQL through one address, as with a TCP load balancer. Its open connections go silent, as when their
server stalls and another takes over. New connections work at once.
--control: no connection goes silent.
"""
import concurrent.futures

from sales_support import *

DURATION_S, MAX_OUTAGE_S = 75, 20


def check_promise(cluster):
    cluster.stop_storefront()
    for index in range(len(cluster.instances)):
        shutil.rmtree(cluster.get_data_directory(index))
    server, proxy = PostgresServer(cluster.directory, 15431), FaultProxy(15430, 15431)
    server.start_primary()
    try:
        cluster.database_options = ["--database-url", "postgres://blindcast@127.0.0.1:15430/postgres"]
        cluster.instances = [None, None]
        cluster.start_storefront()
        start_site(cluster, [PORT, PORT + 1])
        title = cluster.upload_film()
        cluster.run_command("publish", title, "--offer", "film=4")
        get_status = lambda _: send_request("GET", f"/api/titles/{title}/rentals", port=SITE_PORT)[0]
        with concurrent.futures.ThreadPoolExecutor(200) as executor:
            with concurrent.futures.ThreadPoolExecutor(60) as burst:
                require(set(burst.map(get_status, range(600))) == {200}, "a request failed before the fault")
            if not IS_CONTROL:
                proxy.freeze_connections()
            futures = []
            for index in range(DURATION_S * 2):
                futures.append(executor.submit(measure_call, get_status, index))
                time.sleep(0.5)
        results = [future.result() for future in futures]
        failures = [(index / 2, *result) for index, result in enumerate(results) if result[0] != 200 or result[1] > 8]
        last_s = max((each[0] for each in failures), default=0)
        return last_s <= MAX_OUTAGE_S, (f"{len(failures)} of {len(results)} requests failed or took over 8 s ({ {each[1] for each in failures} }), the last of "
                                        f"which began {last_s} s after the fault; the slowest took {max(each[1] for each in results)} s")
    finally:
        server.kill_server()


run_test(check_promise)
