"""IM3, importing.md: an unchanged row leaves the owner's later `publish` alone, and fails only for a change that a restore has lost.

The storefront's backup directly follows an import, and so has its price. After a restore, the owner changes the price
and imports the unchanged catalog. With --control, the backup is made 3 s after the import.
"""
import time

from money_harness import IS_CONTROL, require, run_test, send_request


def check_import(cluster):
    film, catalog_path = cluster.create_film(), cluster.directory / "catalog.csv"
    for price in [2, 3]:
        catalog_path.write_text(f"file,price\n{film},{price}\n")
        # The backup is to start in the second of the publication.
        time.sleep(1 - time.time() % 1)
        title_id = cluster.run_command("import", catalog_path)["titles"][0]["title_id"]
    time.sleep(3 * IS_CONTROL)
    backup_path = cluster.create_backup()
    time.sleep(2)
    cluster.restore_backup(backup_path)
    require(send_request("GET", f"/api/titles/{title_id}")[1]["offers"][0]["price"] == "3.00 EUR", "the backup lacks the price")
    time.sleep(2)
    cluster.run_command("publish", title_id, "--offer=film=9")
    error = cluster.try_command("import", catalog_path).get("error")
    return error is None, error or "import succeeded"


run_test(check_import)
