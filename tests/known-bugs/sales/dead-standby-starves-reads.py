#!/usr/bin/env python3
"""SI4, journal/postgres-deadlines.md: without the synchronous standby, renters get links, and checkouts are refused within seconds.

Two instances share a primary whose only synchronous standby is killed. Each gets a checkout and a request for a link
every second for 30 s. The outcome depends on which commits are held, so about one run in four passes.
--control: the standby keeps running.
"""
import concurrent.futures

from sales_support import *

MAX_DURATION_S = 25


def check_promise(cluster):
    cluster.stop_storefront()
    shutil.rmtree(cluster.get_data_directory(0))
    primary, standby = PostgresServer(cluster.directory, 15431), PostgresServer(cluster.directory, 15432)
    try:
        primary.start_primary()
        standby.start_standby(15431)
        primary.query_value("ALTER SYSTEM SET synchronous_standby_names = '*'")
        primary.query_value("SELECT pg_reload_conf()")
        cluster.database_options = ["--database-url", "postgres://blindcast@127.0.0.1:15431/postgres"]
        cluster.instances = [None, None]
        cluster.start_storefront()
        title = cluster.upload_film()
        cluster.run_command("publish", title, "--offer", "film=4")
        renters, buyers = ([Viewer(cluster, PORT + index % 2) for index in range(60)] for _ in range(2))
        for renter in renters:
            renter.buy_offer(f"{title}:film")

        def start_checkout(viewer):
            try:
                path = f"/api/offers/{title}:film/checkout"
                return send_request("GET", path, None, {"Cookie": viewer.cookie}, viewer.port, MAX_DURATION_S)[0]
            except TimeoutError:
                return "timeout"

        if not IS_CONTROL:
            standby.kill_server()
        with concurrent.futures.ThreadPoolExecutor(200) as executor:
            futures, links = [], []
            for renter, buyer in zip(renters, buyers):
                links.append(executor.submit(measure_call, lambda viewer: bool(viewer.get_access(title)["link"]), renter))
                futures.append(executor.submit(measure_call, start_checkout, buyer))
                time.sleep(0.5)
        results, links = [future.result() for future in futures], [future.result() for future in links]
        counts = [sum(status == "timeout" for status, _ in results[index::2]) for index in range(2)]
        return not any(counts) and all(each[0] for each in links), (
            f"of each instance's 30 checkouts, {counts} got no answer within {MAX_DURATION_S} s; the slowest took "
                                 f"{max(each[1] for each in results)} s; {sum(each[0] for each in links)} of 60 links were issued, "
                                 f"the slowest in {max(each[1] for each in links)} s")
    finally:
        primary.kill_server()
        standby.kill_server()


run_test(check_promise)
