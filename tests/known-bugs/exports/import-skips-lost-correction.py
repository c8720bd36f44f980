"""IM3, importing.md: after a restore, "repeat your lost changes, run `publish --latest`, and import again".

After the catalog's backup, `import` corrects a subtitle file, and the owner uploads an export with other keyframes, which inherits that
track. A restore loses both revisions. The owner follows the manual and changes no subtitles.
With --control, the owner's change is a new name.
"""
from client_harness import generate_subtitles, run_ffmpeg
from money_harness import send_request
from recovery_harness import IS_CONTROL, require, run_scenario, start_nodes, wait_until
from storefront_support import add_storefront, create_film


def run_test(cluster):
    add_storefront(cluster)
    directory = cluster.directory
    film, export = create_film(cluster), directory / "export.mp4"
    run_ffmpeg("-i", film, "-c:v", "libx264", "-preset", "ultrafast", "-g", 13, "-sc_threshold", 0, "-c:a", "copy", export)
    backup_path, catalog_path, output_path = directory / "catalog.backup", directory / "catalog.csv", directory / "fr.vtt"
    generate_subtitles(directory / "fr.srt", "draft")
    catalog_path.write_text(f"file,price,subtitles\n{film},3,fr=fr.srt\n")
    title_id = cluster.check("import", catalog_path)["titles"][0]["title_id"]
    cluster.check("catalog", "backup", "--output", backup_path)
    generate_subtitles(directory / "fr.srt", "corrected")
    cluster.check("import", catalog_path)
    change = ["edit", title_id, "--name", "Renamed"] if IS_CONTROL else ["upload", export, "--revision-of", title_id]

    def publish_change():
        wait_until(lambda: cluster.run(*change)["ok"], 15, 2) or cluster.check(*change)
        require(wait_until(lambda: cluster.run("publish", title_id, "--latest")["ok"], 40, 2), "publish failed")

    def download_text():
        cluster.check("download", cluster.check("grant", title_id)["link"], "--track", "subtitle:fr", "--output", output_path)
        return output_path.read_text().split()[-1]

    publish_change()
    require(download_text() == "corrected", "the correction is missing before the restore")
    cluster.remove_routers_data()
    cluster.restore_catalog(backup_path, "--backup-only")
    start_nodes(cluster.routers)
    cluster.wait_for_routers()
    publish_change()
    require(wait_until(lambda: send_request("GET", f"/api/titles/{title_id}")[0] == 200, 40), "the film is not on sale")
    replies = [cluster.run("import", catalog_path) for _ in range(2)]
    text = download_text()
    return text == "corrected", f"two imports returned {[reply.get('error', 'success') for reply in replies]}, and the subtitles are {text!r}"


run_scenario(run_test, archive_count=0)
