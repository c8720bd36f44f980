#!/usr/bin/env python3
"""Only one database acts: once a copy has taken over, the former one sells nothing, and a confirmed purchase stays.

Two instances behind the packaged nginx site name a primary and its standby in their URL. The primary's machine dies, the
standby is promoted, and a viewer pays. The machine then boots, which starts its PostgreSQL, and one instance is restarted.
--control: the machine stays down. --synchronous: the primary has the recommended `synchronous_standby_names`.
"""
from sales_support import *

PRIMARY_PORT, STANDBY_PORT = 15432, 15433


def check_promise(cluster):
    primary, standby = (PostgresServer(cluster.directory, port) for port in (PRIMARY_PORT, STANDBY_PORT))
    try:
        return run_failover(cluster, primary, standby)
    finally:
        primary.kill_server()
        standby.kill_server()


def run_failover(cluster, primary, standby):
    cluster.stop_storefront()
    shutil.rmtree(cluster.get_data_directory())
    primary.start_primary()
    standby.start_standby(PRIMARY_PORT)
    if "--synchronous" in sys.argv:
        primary.query_value("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'")
        primary.query_value("SELECT pg_reload_conf()")
    site_url = f"http://127.0.0.1:{SITE_PORT}"
    cluster.database_options = ["--database-url", f"postgres://blindcast@127.0.0.1:{PRIMARY_PORT},127.0.0.1:{STANDBY_PORT}/postgres"]
    cluster.options = [f"--public-url={site_url}" if each.startswith("--public-url") else each for each in cluster.options]
    cluster.instances, cluster.environment["BLINDCAST_STOREFRONT"] = [None, None], site_url
    cluster.start_storefront()
    start_site(cluster, [PORT, PORT + 1])
    title = cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4")
    codes = cluster.run_command("voucher", title, "--count", 30)["codes"]
    time.sleep(4)
    primary.kill_server()
    standby.promote_standby()
    require(wait_until(lambda: all(send_request("GET", "/healthz", port=PORT + index)[0] == 200 for index in range(2)), 30),
            "the instances did not fail over")
    time.sleep(5)
    if not IS_CONTROL:
        (primary.directory / "postmaster.pid").unlink()
        primary.start_server()
    cluster.instances[0].terminate()
    cluster.instances[0].wait()
    try:
        cluster.start_instance(0)
    except HarnessError as error:
        require(cluster.instances[0].poll() is None, "the instance has exited")
        return False, f"{error}, although the promoted primary accepts writes"
    # nginx avoids an instance for 30 s after a failure.
    time.sleep(35)
    buyers, reused_count = [], 0
    for code in codes:
        viewers = [Viewer(cluster, SITE_PORT) for _ in range(3)]
        accepted = [viewer for viewer in viewers if viewer.claim_offer(f"{title}:film", code) == 200]
        buyers, reused_count = buyers + accepted, reused_count + (len(accepted) > 1)
        time.sleep(1)
    missing_count = sum(not all(viewer.get_access(title)["link"] for _ in range(4)) for viewer in buyers)
    rental_counts = [server.query_value("SELECT count(*) FROM rentals") or "down" for server in (primary, standby)]
    health = [str(send_request("GET", "/healthz", port=PORT + index)[1]).strip()[:150] for index in range(2)]
    require(buyers, f"nothing was sold; /healthz: {health}")
    return not missing_count and not reused_count, (
        f"{missing_count} of {len(buyers)} confirmed rentals were refused a link; {reused_count} of {len(codes)} vouchers worked "
        f"twice; the former and the promoted primary have {rental_counts} rentals; /healthz: {health}")


run_test(check_promise)
