"""Adds members, node restarts and a shifted calendar to money_harness.

Only the programs run under libfaketime. The script and its Stripe mock follow them through `time.time`.
"""

import calendar

from money_harness import *

read_real_time = time.time


def get_next_month_start_s():
    year, month = time.gmtime(read_real_time())[:2]
    return calendar.timegm((year + month // 12, month % 12 + 1, 1, 0, 0, 0))


def format_month(unix_s):
    return time.strftime("%Y-%m", time.gmtime(unix_s))


def create_clock_environment(offset_s):
    """Returns the variables that put a program's wall clock `offset_s` ahead of the machine's."""
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True,
                                      env={"PATH": os.environ["PATH"]}).strip()
    return {"LD_PRELOAD": library, "FAKETIME": f"{offset_s:+d}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def get_clock_offset_s():
    return round(time.time() - read_real_time())


def run_before_month_end(check_promise, lead_s, **options):
    """Like `run_test`, but all clocks start `lead_s` before the end of the month. Needs SQLite."""
    offset_s = get_next_month_start_s() - lead_s - int(read_real_time())
    if os.environ.get("HARNESS_IS_ISOLATED") == "1":
        os.environ.update(create_clock_environment(offset_s))
        time.time = lambda: read_real_time() + offset_s
    run_test(check_promise, **options)


def add_member(cluster, name):
    """Enrolls a new owner, and returns the options that select it and its public key."""
    path = cluster.directory / name / "client.toml"
    cluster.run_command("keygen", "--output", path)
    key = cluster.run_command("--config", path, "public-key")["public_key"]
    cluster.run_command("member", "add", key, "--name", name)
    return ["--config", path], key


def try_statement(cluster, month, *options):
    return cluster.try_command("statement", month, "--data-dir", cluster.get_data_directory(),
                               *cluster.database_options, *options)


def wait_for_net(cluster, month, member=None, timeout_s=40):
    """Returns the net total of `member` or of all members in the first statement that is not refused, or None."""
    def read_statement():
        statement = try_statement(cluster, month, *(["--member", member] if member else []))
        return "error" not in statement and statement

    statement = wait_until(read_statement, timeout_s, 0.5)
    return statement and round(sum(float(row["net"]) for row in statement["rows"] if row["title_id"] == "total"), 2)


def restart_nodes(cluster, nodes):
    for node in nodes:
        node["pid"] = cluster.start_process(*node["command"]).pid
