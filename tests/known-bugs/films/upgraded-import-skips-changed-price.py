"""IM3: `import` applies a changed cell, or fails.

Release 0.4.0 imports a row at 3 EUR. The film's modification time changes, as in a copy or a restore of the
directory, and the row's price becomes 5. With --control, the modification time stays.
"""
from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, get_film_price, run_check
from previous_release import get_previous_binary


def check_price(directory):
    film, catalog = generate_film(directory / "film.mp4"), directory / "catalog.csv"
    catalog.write_text("file,price\nfilm.mp4,3\n")
    with Cluster(directory, binary=get_previous_binary()) as cluster:
        title_id = cluster.create_device().run_command("import", catalog)["titles"][0]["title_id"]
    if not IS_CONTROL:
        film.touch()
    catalog.write_text("file,price\nfilm.mp4,5\n")
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        exit_codes = [device.try_command("import", catalog)["exit_code"] for _ in range(2)]
        price = get_film_price(cluster.fetch_listing(title_id))
    result = f"two imports exited with {exit_codes}, and the price is {price}"
    if price != "5.00 EUR" and exit_codes[0] == 0:
        raise PromiseBroken(result)
    return result


run_check(check_price)
