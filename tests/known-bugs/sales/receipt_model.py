#!/usr/bin/env python3
"""Checks generated sequences of purchases, joins and addresses against docs/viewer.md.

--seed=N selects them. --upgrade: the first half runs on 0.4.0. --restore: a backup from the first third is restored after the second.
"""
import random

from sales_support import *

SEED = int(next((each[7:] for each in sys.argv if each.startswith("--seed=")), 1))
USES_UPGRADE, USES_RESTORE = "--upgrade" in sys.argv, "--restore" in sys.argv
FAMILY_COUNT, STEP_COUNT, TITLE_COUNT = 25, 21, 8


class Family:
    """Four browsers with three addresses."""

    def __init__(self, cluster, mail, titles, index):
        self.cluster, self.mail, self.titles, self.random = cluster, mail, titles, random.Random(SEED * 1000 + index)
        self.browsers, self.addresses = [Viewer(cluster) for _ in range(4)], [f"f{index}a{each}@example.org" for each in range(3)]
        self.buyers, self.history, self.violation = {}, [], None

    def list_rentals(self, browser):
        return sorted(self.titles.index(title) for title in list_titles(browser))

    def run_step(self):
        index, action = self.random.randrange(4), self.random.choice(["buy", "buy", "address", "address", "receipt", "receipt", "private"])
        browser, before = self.browsers[index], list(map(self.list_rentals, self.browsers))
        if action == "buy" and len(self.buyers) < TITLE_COUNT:
            argument = len(self.buyers)
            browser.buy_offer(f"{self.titles[argument]}:film")
            self.buyers[argument] = index
        elif action == "address":
            argument = self.random.randrange(3)
            set_address(browser, self.addresses[argument])
        elif action == "receipt" and (codes := [(number, position, code) for number, address in enumerate(self.addresses)
                                                for position, code in enumerate(list_codes(self.mail, address))]):
            *argument, code = self.random.choice(codes)
            argument.append(browser.send("POST", "/api/recovery", {"code": code})[0])
        elif action == "private":
            other = self.random.randrange(4)
            code = self.browsers[other].send("GET", "/api/recovery")[1].get("code")
            argument = other, browser.send("POST", "/api/recovery", {"code": code})[0]
        else:
            return
        after = list(map(self.list_rentals, self.browsers))
        self.history.append(f"{index} {action} {argument} -> {after}")
        problems = [f"browser {buyer} lost its purchase {title}" for title, buyer in self.buyers.items() if title not in after[buyer]]
        problems += ["a rental is listed twice" for rentals in after if len(set(rentals)) < len(rentals)]
        problems += ["an action other than an address took a rental" for old, new in zip(before, after) if action != "address" and set(old) - set(new)]
        problems += ["a status of 500" for _ in [0] if isinstance(argument, (list, tuple)) and argument[-1] >= 500]
        self.violation = self.violation or problems and f"{problems}\n  " + "\n  ".join(self.history)


def check_promise(cluster):
    mail, titles = MailServer(18025), [cluster.upload_film(colors=("red",), chapter_s=2) for _ in range(TITLE_COUNT)]
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    families = [Family(cluster, mail, titles, index) for index in range(FAMILY_COUNT)]
    for step in range(STEP_COUNT):
        if USES_UPGRADE and step == STEP_COUNT // 2:
            upgrade_release(cluster)
            for family in families:
                family.history.append("upgrade")
        if USES_RESTORE and step == STEP_COUNT // 3:
            backup = cluster.create_backup()
            for family in families:
                family.history.append("backup")
        if USES_RESTORE and step == STEP_COUNT * 2 // 3:
            time.sleep(4)
            cluster.restore_backup(backup)
            time.sleep(20)
            for family in families:
                family.history.append(f"restore -> {list(map(family.list_rentals, family.browsers))}")
        for family in families:
            family.run_step()
        time.sleep(2)
    violations = sorted((family.violation for family in families if family.violation), key=len)
    return not violations, f"{len(violations)} of {FAMILY_COUNT} sequences are violated, with {len(mail.mails)} mails\n" + "\n".join(violations[:4])


if USES_UPGRADE:
    use_previous_release()
run_test(check_promise, options=MAIL_OPTIONS)
