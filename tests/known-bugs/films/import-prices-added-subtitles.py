"""IM1: the subtitles of a row "are free with each rental".

The owner prices an imported film's French subtitles, and the row then gains German ones. With --control, French stays free.
"""
from client_harness import IS_CONTROL, Cluster, PromiseBroken, generate_film, generate_subtitles, run_check


def check_price(directory):
    generate_film(directory / "film.mp4", duration_s=3)
    for language in ["fr", "de"]:
        generate_subtitles(directory / f"{language}.srt", language)
    catalog = directory / "catalog.csv"
    catalog.write_text("file,price,subtitles\nfilm.mp4,3,fr=fr.srt\n")
    with Cluster(directory) as cluster:
        device = cluster.create_device()
        title_id = device.run_command("import", catalog)["titles"][0]["title_id"]
        device.run_command("publish", title_id, "--offer", f"subtitle:fr={'free' if IS_CONTROL else 1}")
        catalog.write_text("file,price,subtitles\nfilm.mp4,3,fr=fr.srt; de=de.srt\n")
        reply = device.run_command("import", catalog)
        offers = cluster.fetch_listing(title_id)["offers"]
    price = next(offer["price"] for offer in offers if offer["scope"].get("track") == "subtitle:de")
    if price is not None:
        raise PromiseBroken(f"the German subtitles cost {price}; import printed {reply['stderr']!r}")
    return "the German subtitles are free"


run_check(check_price)
