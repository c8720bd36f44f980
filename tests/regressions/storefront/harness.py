"""Starts a cluster and a storefront in a private network namespace."""

import base64
import hashlib
import hmac
import http.client
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

BINARY = str(Path("target/release/blindcast").resolve())
IS_CONTROL = "--control" in sys.argv
WEBHOOK_KEY = b"k" * 32
PORT = 18090
URL = f"http://127.0.0.1:{PORT}"


class HarnessError(Exception):
    """A precondition of the test failed, so the result says nothing about the promise."""


def require(condition, message):
    if not condition:
        raise HarnessError(message)


def wait_until(predicate, timeout_s, interval_s=0.2):
    """Returns the first truthy value of `predicate`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while True:
        value = predicate()
        if value or time.monotonic() > deadline:
            return value or None
        time.sleep(interval_s)


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


def send_request(method, path, body=None, headers=None, timeout_s=100):
    """Returns the status, the decoded body and the headers of the storefront's response."""
    connection = http.client.HTTPConnection("127.0.0.1", PORT, timeout=timeout_s)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        data = response.read()
    finally:
        connection.close()
    try:
        data = json.loads(data)
    except ValueError:
        data = data.decode(errors="replace")
    return response.status, data, response.headers


def send_payment_event(event_type, order, **fields):
    """Posts a Standard Webhooks event and returns the status."""
    body = json.dumps({"type": f"payment.{event_type}", "order": order, **fields}).encode()
    event_id, timestamp = secrets.token_hex(8), str(int(time.time()))
    digest = hmac.digest(WEBHOOK_KEY, f"{event_id}.{timestamp}.".encode() + body, hashlib.sha256)
    headers = {
        "webhook-id": event_id,
        "webhook-timestamp": timestamp,
        "webhook-signature": "v1," + base64.b64encode(digest).decode(),
    }
    return send_request("POST", "/api/webhooks/payment", body, headers)[0]


class Viewer:
    """One browser, with the cookie that its first request receives."""

    def __init__(self):
        self.cookie = send_request("GET", "/api/rentals")[2]["set-cookie"].split(";")[0]

    def send(self, method, path, body=None):
        headers = {"Cookie": self.cookie, "Content-Type": "application/json"}
        return send_request(method, path, None if body is None else json.dumps(body), headers)

    def claim_offer(self, title, scope, voucher=None):
        return self.send("POST", f"/api/offers/{title}:{scope}/claim", {"voucher": voucher})[0]

    def start_checkout(self, title, scope):
        """Returns the status and the query parameters of the payment page."""
        status, _, headers = self.send("GET", f"/api/offers/{title}:{scope}/checkout")
        query = urllib.parse.urlsplit(headers.get("location", "")).query
        return status, dict(urllib.parse.parse_qsl(query))

    def buy_offer(self, title, scope):
        """Pays through the generic provider and returns the order ID."""
        status, page = self.start_checkout(title, scope)
        require(status == 303, f"checkout of {scope} returned {status}")
        status = send_payment_event(
            "succeeded", page["order"], amount=page["amount"], currency=page["currency"]
        )
        require(status == 204, f"payment.succeeded returned {status}")
        return page["order"]

    def get_access(self, title, **query):
        status, body, _ = self.send(
            "GET", f"/api/titles/{title}/access?{urllib.parse.urlencode(query)}"
        )
        return body if status == 200 else {"status": status, "link": None, "body": body}


class Cluster:
    def __init__(self, directory, router_count=1, has_archive=False, options=()):
        self.directory = Path(directory)
        self.storefront, self.film_count = None, 0
        self.data_directory = self.directory / "shop"
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("BLINDCAST_")}
        self.environment.update(
            BLINDCAST_CONFIG=str(self.directory / "cluster/client.toml"),
            BLINDCAST_STOREFRONT=URL, TMPDIR=str(self.directory),
        )
        self.router_count, self.has_archive, self.processes, self.nodes = router_count, has_archive, [], {}
        self.options = [*options, "--checkout-url", "http://127.0.0.1:9/pay",
                        "--webhook-secret", "whsec_" + base64.b64encode(WEBHOOK_KEY).decode()]

    def start_process(self, *command):
        log = open(self.directory / "cluster.log", "a")
        self.processes.append(subprocess.Popen(list(map(str, command)), env=self.environment, stdout=log,
                                               stderr=log, stdin=subprocess.DEVNULL, start_new_session=True))
        return self.processes[-1]

    def start_nodes(self):
        self.start_process(BINARY, "cluster", "--routers", self.router_count, "--tabs", 4, "--web-dir", "web/dist",
                           "--data-dir", self.directory / "cluster", *["--archive"] * self.has_archive)
        path = self.directory / "cluster/cluster.json"
        require(wait_until(path.exists, 90), "cluster.json did not appear within 90 s")
        self.nodes = json.loads(path.read_text())

    def start_storefront(self):
        command = [BINARY, "storefront", "--data-dir", str(self.data_directory), "--listen",
                   f"127.0.0.1:{PORT}", "--web-dir", "web/dist/storefront", *self.options]
        log = open(self.directory / "storefront.log", "a")
        self.storefront = subprocess.Popen(command, env=self.environment, stdout=log, stderr=log)

        def is_listening():
            try:
                return send_request("GET", "/healthz")
            except OSError:
                return False

        require(wait_until(is_listening, 30, 0.05), "the storefront did not start within 30 s")

    def stop_storefront(self, signal_number=signal.SIGTERM):
        self.storefront.send_signal(signal_number)
        self.storefront.wait()

    def create_backup(self):
        path = self.directory / "storefront.backup"
        self.run_command("storefront-backup", "--data-dir", self.data_directory, "--output", path)
        return path

    def stop(self):
        if self.storefront:
            self.stop_storefront(signal.SIGKILL)
        for router in self.nodes.get("routers", []):
            try:
                os.kill(router["pid"], signal.SIGCONT)
            except ProcessLookupError:
                pass
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)

    def try_command(self, *arguments, timeout_s=200):
        """Returns the JSON result of a command, which has `error` after a failure."""
        result = subprocess.run([BINARY, "--json", *map(str, arguments)], env=self.environment,
                                capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=timeout_s)
        try:
            return json.loads(result.stdout)
        except ValueError:
            return {"error": f"status {result.returncode}: {result.stderr}"}

    def run_command(self, *arguments):
        result = self.try_command(*arguments)
        require("error" not in result, f"{arguments[:2]} failed: {result.get('error')}")
        return result

    def create_film(self, colors=("red", "lime", "blue"), chapter_s=4, chapter_titles=None):
        """Returns a film with one chapter of one color for each of `colors`."""
        self.film_count += 1
        path = self.directory / f"film{self.film_count}.mp4"
        chapters = self.directory / "chapters.txt"
        chapter_titles = chapter_titles or [f"Chapter {i + 1}" for i in range(len(colors))]
        chapters.write_text(f";FFMETADATA1\ncomment=film {self.film_count}\n" + "".join(
            f"[CHAPTER]\nTIMEBASE=1/1\nSTART={i * chapter_s}\nEND={(i + 1) * chapter_s}\ntitle={name}\n"
            for i, name in enumerate(chapter_titles)))
        graph = "".join(f"color={c}:s=160x90:r=10:d={chapter_s}[v{i}];" for i, c in enumerate(colors))
        graph += "".join(f"[v{i}]" for i in range(len(colors))) + f"concat=n={len(colors)}[v]"
        run_ffmpeg("-i", chapters, "-f", "lavfi", "-i", f"sine=d={chapter_s * len(colors)}:r=48000",
                   "-filter_complex", graph, "-map", "[v]", "-map", "1:a", "-map_metadata", "0",
                   "-c:v", "libx264", "-g", "10", "-bf", "0", "-pix_fmt", "yuv420p", "-c:a", "aac", path)
        return path

    def upload_film(self, *options, film=None):
        return self.run_command("upload", film or self.create_film(), *options)["title_id"]

    def find_seek_error(self, link, time_s):
        """Returns None if `link` plays the segment at `time_s`, which is then in segment.mp4."""
        if not link:
            return "no link"
        return self.try_command("seek", link, "--time", time_s, "-o", self.directory / "segment.mp4").get("error")


def run_ffmpeg(*arguments):
    subprocess.run(["ffmpeg", "-y", "-v", "error", *map(str, arguments)], check=True, stdin=subprocess.DEVNULL)


def run_test(check_promise, cluster_type=Cluster, **cluster_options):
    """`check_promise` takes a Cluster, and returns whether the promise holds and a description."""
    if os.environ.get("HARNESS_IS_ISOLATED") != "1":
        command = ["web/tests/isolate", sys.executable, "-B", *sys.argv]
        os.execve(command[0], command, {**os.environ, "HARNESS_IS_ISOLATED": "1"})
    with tempfile.TemporaryDirectory(prefix="storefront-test-") as directory:
        cluster = cluster_type(directory, **cluster_options)
        try:
            cluster.start_nodes()
            cluster.start_storefront()
            is_kept, description = check_promise(cluster)
            status, line = (0, f"HOLDS: {description}") if is_kept else (1, f"BROKEN: {description}")
        except Exception as error:
            traceback.print_exc()
            status, line = 2, f"HARNESS FAILED: {error}"
        finally:
            cluster.stop()
    print(line)
    sys.exit(status)
