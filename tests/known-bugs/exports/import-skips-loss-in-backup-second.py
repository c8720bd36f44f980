"""IM3, importing.md: after a restore of the storefront, `import` repeats the changes that the restore has lost.

A `publish`, the storefront's backup and the import of a new price share one second. After a restore, the unchanged catalog is
imported again. The script tries up to ten times to hit that second. With --control, the import follows 2 s after the backup.
"""
import time

from money_harness import IS_CONTROL, run_test, send_request

TRIAL_COUNT = 10


def check_import(cluster):
    film, catalog_path = cluster.create_film(), cluster.directory / "catalog.csv"
    catalog_path.write_text(f"file,price\n{film},2\n")
    title_id = cluster.run_command("import", catalog_path)["titles"][0]["title_id"]
    for price in range(3, 3 + TRIAL_COUNT):
        catalog_path.write_text(f"file,price\n{film},{price}\n")
        time.sleep(2 - time.time() % 1)
        cluster.run_command("publish", title_id, f"--name=Name {price}")
        backup_path = cluster.create_backup()
        time.sleep(2 * IS_CONTROL)
        cluster.run_command("import", catalog_path)
        time.sleep(2)
        cluster.restore_backup(backup_path)
        cluster.run_command("import", catalog_path)
        actual = send_request("GET", f"/api/titles/{title_id}")[1]["offers"][0]["price"]
        if actual != f"{price}.00 EUR":
            return False, f"import succeeded, and the price is {actual} instead of {price}.00 EUR"
    return True, f"each of {TRIAL_COUNT} lost prices was applied again"


run_test(check_import)
