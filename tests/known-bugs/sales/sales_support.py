"""A mail server, PostgreSQL servers, the packaged nginx site and an upgrade, for money_harness."""

import contextlib
import email
import email.policy
import re
import socket
import socketserver

import money_harness
from money_harness import *

MAIL_OPTIONS = ["--smtp-url", "smtp://127.0.0.1:18025", "--mail-from", "films@example.org"]
POSTGRES_DIRECTORY = sorted(Path("/usr/lib/postgresql").glob("*/bin"))[-1]
SITE_PORT = 18443


class MailServer:
    """An SMTP server without SMTPUTF8. `get_reply` returns the reply to a recipient."""

    def __init__(self, port):
        self.attempts, self.mails, self.get_reply = [], [], lambda address: "250 OK"
        server = self

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                send_line = lambda text: self.wfile.write(text.encode() + b"\r\n")
                send_line("220 mail.example.org")
                for line in self.rfile:
                    command = line[:4].upper()
                    if command == b"RCPT":
                        address = line.decode().partition("<")[2].rpartition(">")[0]
                        server.attempts.append((time.time(), address))
                        send_line(server.get_reply(address))
                    elif command == b"DATA":
                        send_line("354 Continue")
                        server.mails.append((time.time(), address, b"".join(iter(self.rfile.readline, b".\r\n"))))
                        send_line("250 OK")
                    else:
                        send_line({b"EHLO": "250-mail.example.org\r\n250 8BITMIME", b"QUIT": "221 Bye"}.get(command, "250 OK"))

        threading.Thread(target=socketserver.ThreadingTCPServer(("127.0.0.1", port), Handler).serve_forever,
                         daemon=True).start()

    def find_delivery_time(self, address):
        return next((time_s for time_s, recipient, _ in self.mails if recipient == address), None)


class PostgresServer:
    """One server on loopback. A nested user namespace gives it a user other than root."""

    def __init__(self, directory, port):
        self.directory, self.port, self.process = Path(directory) / f"postgres{port}", port, None

    def format_command(self, program, *arguments):
        return ["unshare", "--map-user=1000", "--map-group=1000", str(POSTGRES_DIRECTORY / program), *map(str, arguments)]

    def run_program(self, program, *arguments):
        return subprocess.run(self.format_command(program, *arguments), check=True, capture_output=True, text=True).stdout

    def start_primary(self):
        self.run_program("initdb", "--no-sync", "--auth=trust", "--username=blindcast", "--encoding=UTF8", "--no-locale",
                         self.directory)
        self.start_server()

    def start_standby(self, primary_port):
        self.run_program("pg_basebackup", "--host=127.0.0.1", f"--port={primary_port}", "--username=blindcast",
                         "--write-recovery-conf", "--checkpoint=fast", "--no-sync", f"--pgdata={self.directory}")
        self.start_server()

    def start_server(self):
        command = self.format_command("postgres", "-D", self.directory, "-p", self.port, "-k", "", "-h", "127.0.0.1,127.0.0.2", "-F")
        log = open(self.directory.with_suffix(".log"), "a")
        self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        require(wait_until(lambda: self.query_value("SELECT 1"), 30), f"PostgreSQL on port {self.port} did not start")

    def query_value(self, sql):
        return query_url(f"postgres://blindcast@127.0.0.1:{self.port}/postgres", sql)

    def list_process_ids(self):
        children = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split()
        return [self.process.pid, *map(int, children)]

    def send_signal(self, signal_number):
        """Signals the postmaster that this object started, and its children."""
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal.SIGSTOP)
            for process_id in reversed(self.list_process_ids()):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)

    def is_stopped(self):
        return Path(f"/proc/{self.process.pid}/stat").read_text().split()[2] == "T"

    def kill_server(self):
        self.send_signal(signal.SIGKILL)
        if self.process:
            self.process.wait()

    def promote_standby(self):
        require(self.query_value("SELECT pg_promote()") == "t", "pg_promote failed")


def query_url(url, sql):
    result = subprocess.run([POSTGRES_DIRECTORY / "psql", url, "-AtXc", sql], capture_output=True, text=True,
                            env={**os.environ, "PGCONNECT_TIMEOUT": "3"})
    return result.stdout.strip()


def set_address(viewer, address):
    require(viewer.send("POST", "/api/receipts", {"address": address, "language": "en"})[0] == 200, "address refused")


def list_codes(server, address):
    """Returns the code of each receipt's link that `address` has got."""
    texts = [email.message_from_bytes(mail, policy=email.policy.default).get_content()
             for _, recipient, mail in server.mails if recipient == address]
    return [re.search(r"#rentals=(\S+)", text)[1] for text in texts]


def open_code(cluster, code):
    """Returns a new browser that has opened the link with `code`."""
    viewer = Viewer(cluster)
    viewer.recovery_status = viewer.send("POST", "/api/recovery", {"code": code})[0]
    return viewer


def list_titles(viewer):
    return sorted(rental["title"]["id"] for rental in viewer.send("GET", "/api/rentals")[1]["rentals"])


def use_previous_release():
    """Call it before `run_test`. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0."""
    money_harness.BINARY = os.environ["BLINDCAST_PREVIOUS_DIR"] + "/target/release/blindcast"


def upgrade_release(cluster):
    cluster.stop()
    money_harness.BINARY = BINARY
    cluster.start_nodes()
    cluster.start_storefront()


def start_site(cluster, ports):
    """Runs packaging/nginx.conf without TLS on SITE_PORT, before the instances on `ports`."""
    directory = cluster.directory / "nginx"
    directory.mkdir()
    text = Path("packaging/nginx.conf").read_text().partition("# Whoever can change Studio")[0]
    text = re.sub(r".*(ssl_|listen \[::\]).*\n", "", text).replace("443 ssl http2", f"127.0.0.1:{SITE_PORT}")
    text = re.sub(r".*server 127.0.0.1:8090.*\n", lambda line: "".join(line[0].replace("8090", str(port)) for port in ports), text)
    paths = "".join(f"{name}_temp_path .;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text("daemon off; master_process off; user root; pid nginx.pid; events {} "
                                          f"http {{ access_log access.log; {paths} {text.replace('/var/cache', str(directory))} }}")
    cluster.start_process("/usr/sbin/nginx", "-p", directory, "-c", "nginx.conf", "-e", "error.log")
    time.sleep(1)


class FaultProxy:
    """Forwards `port` to `target_port`. `freeze_connections` silences the open connections, but no later ones."""

    def __init__(self, port, target_port):
        self.target_port, self.generation, self.filter_request = target_port, 0, lambda data: False
        self.handle_reply = lambda: None
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def freeze_connections(self):
        self.generation += 1

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            state = {"generation": self.generation, "is_selected": False}
            for pair in ((client, server, True), (server, client, False)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=(*pair, state), daemon=True).start()

    def copy_bytes(self, source, target, is_request, state):
        """A reply to a request for which `filter_request` holds is dropped, and ends its connection."""
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if state["generation"] != self.generation:
                    continue
                if is_request:
                    state["is_selected"] |= self.filter_request(data)
                elif state["is_selected"]:
                    self.handle_reply()
                    break
                target.sendall(data)
        if state["generation"] == self.generation:
            with contextlib.suppress(OSError):
                target.shutdown(socket.SHUT_RDWR)


def measure_call(function, *arguments):
    start_s = time.monotonic()
    return function(*arguments), round(time.monotonic() - start_s, 1)
