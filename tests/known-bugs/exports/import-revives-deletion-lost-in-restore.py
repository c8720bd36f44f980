"""IM3, importing.md: a film that its owner has deleted stays deleted when its row is imported again.

After the catalog's backup, `import` saves a film, and it is deleted on another computer. A restore loses both, and the owner
repeats the import. With --control, nothing is restored.
"""
from money_harness import send_request
from recovery_harness import IS_CONTROL, require, run_scenario, start_nodes, wait_until
from storefront_support import add_storefront, create_film


def run_test(cluster):
    add_storefront(cluster)
    backup_path, catalog_path = cluster.directory / "catalog.backup", cluster.directory / "catalog.csv"
    catalog_path.write_text(f"file,price\n{create_film(cluster)},3\n")
    cluster.check("catalog", "backup", "--output", backup_path)
    title_id = cluster.check("import", catalog_path)["titles"][0]["title_id"]
    # Like a deletion on another computer, the operator's leaves no record in the owner's state.
    cluster.check("catalog", "delete", title_id)
    require(wait_until(lambda: send_request("GET", f"/api/titles/{title_id}")[0] != 200, 40), "the film stays on sale")
    if not IS_CONTROL:
        cluster.remove_routers_data()
        cluster.restore_catalog(backup_path, "--backup-only")
        start_nodes(cluster.routers)
        cluster.wait_for_routers()
    reply = cluster.check("import", catalog_path)
    title_count = len(cluster.check("list")["titles"])
    return title_count == 0, f"import printed {reply}; titles in the catalog: {title_count}"


run_scenario(run_test, archive_count=0)
