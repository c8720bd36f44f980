"""AR11, UP1: with `requires_archive`, no upload is reported as saved without an archive.

The only archive has died. An upload commits and waits for it, a second upload commits another revision of that title, and the
operator retires the archive. --control uploads the second file as another title.
"""
import time

from harness import IS_CONTROL, log_step, require, run_scenario, wait_until


def run_test(cluster):
    title = cluster.upload_file()
    archive = cluster.archives[0]
    archive.stop()
    time.sleep(3)
    paths, processes = [cluster.create_file(), cluster.create_file()], []
    options = [["--revision-of", title["title_id"]], [] if IS_CONTROL else ["--revision-of", title["title_id"]]]
    for path, title_options in zip(paths, options):
        processes.append(cluster.spawn("upload", path, "--raw", *title_options))
        time.sleep(10)
        if processes[-1].poll() is not None:
            require(False, f"the upload did not wait for the archive: {cluster.collect_reply(processes[-1], 5)}")
    log_step(cluster.run("list"))
    cluster.check("archives", "retire", archive.key)
    replies = [cluster.collect_reply(process, 60) for process in processes]
    replies += [cluster.run("upload", path, "--raw", *title_options, timeout_s=30) for path, title_options in zip(paths, options)]
    names = ["first upload", "second upload", "repeat of the first", "repeat of the second"]
    for name, reply in zip(names, replies):
        log_step(name, {key: value for key, value in reply.items() if key != "link"})
    saved_names = [name for name, reply in zip(names, replies) if reply["ok"]]
    return not saved_names, f"reported as saved without an archive: {saved_names}"


run_scenario(run_test, router_count=1, tab_count=3, extra_config="requires_archive = true\n")
