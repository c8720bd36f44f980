"""IM1, IM3: a row that `import` reports as published is on sale.

The owner deletes an imported film and restores it with `undelete`, or with --restore, a restore of the routers' catalog
loses the revision in which `import` corrected a subtitle file. The owner then repeats the import. With --control, the
owner runs `publish --latest` before that.
"""
import sys

from client_harness import generate_subtitles
from money_harness import send_request
from recovery_harness import IS_CONTROL, run_scenario, start_nodes, wait_until
from storefront_support import add_storefront, create_film

HAS_RESTORE = "--restore" in sys.argv


def run_test(cluster):
    add_storefront(cluster)
    backup_path, catalog_path = cluster.directory / "catalog.backup", cluster.directory / "catalog.csv"
    subtitles = generate_subtitles(cluster.directory / "fr.srt", "first")
    catalog_path.write_text(f"file,price,subtitles\n{create_film(cluster)},3,fr=fr.srt\n")
    title_id = cluster.check("import", catalog_path)["titles"][0]["title_id"]
    if HAS_RESTORE:
        cluster.check("catalog", "backup", "--output", backup_path)
        generate_subtitles(subtitles, "corrected")
        cluster.check("import", catalog_path)
        cluster.remove_routers_data()
        cluster.restore_catalog(backup_path, "--backup-only")
        start_nodes(cluster.routers)
        cluster.wait_for_routers()
    else:
        cluster.check("delete", title_id, "--yes")
        cluster.check("undelete", title_id)

    def get_listing():
        return send_request("GET", f"/api/titles/{title_id}")[:2]

    wait_until(lambda: get_listing()[0] == 410, 40)
    if IS_CONTROL:
        wait_until(lambda: cluster.run("publish", title_id, "--latest")["ok"], 40, 2)
    reply = cluster.run("import", catalog_path)
    if not reply.get("titles"):
        return True, f"import did not report the film as published: {reply}"
    is_on_sale = bool(wait_until(lambda: get_listing()[0] == 200, 60))
    return is_on_sale, f"import printed {reply}, and the storefront answers {str(get_listing())[:120]}"


run_scenario(run_test, archive_count=0 if HAS_RESTORE else 1)
