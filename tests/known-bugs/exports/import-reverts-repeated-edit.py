"""IM3, importing.md: after a restore, "repeat your lost changes, run `publish --latest`, and import again"; those changes stay.

After the catalog's backup, `import` adds a subtitle file, and the owner corrects that track with `edit`. A restore loses
both revisions. The owner follows the manual. With --control, the catalog is not restored.
"""
from client_harness import generate_subtitles
from money_harness import send_request
from recovery_harness import IS_CONTROL, require, run_scenario, start_nodes, wait_until
from storefront_support import add_storefront, create_film


def run_test(cluster):
    add_storefront(cluster)
    directory, film = cluster.directory, create_film(cluster)
    backup_path, catalog_path, output_path = directory / "catalog.backup", directory / "catalog.csv", directory / "fr.vtt"
    generate_subtitles(directory / "fr.srt", "draft")
    corrected_path = generate_subtitles(directory / "corrected.srt", "corrected")
    catalog_path.write_text(f"file,price,subtitles\n{film},3,\n")
    title_id = cluster.check("import", catalog_path)["titles"][0]["title_id"]
    cluster.check("catalog", "backup", "--output", backup_path)
    catalog_path.write_text(f"file,price,subtitles\n{film},3,fr=fr.srt\n")
    cluster.check("import", catalog_path)

    def publish_correction():
        require(wait_until(lambda: cluster.run("edit", title_id, "--subtitle", f"fr={corrected_path}")["ok"], 40, 2), "edit failed")
        require(wait_until(lambda: cluster.run("publish", title_id, "--latest")["ok"], 40, 2), "publish failed")

    publish_correction()
    if not IS_CONTROL:
        cluster.remove_routers_data()
        cluster.restore_catalog(backup_path, "--backup-only")
        start_nodes(cluster.routers)
        cluster.wait_for_routers()
        publish_correction()
    require(wait_until(lambda: send_request("GET", f"/api/titles/{title_id}")[0] == 200, 40), "the film is not on sale")
    reply = cluster.run("import", catalog_path)
    cluster.check("download", cluster.check("grant", title_id)["link"], "--track", "subtitle:fr", "--output", output_path)
    text = output_path.read_text().split()[-1]
    return text == "corrected", f"import {'succeeded' if reply['ok'] else 'failed'}, and the subtitles are {text!r}"


run_scenario(run_test, archive_count=0)
