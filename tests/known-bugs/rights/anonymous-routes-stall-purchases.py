#!/usr/bin/env python3
"""No route without a credential lets one address raise others' purchases above 2 s, at the packaged proxy's limits.

--control: no flood.
"""

from flood import Flood, encode_request
from harness import *


def check_promise(cluster):
    titles = [cluster.upload_film(film=cluster.create_film(["red"], chapter_s=1 + index)) for index in range(12)]
    poster = cluster.directory / "poster.png"
    run_ffmpeg("-f", "lavfi", "-i", "nullsrc=s=1400x1400,format=rgb24,geq=r=random(1)*255:g=random(2)*255:b=random(3)*255", "-frames:v", "1", str(poster))
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=3.50", "--offer", "chapters=free", "--collections", "Season")
    title = titles[0]
    cluster.run_command("publish", title, "--poster", poster)
    pass_id = cluster.run_command("pass", "propose", title, "--collection", "Season", "--price", "20", "--dates", "2020-01-01..2200-01-01")["passes"][0]["id"]
    cluster.start_nginx()
    results = {}
    for name, method, path, body in [
        ("checkout", "GET", f"/api/offers/{title}:film/checkout", b""),
        ("free claim", "POST", f"/api/offers/{title}:chapter:1/claim", b"{}"),
        ("pass voucher", "POST", f"/api/offers/pass:{pass_id}/claim", b'{"voucher": "A"}'),
        ("pass checkout", "GET", f"/api/offers/pass:{pass_id}/checkout", b""),
        ("pass page", "GET", f"/api/passes/{pass_id}", b""),
        ("poster", "GET", f"/api/titles/{title}/poster", b""),
    ]:
        request = encode_request(method, path, body)
        flood = Flood(lambda _: request, rate_per_s=1 if IS_CONTROL else 900, duration_s=10, max_connection_count=4000)
        time.sleep(4)
        probe = PurchaseProbe(title)
        statuses = flood.wait_for_statuses()
        results[name] = probe.stop(max_duration_s=2)
        print(name, results[name], dict(statuses), cluster.get_storefront_peak_memory_mib(), "MiB", flush=True)
    failures = {name: description for name, (is_kept, description) in results.items() if not is_kept}
    return not failures, f"stalled: {failures}"


run_test(check_promise)
