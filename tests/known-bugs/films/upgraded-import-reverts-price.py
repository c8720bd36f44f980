"""IM3: `import` applies only the changed cells of a row, and the owner's other changes stay.

Release 0.4.0 imports a row at 3 EUR, and `publish` raises the price to 9 EUR. After the upgrade, the row's year is
corrected. With --control, the unchanged row is imported once before that.
"""
from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, get_film_price, run_check
from previous_release import get_previous_binary


def check_price(directory):
    generate_film(directory / "film.mp4")
    catalog = directory / "catalog.csv"
    catalog.write_text("file,price,year\nfilm.mp4,3,1990\n")
    with Cluster(directory, binary=get_previous_binary()) as cluster:
        device = cluster.create_device()
        title_id = device.run_command("import", catalog)["titles"][0]["title_id"]
        device.run_command("publish", title_id, "--offer", "film=9")
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        if IS_CONTROL:
            device.run_command("import", catalog)
        catalog.write_text("file,price,year\nfilm.mp4,3,1991\n")
        reply = device.try_command("import", catalog)
        price = get_film_price(cluster.fetch_listing(title_id))
    result = f"import exited with {reply['exit_code']}, and the price is {price}"
    if price != "9.00 EUR":
        raise PromiseBroken(f"{result}; it printed {reply['stderr']!r}")
    return result


run_check(check_price)
