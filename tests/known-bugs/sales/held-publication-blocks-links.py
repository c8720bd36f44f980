#!/usr/bin/env python3
"""SI4, docs/operator/storefront-instances.md: while no synchronous standby answers, viewers still get their links.

Two instances run behind the packaged nginx site. The only synchronous standby goes silent while an owner publishes titles one after another.
--control: no owner publishes.
"""
import concurrent.futures

from sales_support import *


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
        start_site(cluster, [PORT, PORT + 1])
        cluster.environment["BLINDCAST_STOREFRONT"] = f"http://127.0.0.1:{SITE_PORT}"
        title, other_title = cluster.upload_film(), cluster.upload_film()
        for each in (title, other_title):
            cluster.run_command("publish", each, "--offer", "film=4")
        renter = Viewer(cluster, SITE_PORT)
        renter.buy_offer(f"{title}:film")
        require(renter.get_access(title)["link"], "the renter gets no link before the fault")

        def publish_until_error():
            for index in range(1000):
                if error := cluster.try_command("publish", other_title, "--name", f"Name {index}").get("error"):
                    return error

        with concurrent.futures.ThreadPoolExecutor(20) as executor:
            publication = executor.submit(lambda: None if IS_CONTROL else publish_until_error())
            time.sleep(2)
            standby.send_signal(signal.SIGSTOP)
            time.sleep(6)
            futures = []
            for _ in range(10):
                futures.append(executor.submit(measure_call, renter.get_access, title))
                time.sleep(1)
            results = [future.result() for future in futures]
            lock_count = primary.query_value("SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) "
                                             "WHERE locktype = 'relation' AND mode = 'ExclusiveLock' AND granted AND wait_event = 'SyncRep'")
            standby.send_signal(signal.SIGCONT)
            error = publication.result()
        count = sum(bool(access["link"]) for access, _ in results)
        return count == 10, (f"{count} of 10 links were issued ({ {access.get('status', 200) for access, _ in results} }), the slowest answer "
                             f"took {max(each[1] for each in results)} s; {lock_count} held commits have the exclusive lock; "
                             f"the command's error is {error!r}")
    finally:
        primary.kill_server()
        standby.kill_server()


run_test(check_promise)
