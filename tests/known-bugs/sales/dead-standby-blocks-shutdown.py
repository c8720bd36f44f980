#!/usr/bin/env python3
"""SI4: an instance stops after SIGTERM, so that a restart ends, also while no synchronous standby answers.

--control: the standby keeps running.
"""
from sales_support import *

MAX_DURATION_S = 45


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
        cluster.instances = [None]
        cluster.start_storefront()
        if not IS_CONTROL:
            standby.kill_server()
        time.sleep(8)
        instance = cluster.instances[0]
        instance.terminate()
        has_exited, duration_s = measure_call(wait_until, lambda: instance.poll() is not None, MAX_DURATION_S)
        with socket.socket() as probe:
            is_listening = probe.connect_ex(("127.0.0.1", PORT)) == 0
        return bool(has_exited), f"{duration_s} s after SIGTERM, the instance has exited: {bool(has_exited)}; it listens: {is_listening}"
    finally:
        primary.kill_server()
        standby.kill_server()


run_test(check_promise)
