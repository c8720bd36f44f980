"""IM3: `import` applies only the changed cells of a row, and the owner's other changes stay.

After an import with a trailer, `publish --trailer-of` gives the film another one. The row's name is then corrected.
With --control, its price is corrected instead.
"""
import time

from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, run_check


def check_trailer(directory):
    for seed, name in enumerate(["film", "first", "second"]):
        generate_film(directory / f"{name}.mp4", duration_s=3, seed=seed)
    catalog = directory / "catalog.csv"
    catalog.write_text("file,trailer,name,price\nfilm.mp4,first.mp4,Harbor,3\n")
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        title_id = device.run_command("import", catalog)["titles"][0]["title_id"]
        # Listings are ordered by whole seconds.
        time.sleep(2)
        expected_id = device.run_command("upload", directory / "second.mp4")["title_id"]
        device.run_command("publish", expected_id, "--trailer-of", title_id)
        assert cluster.fetch_listing(title_id)["trailer_id"] == expected_id
        time.sleep(2)
        catalog.write_text(f"file,trailer,name,price\nfilm.mp4,first.mp4,{'Harbor,4' if IS_CONTROL else 'Harbour,3'}\n")
        device.run_command("import", catalog)
        actual_id = cluster.fetch_listing(title_id)["trailer_id"]
    if actual_id != expected_id:
        raise PromiseBroken("import exited with 0, and the film shows the row's earlier trailer again")
    return "the film keeps its owner's trailer"


run_check(check_trailer)
