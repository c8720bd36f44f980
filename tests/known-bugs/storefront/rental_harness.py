"""A paid rental on a cluster of `upgrade_harness`."""
from upgrade_harness import Viewer


class Rental:
    def __init__(self, cluster, title_id, scope="film"):
        self.cluster, self.title_id, self.viewer = cluster, title_id, Viewer(cluster)
        self.viewer.buy_offer(f"{title_id}:{scope}")
        self.link = self.viewer.call_api(f"/api/titles/{title_id}/access")["link"]
        self.expiry_s = cluster.require_command("rentals", title_id)["rentals"][0]["expires_at"]

    def run_seek(self, time_s, timeout_s=5):
        output_path = self.cluster.directory / "clip.mp4"
        output_path.unlink(missing_ok=True)
        return self.cluster.run_command("seek", self.link, "--time", time_s, "-o", output_path, timeout_s=timeout_s)

    def get_compensation(self):
        """Return the extension in seconds, and the title's due refunds."""
        reply = self.cluster.require_command("rentals", self.title_id)
        return reply["rentals"][0]["expires_at"] - self.expiry_s, reply["due_refunds"]


def publish_film(cluster, duration_s, rental_period="1h"):
    title_id = cluster.require_command("upload", cluster.create_film(duration_s, size="160x90"))["title_id"]
    cluster.require_command("publish", title_id, "--offer", "film=3.50", "--rental-period", rental_period)
    return title_id
