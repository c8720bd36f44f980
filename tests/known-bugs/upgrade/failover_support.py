"""One storefront instance whose URL names several PostgreSQL servers."""
from sales_support import *


def run_with_servers(check_promise, server_count=2, **options):
    """`check_promise` takes the cluster, a published title, the primary and its standbys."""
    def check_with_servers(cluster):
        servers = [PostgresServer(cluster.directory, 15432 + index) for index in range(server_count)]
        try:
            cluster.stop_storefront()
            shutil.rmtree(cluster.get_data_directory())
            servers[0].start_primary()
            for server in servers[1:]:
                server.start_standby(servers[0].port)
            hosts = ",".join(f"127.0.0.1:{server.port}" for server in servers)
            cluster.database_options = ["--database-url", f"postgres://blindcast@{hosts}/postgres"]
            cluster.start_storefront()
            title = cluster.upload_film(chapter_s=1)
            cluster.run_command("publish", title, "--offer", "film=4")
            time.sleep(2)
            return check_promise(cluster, title, *servers)
        finally:
            for server in servers:
                server.kill_server()

    run_test(check_with_servers, **options)


def get_health():
    return send_request("GET", "/healthz")[:2]


def wait_for_health(timeout_s=20):
    return wait_until(lambda: get_health()[0] == 200, timeout_s)


def restart_server(server):
    (server.directory / "postmaster.pid").unlink(missing_ok=True)
    server.start_server()


def recreate_standby(server, primary):
    server.kill_server()
    shutil.rmtree(server.directory)
    server.start_standby(primary.port)


def buy_film(cluster, title):
    viewer = Viewer(cluster)
    viewer.buy_offer(f"{title}:film")
    require(viewer.get_access(title)["link"], "the buyer got no link")
    return viewer


def count_backup_rentals(path):
    import sqlite3
    with contextlib.closing(sqlite3.connect(path)) as database:
        return database.execute("SELECT count(*) FROM rentals").fetchone()[0]
