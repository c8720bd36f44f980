"""One PostgreSQL server in recovery_harness's namespace."""
import contextlib
import os
import signal
import subprocess
from pathlib import Path

from recovery_harness import require, wait_until

POSTGRES_DIRECTORY = sorted(Path("/usr/lib/postgresql").glob("*/bin"))[-1]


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

    def kill_server(self):
        self.send_signal(signal.SIGKILL)
        if self.process:
            self.process.wait()


def query_url(url, sql):
    result = subprocess.run([POSTGRES_DIRECTORY / "psql", url, "-AtXc", sql], capture_output=True, text=True,
                            env={**os.environ, "PGCONNECT_TIMEOUT": "3"})
    return result.stdout.strip()
