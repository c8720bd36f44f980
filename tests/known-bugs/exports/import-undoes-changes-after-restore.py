"""IM3, importing.md: `import` keeps the owner's other changes, and a deleted film stays deleted.

After the catalog's backup, the owner imports two films, replaces the first by another cut that goes on sale, and deletes
the second. The routers' catalog is restored; the storefront loses nothing. The owner then repeats the import. With
--control, the catalog is not restored.
"""
from client_harness import generate_film
from money_harness import send_request
from recovery_harness import IS_CONTROL, require, run_scenario, start_nodes, wait_until
from storefront_support import add_storefront


def get_duration(title_id):
    """Returns the seconds of the cut on sale, or None."""
    status, listing, _ = send_request("GET", f"/api/titles/{title_id}")
    return listing["duration_s"] if status == 200 else None


def run_test(cluster):
    add_storefront(cluster)
    directory = cluster.directory
    backup_path, catalog_path = directory / "catalog.backup", directory / "catalog.csv"
    for seed, (name, duration_s) in enumerate([("first", 6), ("recut", 4), ("second", 6)]):
        generate_film(directory / f"{name}.mp4", duration_s, seed=seed)
    catalog_path.write_text("file,price\nfirst.mp4,3\nsecond.mp4,3\n")
    cluster.check("catalog", "backup", "--output", backup_path)
    recut_id, deleted_id = [row["title_id"] for row in cluster.check("import", catalog_path)["titles"]]
    cluster.check("upload", directory / "recut.mp4", "--revision-of", recut_id)
    cluster.check("publish", recut_id, "--latest")
    cluster.check("delete", deleted_id, "--yes")
    require(wait_until(lambda: (get_duration(recut_id), get_duration(deleted_id)) == (4, None), 40), "the setup failed")
    if not IS_CONTROL:
        cluster.remove_routers_data()
        cluster.restore_catalog(backup_path, "--backup-only")
        start_nodes(cluster.routers)
        cluster.wait_for_routers()
    wait_until(lambda: (reply := cluster.run("import", catalog_path))["ok"] or print(reply), 30, 3)
    wait_until(lambda: get_duration(recut_id) == 6 and get_duration(deleted_id), 20)
    durations = get_duration(recut_id), get_duration(deleted_id)
    summary = f"on sale: {durations[0]} s of the film that was recut from 6 to 4 s, and {durations[1]} s of the deleted film"
    return durations[0] != 6 and durations[1] is None, summary


run_scenario(run_test, archive_count=0)
