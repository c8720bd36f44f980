"""importing.md: after the upgrade, a moved row fails only if a column differs from its listing.

Release 0.4.0, whose built checkout is in BLINDCAST_0_4_0_DIR, imports a row that sells only chapters and has the price
`none`. The film's modification time then changes, as in a copy. With --control, that cell is empty.
"""
from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, run_check
from previous_release import get_previous_binary


def check_row(directory):
    film, catalog = generate_film(directory / "film.mp4"), directory / "catalog.csv"
    catalog.write_text(f"file,price,chapter_price\nfilm.mp4,{'' if IS_CONTROL else 'none'},2\n")
    with Cluster(directory, binary=get_previous_binary()) as cluster:
        cluster.create_device().run_command("import", catalog)
    film.touch()
    with Cluster(directory) as cluster:
        reply = cluster.create_device().try_command("import", catalog)
    if reply["exit_code"] != 0:
        raise PromiseBroken(f"the unchanged row fails: {reply['error']}")
    return "the unchanged row is imported"


run_check(check_row)
