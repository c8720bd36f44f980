"""UP5, IM3, BK6: after `catalog restore --backup-only`, repeating the command that saved a film saves it again.

`import` saves a film after the catalog's backup. The routers are lost and restored, and as the manual says, the owner
repeats the import. With --control, `catalog.csv.progress` is deleted before that.
"""
from recovery_harness import IS_CONTROL, run_scenario, start_nodes
from storefront_support import add_storefront, create_film


def run_test(cluster):
    add_storefront(cluster)
    backup_path, catalog_path = cluster.directory / "catalog.backup", cluster.directory / "catalog.csv"
    catalog_path.write_text(f"file,price\n{create_film(cluster)},3\n")
    cluster.check("catalog", "backup", "--output", backup_path)
    cluster.check("import", catalog_path)
    cluster.remove_routers_data()
    cluster.restore_catalog(backup_path, "--backup-only")
    start_nodes(cluster.routers)
    cluster.wait_for_routers()
    if IS_CONTROL:
        catalog_path.with_suffix(".csv.progress").unlink()
    reply = cluster.check("import", catalog_path)
    title_count = len(cluster.check("list")["titles"])
    return title_count == 1, f"import exited with 0 and printed {reply}; titles in the catalog: {title_count}"


run_scenario(run_test, archive_count=0)
