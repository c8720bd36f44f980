#!/usr/bin/env python3
"""Checks a history from record_generator.py against the manual.

Usage: record_checker.py FILE [--falsify]

A request that succeeded, or that reports "in effect", took effect between its start and its end, and at no later time.
One that was refused, or that reports "not saved", has no effect. Any other failed request may take effect at any time after
its start, but that of an operator never after a later confirmed one.
"""
import base64
import collections
import copy
import json
import math
import re
import sys
from decimal import Decimal

SEEK_LIMIT_MS = 2000
# Time after a fault in which a node is still reconnecting.
RECONNECTION_S = 5
# Time after which a fault no longer explains a failed request.
RECOVERY_S = 15
REFUSAL_PATTERN = re.compile("not in the catalog|not among|not a link|neither the owner|taken (the title )?down|not enrolled|"
                             "not saved|gained a revision|uploaded again|already in the catalog|invitation|deleted during the upload")
DENIAL_PATTERN = re.compile("revoked|not in the catalog|expired|taken (the title )?down|removed")
CREATION_KINDS = ("upload", "reupload", "undelete")
SAVE_KINDS = CREATION_KINDS + ("revision", "edit", "track_edit")
# Faults that leave a node's sessions intact, so they excuse nothing.
FALLBACK_ACTIONS = ("corrupt", "udp_block", "range_block")
RESTART_ACTIONS = ("kill", "term", "reboot", "wipe", "rollback", "volume_rollback", "restore", "removal")
# `relies_on_returns` has no effect while fewer tabs than this share have returned.
MIN_RETURNING_SHARE = 0.55
OPERATOR_KINDS = ("takedown", "lift", "member_add", "member_remove")


def is_refused(event):
    error = event.get("error", "")
    return not event["ok"] and bool(REFUSAL_PATTERN.search(error)) and not re.search("in effect|not confirmed|may", error)


def get_effect_end(event):
    is_bounded = event["ok"] or re.search("in effect|not confirmed", event.get("error", "")) or event.get("kind") in OPERATOR_KINDS
    return event["end"] if is_bounded else math.inf


def list_visible_writes(writes, start, end):
    """Return the writes whose value a read between start and end may return."""
    horizon = max((write["start"] for write in writes if write["ok"] and write["end"] < start and not write.get("is_optional")), default=0)
    return [write for write in writes if not is_refused(write) and write["start"] < end and get_effect_end(write) >= horizon]


class Checker:
    def __init__(self, history):
        self.events, self.by_title, self.issuers = collections.defaultdict(list), collections.defaultdict(list), {}
        self.counts, self.violations = collections.Counter(), []
        for event in sorted(history, key=lambda event: event["start"]):
            self.events[event["kind"]].append(event)
            if event.get("title"):
                self.by_title[event["title"]].append(event)
            if event.get("link"):
                self.issuers.setdefault(event["link"], event)
        self.setup = self.events["setup"][0]
        self.films = {film["title"]: film for film in self.events["film"]}
        self.seek_title = next(title for title, film in self.films.items() if film["role"] == "seek")
        self.faults = self.events["fault"]
        self.router_names = [f"router-{index}" for index in range(self.setup["routers"])]

    def check_rule(self, promise, is_kept, message, event):
        self.counts[promise] += 1
        if not is_kept:
            faults = [f"{fault['fault']}{fault['nodes']}{fault['peers'] if 0 < len(fault['peers']) < 5 else ''}"
                      f"@{fault['start'] - event['start']:.1f}..{fault['end'] - event['start']:.1f}"
                      for fault in self.list_faults(event["start"] - RECOVERY_S, event["end"])]
            faults = [text.replace("'", "") for text in faults]
            self.violations.append((promise, f"t={event['start'] - self.setup['start']:.1f} {event['kind']} "
                                             f"({event['end'] - event['start']:.1f} s): {message}; faults={' '.join(faults)}"))

    def list_faults(self, start, end, groups=None):
        return [fault for fault in self.faults if fault["start"] < end and fault["end"] > start and (not groups or fault["group"] in groups)]

    def list_requests(self, title, kinds):
        return [event for event in self.by_title[title] if event["kind"] in kinds]

    def is_lost_by_restore(self, event, time_s):
        """Return whether event warned that no archive has it, and a restore began between its start and time_s."""
        return event.get("is_archive_pending") and any(fault["action"] == "restore" for fault in self.list_faults(event["start"], time_s))

    def list_values(self, writes, start, end, get_value, initial_value):
        """Return the values that a register may have between start and end."""
        writes = [{**write, "is_optional": True} if self.is_lost_by_restore(write, end) else write for write in writes]
        initial = {"ok": True, "start": 0, "end": 0, "is_initial": True}
        return {initial_value if "is_initial" in write else get_value(write) for write in list_visible_writes([initial, *writes], start, end)}

    def list_liveness(self, title, start, end):
        writes = self.list_requests(title, CREATION_KINDS + ("delete", "film"))
        return self.list_values(writes, start, end, lambda write: write["kind"] != "delete", False)

    def list_takedown_states(self, title, start, end):
        return self.list_values(self.list_requests(title, ("takedown", "lift")), start, end, lambda write: write["kind"] == "takedown", False)

    def list_member_states(self, start, end):
        writes = self.events["member_add"] + self.events["member_remove"]
        return self.list_values(writes, start, end, lambda write: write["kind"] == "member_add", True)

    def list_attribute_values(self, title, attribute, start, end):
        """Return the contents or names that the latest revision may have. Uploading the source changes only a deleted title."""
        writes = []
        for write in self.list_requests(title, SAVE_KINDS):
            if write["kind"] == "reupload":
                others = [event for event in self.list_requests(title, CREATION_KINDS + ("delete",)) if event is not write]
                states = self.list_values(others, write["start"], write["end"], lambda event: event["kind"] != "delete", False)
                writes += [{**write, "is_optional": True in states}] * (False in states)
            elif write["kind"] == "upload":
                is_first = write["end"] <= min((other["end"] for other in self.list_requests(title, ["upload"]) if other["ok"]), default=0)
                writes.append({**write, "is_optional": not is_first})
            elif attribute in write and (write["kind"], attribute) != ("undelete", "name"):
                writes.append(write)
            elif write["kind"] == "undelete" and any(other["start"] < write["end"] and get_effect_end(other) > write["start"]
                                                     for other in self.list_requests(title, ["delete"]) if not is_refused(other)):
                writes += [{**other, "start": write["start"], "end": write["end"], "ok": True, "is_optional": True}
                           for other in self.list_requests(title, SAVE_KINDS) if attribute in other and other["start"] < write["end"]]
        return self.list_values(writes, start, end, lambda write: write[attribute], None)

    # Owners' commands

    def check_uploads(self):
        roots = {}
        for upload in filter(lambda event: event["ok"], self.events["upload"]):
            self.check_rule("UP4", roots.setdefault(upload["group"], upload["merkle_root"]) == upload["merkle_root"], "roots differ", upload)
            is_first = all(other["end"] >= upload["end"] for other in self.list_requests(upload["title"], ["upload"]) if other["ok"])
            for pack_id, holders in upload["holders"].items():
                # A disk that was replaced within the last 3 s may have had a fresh receipt.
                replaced = [name for fault in self.list_faults(upload["end"] - 3, upload["listing_time"])
                            if fault["action"] in ("wipe", "rollback") for name in fault["nodes"]]
                names = set(holders) | set(replaced)
                if is_first:
                    self.check_rule("P1", sum(name.startswith("tab") for name in names) >= 3, f"pack {pack_id[:8]} is on {names}", upload)
                if self.setup["archives"]:
                    self.check_rule("UP1", any(name.startswith("archive") for name in names), f"pack {pack_id[:8]} is on no archive", upload)
                self.check_rule("P6", len(set(holders.values())) <= 1, f"pack has the serials {set(map(lambda item: item[:12], holders.values()))}", upload)
        for title in self.by_title:
            saved = [event for event in self.list_requests(title, SAVE_KINDS) if event["ok"]]
            for rotation in filter(lambda event: event.get("is_rotation"), saved):
                earlier = {event["epoch"] for event in saved if event["end"] < rotation["start"]}
                self.check_rule("KY5", rotation["epoch"] not in earlier, f"epoch {rotation['epoch']} is reused", rotation)

    def find_refusal_states(self, event):
        """Return the possible answers to whether the catalog must refuse event."""
        title, start, end, kind = event.get("title"), event["start"], event["end"], event["kind"]
        if kind in ("foreign", "join") or kind == "undelete" and not self.setup["archives"]:
            return {True, kind == "foreign"}
        if kind not in SAVE_KINDS + ("grant", "revoke", "delete", "screeners", "status") or kind == "upload":
            return {False}
        others = [other for other in self.list_requests(title, CREATION_KINDS + ("delete", "film")) if other is not event]
        liveness = self.list_values(others, start, end, lambda write: write["kind"] != "delete", False)
        takedowns = self.list_takedown_states(title, start, end) if kind not in ("screeners", "status") else {False}
        enrollments = self.list_member_states(start, end) if event["owner"] == 2 and kind == "grant" else {True}
        states = {is_taken_down or not is_enrolled or {"undelete": is_live, "reupload": False, "delete": False}.get(kind, not is_live)
                  for is_live in liveness for is_taken_down in takedowns for is_enrolled in enrollments}
        is_overlapped = any(other is not event and other["start"] < end and get_effect_end(other) > start
                            for other in self.list_requests(title, SAVE_KINDS + ("delete",)) if "delete" in (kind, other["kind"]))
        was_deleted = kind == "revoke" and any(other["start"] < end for other in self.list_requests(title, ["delete"]))
        # `undelete` resumes an unconfirmed run, and a repeated `delete` succeeds.
        return states | ({True} if is_overlapped or was_deleted else set()) | ({False} if kind in ("undelete", "delete") else set())

    def check_commands(self):
        for kind, events in list(self.events.items()):
            for event in [event for event in events if "exit_code" in event and kind not in ("exit", "read")]:
                error = event.get("error", "")
                self.check_rule("UP16", event["exit_code"] in (0, 1) and event.get("is_json", True), f"{error} {event.get('log')}", event)
                states = self.find_refusal_states(event)
                if event["ok"]:
                    self.check_rule("AC8" if kind == "foreign" else "AC12", False in states, "expected a refusal", event)
                elif True not in states and kind not in ("publish", "unpublish", "voucher") and not (
                        "no space" in error and self.setup["tab_quota_mib"] < 1000):
                    is_denied = is_refused(event) and "not saved" not in error
                    self.check_rule("UP9", not is_denied, f"wrong refusal: {error}", event)
                    has_fault = self.list_faults(event["start"] - RECOVERY_S, event["end"])
                    self.check_rule("UP17", has_fault or self.was_unready(event["start"], event["end"]), f"failed without a fault: {error}", event)
                    if has_fault:
                        self.check_rule("RT1", not self.has_healthy_majority(event), f"failed beside a healthy majority: {error}", event)

    def was_unready(self, start, end, names=None):
        return any(sample["status"] != 200 for sample in self.events["ready"]
                   if start - 1 < sample["end"] and sample["start"] < end and (not names or sample["node"] in names))

    def list_faulty_nodes(self, start, end):
        names = {name for fault in self.list_faults(start - RECONNECTION_S, end) if fault["action"] not in FALLBACK_ACTIONS
                 for name in fault["nodes"]}
        return names | {name for event in self.events["recovery"] if event["start"] < end and event["end"] > start for name in event["nodes"]}

    def has_healthy_majority(self, event):
        """Return whether most routers, an archive, the storefront and three tabs had no fault during event."""
        faulty = self.list_faulty_nodes(event["start"], event["end"])
        routers = [name for name in self.router_names if name not in faulty and not self.was_unready(event["start"], event["end"], [name])]
        counts = collections.Counter(name.split("-")[0] for name in faulty)
        return (2 * len(routers) > len(self.router_names) and self.setup["tabs"] - counts["tab"] >= 3
                and (not self.setup["archives"] or counts["archive"] < self.setup["archives"])
                and not counts["commands"] and not (event["kind"] in ("rentals", "rental_revoke") and counts["storefront"]))

    def check_listings(self):
        for listing in filter(lambda event: event["ok"], self.events["list"]):
            rows, start, end = {row["title_id"]: row for row in listing["titles"]}, listing["start"], listing["end"]
            for title, events in list(self.by_title.items()):
                uploads = self.list_requests(title, ["upload"])
                if not uploads or uploads[0]["owner"] != listing["owner"] or uploads[0]["start"] > end:
                    continue
                self.check_rule("UP13" if title in rows else "UP1", (title in rows) in self.list_liveness(title, start, end),
                                f"title {title} is {'listed' if title in rows else 'missing'}", listing)
                if row := rows.get(title):
                    self.check_rule("AC12", row["is_taken_down"] in self.list_takedown_states(title, start, end),
                                    f"title {title} has is_taken_down={row['is_taken_down']}", listing)
                    self.check_rule("UP12", row["name"] in self.list_attribute_values(title, "name", start, end),
                                    f"title {title} has the name {row['name']}", listing)
                    if not any(event["start"] < end for event in self.list_requests(title, ["delete"])):
                        writes = [event for event in self.list_requests(title, ["revision", "edit"]) if not is_refused(event)]
                        # A repeat of the latest revision's file adds no revision.
                        saved_count = len({event["merkle_root"] for event in writes + uploads if event["ok"] and event["end"] < start}
                                          - {event.get("merkle_root") for event in uploads})
                        started_count = sum(event["start"] < end for event in writes)
                        self.check_rule("UP10", saved_count < row["revision_count"] <= started_count + 1,
                                        f"title {title} has {row['revision_count']} revisions: expected {saved_count + 1} to {started_count + 1}", listing)
        for listing in filter(lambda event: event["ok"], self.events["deleted_list"]):
            listed = {row["title_id"] for row in listing["titles"]}
            for title in list(self.by_title):
                deletions = self.list_requests(title, ["delete"])
                if deletions and deletions[0]["owner"] == listing["owner"] and self.list_liveness(title, listing["start"], listing["end"]) == {False}:
                    self.check_rule("UP14", title in listed or not self.setup["archives"], f"deleted title {title} cannot be restored", listing)
        for listing in filter(lambda event: event["ok"], self.events["member_list"]):
            row = next(row for row in listing["members"] if self.setup["keys"][2].startswith(row["key"]))
            self.check_rule("AC10", row["is_enrolled"] in self.list_member_states(listing["start"], listing["end"]), f"member is {row}", listing)
            quotas = self.list_values(self.events["member_add"], listing["start"], listing["end"], lambda write: write["quota"], 500 * 10**9)
            self.check_rule("UP15", row["quota_bytes"] in quotas, f"quota is {row['quota_bytes']}: expected one of {quotas}", listing)
        for listing in filter(lambda event: event["ok"], self.events["screeners"]):
            rows = {row["ticket_id"]: row for row in listing["screeners"]}
            for grant in self.list_requests(listing["title"], ["grant"]):
                if grant["ok"] and grant["label"] and grant["end"] < listing["start"] and not self.is_lost_by_restore(grant, listing["end"]):
                    if self.list_deletion_states(grant, listing["start"], listing["end"]) == {False}:
                        row = rows.get(grant["ticket_id"], {})
                        self.check_rule("AC7", row.get("label") == grant["label"] and row["is_revoked"] in
                                        self.list_revocation_states(grant, listing["start"], listing["end"]), f"screener is {row.get('is_revoked')}", listing)

    def check_tracks_and_usage(self):
        for read in self.events["subtitles"]:
            writes = [event for event in self.events["track_edit"] if event["language"] == read["language"]]
            texts = self.list_values(writes, read["start"], read["end"], lambda write: write["text"], None)
            if read["reply"]["exit_code"] is not None:
                self.check_rule("UP12", read["text"] in texts, f"subtitle:{read['language']} is {read['text']}: expected one of {texts}; "
                                                               f"error={read['reply'].get('error')}", read)
        for listing in filter(lambda event: event["ok"], self.events["usage"]):
            requests = [event for kind in ("upload", "delete") for event in self.events[kind] if event["owner"] == 3 and event["start"] < listing["end"]]
            if all(not self.is_lost_by_restore(event, listing["end"]) and (event["ok"] or event["kind"] == "delete") for event in requests):
                used_bytes = next(row["used_bytes"] for row in listing["members"] if self.setup["keys"][3].startswith(row["key"]))
                self.check_rule("UP13", not used_bytes, f"a member without titles or running uploads uses {used_bytes} bytes", listing)

    def check_states(self):
        """The film has a replica on a disk at all times, so it is never lost, and it is archive-offline only if an archive is."""
        for status in filter(lambda event: event["ok"] and event["title"] in self.films, self.events["status"]):
            faults = self.list_faults(status["start"] - RECOVERY_S, status["end"])
            self.check_rule("MO4", status["state"] not in ("lost", "damaged"), f"state is {status['state']}", status)
            if status["state"] == "archive-offline":
                faulty = self.list_faulty_nodes(status["start"], status["end"])
                self.check_rule("MO4", not self.has_live_replicas(status, faulty), "state is archive-offline beside live holders", status)
            if not faults and not self.was_unready(status["start"] - RECOVERY_S, status["end"]) and self.setup["tab_quota_mib"] > 1000:
                self.check_rule("MO4", status["state"] == "safe", f"state is {status['state']} without a fault", status)

    def list_absent_nodes(self, start, end):
        """Return the nodes that were stopped, paused or isolated from start to end."""
        return {name for fault in self.faults if fault["start"] < start and fault["end"] > end
                and fault["action"] in ("kill", "term", "pause", "isolate", "drop_input", "drop_output") for name in fault["nodes"]}

    def get_replica_target(self, archive_count, time_s):
        """Return the number of tabs that must hold a pack that archive_count archives hold."""
        returned = {name for fault in self.list_faults(0, time_s, ["tab"]) if fault["action"] not in FALLBACK_ACTIONS for name in fault["nodes"]}
        relies_on_returns = self.setup["relies_on_returns"] and len(returned) >= MIN_RETURNING_SHARE * self.setup["tabs"]
        return 2 if archive_count + relies_on_returns > 1 else 3

    def check_repair(self):
        """A tab that has been absent for 20 s no longer counts, and with healthy routers its replicas have been replaced."""
        if self.setup["tab_quota_mib"] < 1000:
            return
        statuses = [event for event in self.events["status"] if event["ok"] and self.films.get(event["title"], {}).get("role") == "seek"]
        for sample in self.events["holders"]:
            start, absent = sample["start"], self.list_absent_nodes(sample["start"] - 20, sample["end"] + 1)
            count = min(sum(name.startswith("tab") and name not in absent for name in names) for names in sample["films"][self.seek_title])
            for status in [event for event in statuses if start - 1 < event["start"] and event["end"] < start + 1]:
                self.check_rule("MO4", status["state"] != "safe" or count >= 2, f"safe with {count} live replicas of a pack", status)
            faulty = self.list_faulty_nodes(start - 15, start)
            if faulty <= absent and not self.was_unready(start - 20, start) and self.has_live_replicas(sample, absent):
                archive_count = self.setup["archives"] - sum(name.startswith("archive") for name in absent)
                target = min(self.get_replica_target(archive_count, start), self.setup["tabs"] - sum(name.startswith("tab") for name in absent))
                self.check_rule("DU2", count >= target or start < self.setup["start"] + 20, f"a pack has {count} live replicas: expected {target}", sample)

    # Reads

    def list_revocation_states(self, issuer, start, end):
        writes = [event for event in self.list_requests(issuer["title"], ["revoke"]) if event["target"] == issuer["link"]]
        return self.list_values(writes, start, end, lambda _: True, False)

    def list_deletion_states(self, issuer, start, end):
        writes = [{**event, "is_optional": event["start"] < issuer["end"]} for event in self.list_requests(issuer["title"], ["delete"])
                  if get_effect_end(event) > issuer["start"]]
        return self.list_values(writes, start, end, lambda _: True, False)

    def list_withdrawals(self, issuer, read):
        """Return (promise, states, requests) for each way in which the link of issuer can stop working."""
        title, start, end = issuer["title"], read["start"], read["end"]
        items = [("AC6", self.list_revocation_states(issuer, start, end),
                  [event for event in self.list_requests(title, ["revoke"]) if event["target"] == issuer["link"]]),
                 ("UP13", self.list_deletion_states(issuer, start, end),
                  [event for event in self.list_requests(title, ["delete"]) if event["end"] > issuer["start"]]),
                 ("AC12", self.list_takedown_states(title, start, end), self.list_requests(title, ["takedown"]))]
        if expires_at := issuer.get("expires_at") or isinstance(issuer.get("body"), dict) and issuer["body"].get("expires_at"):
            items.append(("AC1", {start > expires_at, end > expires_at}, []))
        if issuer.get("owner") == 2:
            writes = self.events["member_add"] + [{**event, "is_optional": event["start"] < issuer["end"]}
                                                  for event in self.events["member_remove"] if event["is_revoking"]]
            items.append(("AC11", self.list_values(writes, start, end, lambda write: write["kind"] != "member_add", False), self.events["member_remove"]))
        if issuer["kind"] == "access":
            revocations = self.list_rental_events(issuer, "rental_revoke")
            items.append(("SF12", self.list_values(revocations, start, end, lambda _: True, False), revocations))
            # The storefront sends a refund's revocation after it has acknowledged the event.
            refunds = [{**event, "ok": event["status"] == 204, "end": self.add_healthy_time(event["end"], 10)}
                       for event in self.list_rental_events(issuer, "payment_refunded")]
            items.append(("SF15", self.list_values(refunds, start, end, lambda _: True, False), []))
        return items

    def is_documented_delivery(self, withdrawal, read):
        """A skipped router may deliver for 25 s after it last lacked a tab that reaches a current router."""
        names, start = {f"router-{index}" for index in withdrawal["skipped_routers"]}, read["start"] - 25
        return withdrawal["end"] > start or any(
            fault["group"] == "tab" and len(fault["nodes"]) > 2 or fault["group"] == "router" and (
                fault["action"] not in ("router_cut", "router_input", "router_output") and names & set(fault["nodes"])
                or len(set(fault["nodes"]) - names) > 1) for fault in self.list_faults(start, read["end"]))

    def add_healthy_time(self, time_s, duration_s):
        """Return the end of the first period of duration_s after time_s without a fault of a router or the storefront."""
        while faults := self.list_faults(time_s - RECONNECTION_S, time_s + duration_s, ("router", "storefront")):
            time_s = max(fault["end"] for fault in faults) + RECONNECTION_S + 0.01
        return time_s + duration_s

    def list_rental_events(self, event, kind):
        return [other for other in self.list_requests(event["title"], [kind]) if other["viewer"] == event["viewer"]]

    def has_live_replicas(self, event, faulty):
        samples = [sample for sample in self.events["holders"] if event["start"] - 3 < sample["start"] < event["start"] + 3]
        title = event.get("title") or self.issuers.get(event.get("target"), {}).get("title") or self.seek_title
        return samples and all(set(names) - faulty for sample in samples for names in sample["films"][title])

    def list_link_contents(self, issuer):
        """Return the contents that were visible when issuer ran, and that have the link's Merkle root if a reply has named it."""
        visible = self.list_attribute_values(issuer["title"], "content", issuer["start"], issuer["end"])
        link_bytes = base64.urlsafe_b64decode(issuer["link"].split("#")[1] + "==")
        exact = {write["content"] for write in self.list_requests(issuer["title"], ("upload", "revision"))
                 if write["ok"] and bytes.fromhex(write["merkle_root"]) in link_bytes}
        return visible & exact if exact else visible

    def check_reads(self):
        for read in self.events["read"]:
            if not (issuer := self.issuers.get(read["target"])):
                continue
            error = read.get("error", "")
            title, film = issuer["title"], self.films.get(issuer["title"])
            if read["exit_code"] is not None:
                self.check_rule("UP16", read["exit_code"] in (0, 1) and read.get("is_json", True), f"{error} {read.get('log')}", read)
            self.check_rule("RD1", read["ok"] == (read["digest"] is not None), "output file and exit code disagree", read)
            if issuer.get("chapter") and read["time_s"] // 4 + 1 != issuer["chapter"]:
                self.check_rule("AC1", not read["ok"], "a chapter outside the link was served", read)
                continue
            if read["ok"]:
                expected = ({film["digests"][read["time_s"] // 2]} if film else {issuer["content"]} if "content" in issuer
                            else self.list_link_contents(issuer))
                self.check_rule("P3" if film or "content" in issuer else "UP10", read["digest"] in expected,
                                f"wrong content for the link of a {issuer['kind']} of title {title}", read)
            withdrawals = self.list_withdrawals(issuer, read)
            for promise, states, requests in withdrawals:
                if states == {True}:
                    done = [event for event in requests if event["ok"] and event["end"] < read["start"]]
                    last = done and done[-1 if promise in ("AC11", "AC12") else 0]
                    skipped = last and last.get("skipped_routers")
                    delay = f"{read['start'] - last['end']:.1f} s after the withdrawal, skipped_routers={skipped}" if last else "after its end"
                    if skipped and read["ok"] and self.is_documented_delivery(last, read):
                        delay += " (perhaps known-w1-revoked-link-served)"
                    self.check_rule("AC5" if skipped else promise, not read["ok"], f"title {title} served {delay}", read)
            if all(states == {False} for _, states, _ in withdrawals):
                is_seek = read["time_s"] is not None
                if read["ok"] or DENIAL_PATTERN.search(error):
                    self.check_rule("P2", read["ok"], f"a valid link of a {issuer['kind']} of title {title}, issued "
                                                      f"{read['start'] - issuer['end']:.1f} s earlier, was denied: {error}", read)
                elif not is_seek:
                    is_retrying = read["exit_code"] is None and (self.list_faults(read["end"] - 30, read["end"])
                                                                 or self.was_unready(read["end"] - 30, read["end"]))
                    self.check_rule("RD3", is_retrying, f"a download ended before 10 minutes: {error}", read)
                if is_seek and (read["ok"] or not DENIAL_PATTERN.search(error)):
                    self.check_seek_latency(read)

    def may_refuse_viewers(self, sample):
        """Return whether the router of sample has not been ready since its start, or most routers have a fault."""
        ready_time = max((other["start"] for other in self.events["ready"] if other["node"] == sample["node"]
                          and other["status"] == 200 and other["end"] < sample["start"]), default=0)
        has_restarted = any(sample["node"] in fault["nodes"] and fault["action"] in RESTART_ACTIONS
                            for fault in self.list_faults(ready_time, sample["end"]))
        faulty = self.list_faulty_nodes(sample["start"], sample["end"]) & set(self.router_names)
        return has_restarted or 2 * len(faulty) > len(self.router_names)

    def list_serving_routers(self, seek):
        """Return the routers that the client and a holder of each pack could reach, and that RT4 and RT5 did not keep from serving."""
        start, end = seek["start"], min(seek["end"], seek["start"] + SEEK_LIMIT_MS / 1000)
        stopped, cuts = set(), set()
        for fault in self.list_faults(start - RECONNECTION_S, end):
            if fault["peers"]:
                cuts |= {frozenset((name, peer)) for name in fault["nodes"] for peer in fault["peers"]}
            elif fault["action"] not in FALLBACK_ACTIONS:
                stopped.update(fault["nodes"])
        stopped |= {sample["node"] for sample in self.events["ready"] if start - 3 < sample["end"] and sample["start"] < end
                    and sample["status"] != 200 and "cut off from" not in sample["body"] and self.may_refuse_viewers(sample)}
        holders = {f"{kind}-{index}" for kind in ("tab", "archive") for index in range(self.setup[f"{kind}s"])}
        return [name for name in self.router_names if name not in stopped and frozenset((name, "client")) not in cuts
                and self.has_live_replicas(seek, stopped | {holder for holder in holders if frozenset((name, holder)) in cuts})]

    def check_seek_latency(self, seek):
        if routers := self.list_serving_routers(seek):
            self.check_rule("P4", seek["ok"] and seek["open_ms"] + seek["latency_ms"] <= SEEK_LIMIT_MS,
                            f"open_ms={seek.get('open_ms')} latency_ms={seek.get('latency_ms')} error={seek.get('error')} "
                            f"is_relay_only={'--relay-only' in seek['options']} reachable={routers}", seek)
        else:
            self.counts["seeks without a reachable replica"] += 1

    # Rentals

    def may_have_outage(self, title, start, end):
        return self.list_faults(start, end) or any(event["start"] < end and get_effect_end(event) > start - 60
                                                   for event in self.list_requests(title, ["takedown"]))

    def check_rentals(self):
        claims = collections.defaultdict(list)
        for claim in self.events["claim"]:
            claims[claim["code"]].append(claim)
        for items in claims.values():
            statuses = [claim["status"] for claim in items]
            self.check_rule("SF5", statuses.count(200) <= 1 and set(statuses) != {403}, f"claims of one voucher got {statuses}", items[0])
        for event in self.events["payment_succeeded"] + self.events["payment_refunded"]:
            self.check_rule("SF14", event["status"] in (0, 204, 503), f"status {event['status']}: {event['body']}", event)
        for checkout in self.events["checkout"]:
            title, start, end = checkout["title"], checkout["start"], checkout["end"]
            prices = self.list_values(self.list_requests(title, ["publish", "unpublish"]), start, end, lambda write: write.get("price"), None)
            takedowns = self.list_takedown_states(title, start, end)
            if "order" in checkout:
                self.check_rule("SF2", checkout["amount"] in prices, f"amount is {checkout['amount']}: expected one of {prices}", checkout)
                self.check_rule("SF8", False in takedowns, "a taken-down title was sold", checkout)
            elif checkout["status"] and None not in prices and self.list_takedown_states(title, start - 10, end) == {False}:
                is_healthy = self.has_healthy_majority({**checkout, "start": start - RECOVERY_S, "kind": "rentals"})
                self.check_rule("SF8", not is_healthy, f"status {checkout['status']}: {checkout['body']}", checkout)
        for access in filter(lambda event: event["status"], self.events["access"]):
            title, start, end, role = access["title"], access["start"], access["end"], self.films[access["title"]]["role"]
            endings = [{**event, "ok": event.get("ok", event.get("status") == 204)} for kind in ("rental_revoke", "payment_refunded")
                       for event in self.list_rental_events(access, kind)]
            states = self.list_values(endings, start, end, lambda _: True, False)
            earlier = [event for event in self.list_rental_events(access, "access") if event["link"] and event["end"] < start]
            if states == {True}:
                self.check_rule("SF12", not access["link"], "an ended rental got a link", access)
            elif states == {False} and (role in ("stable", "revocation") or role == "short" and not earlier and not any(
                    event["status"] == 0 for event in self.list_rental_events(access, "access"))):
                is_healthy = self.has_healthy_majority({**access, "start": start - RECOVERY_S, "kind": "rentals"})
                self.check_rule("SI1", access["link"] or access["status"] != 200 and not is_healthy,
                                f"a confirmed rental of `{role}` has no link: status {access['status']}, {str(access['body'])[:400]}", access)
            elif role == "short" and earlier and start > earlier[0]["end"] + 14 and not self.may_have_outage(title, earlier[0]["start"], end):
                self.check_rule("SF6", not access["link"], "an expired rental got a link", access)

    def list_outages(self):
        """Return the merged intervals of over 11 s in which the storefront, all routers or all holders were absent."""
        intervals, start = [], None
        holders = {f"{kind}-{index}" for kind in ("tab", "archive") for index in range(self.setup[f"{kind}s"])}
        for time_s in sorted(fault[key] + 0.001 for fault in self.faults for key in ("start", "end")):
            absent = self.list_absent_nodes(time_s, time_s)
            if "storefront" in absent or absent >= set(self.router_names) or absent >= holders:
                start = start or time_s
            elif start:
                intervals, start = intervals + [(start, time_s)] * (time_s - start > 11), None
        return intervals

    def check_extensions(self):
        """A rental is extended by each outage between two requests for its link, and by nothing without a fault."""
        outages, first_accesses = self.list_outages(), {}
        for access in filter(lambda event: event["link"] and self.films[event["title"]]["role"] == "stable", self.events["access"]):
            first = first_accesses.setdefault(access["viewer"], access)
            extension_s = access["body"]["expires_at"] - first["body"]["expires_at"]
            if access["is_final"]:
                durations = [end - start - 2 for start, end in outages if first["end"] < start]
                self.check_rule("SF10", extension_s >= sum(durations), f"extended by {extension_s} s from t="
                                f"{first['end'] - self.setup['start']:.0f}: expected {sum(durations):.0f}", access)
            self.check_rule("SF10", extension_s >= 0 and (not extension_s or self.list_faults(first["start"] - RECOVERY_S, access["end"])),
                            f"extended by {extension_s} s without a fault", access)

    def check_money(self, final):
        for role, listing in final["listings"].items():
            title = listing["title"]
            payments = {event["order"]: event for event in self.list_requests(title, ["payment_succeeded"]) if event["status"] == 204}
            refunded = {event["order"] for event in self.list_requests(title, ["payment_refunded"]) if event["status"] == 204}
            rows = [row for row in final["statement"].get("rows", []) if row["title_id"] == title]
            due = listing.get("due_refunds", [])
            if role != "changing":
                expected = [sum(Decimal(payments[order]["amount"]) for order in orders) for orders in (payments, refunded)]
                actual = [sum(Decimal(row[key]) for row in rows) for key in ("gross", "refunded")]
                self.check_rule("SF17", actual == expected, f"`{role}` has gross and refunded {actual}: expected {expected}; due={due[:3]}", final)
                self.check_rule("SF10", not due or role == "short" and self.faults, f"`{role}` has {len(due)} due refunds: {due[:2]}", final)

    # The nodes

    def check_nodes(self):
        for replay in self.events["replay"]:
            if (age_s := replay["start"] - replay["read_time"]) > 30.5:
                self.check_rule("ED5", not replay["is_served"], f"{replay['node']} served a read of {age_s:.1f} s before", replay)
        for event in self.events["edge_revocation"]:
            if event["is_confirmed"] and not self.list_faulty_nodes(event["start"], event["end"]) & set(self.router_names):
                self.check_rule("ED1", event["has_exited"], "the edge ran for 10 s after `edges revoke`", event)
        for event in self.events["exit"]:
            self.check_rule("RT2", False, f"{event['node']} exited with {event['exit_code']}: {event['log'][-400:]}", event)
        reported = {}
        for sample in self.events["ready"]:
            if not self.list_faults(sample["start"] - RECOVERY_S, sample["end"] + 30 * ("restore" in sample["body"])):
                is_new = reported.get(sample["node"]) != sample["body"][:60]
                self.check_rule("RT2", sample["status"] == 200 or not is_new, f"{sample['node']}: {sample['body']}", sample)
                reported[sample["node"]] = sample["body"][:60]
            self.check_rule("AR9", "conflict" not in sample["body"] or reported.get("conflict"), f"{sample['node']}: {sample['body']}", sample)
            reported["conflict"] = reported.get("conflict") or "conflict" in sample["body"]
        for event in self.events["settling"]:
            self.check_rule("RT2", event["is_settled"], f"not settled in 100 s: {event['readiness']} {event['description']} {event['archives']}", event)

    def check_returned_tabs(self, final):
        """No film is ever deleted, so a tab with free space keeps their packs until its disk is replaced."""
        film_packs = {pack for film in self.films.values() for pack in film["data_packs"]}
        for fault in self.faults:
            replaced = {name for later in self.list_faults(fault["start"], final["end"], ["tab"])
                        if later["action"] in ("wipe", "rollback") for name in later["nodes"]}
            for name in fault.get("stores", {}).keys() - replaced:
                missing = {item for item in fault["stores"][name] if item.split("-")[1] in film_packs} - set(final["stores"][name])
                self.check_rule("DU10", not missing, f"{name} has lost {sorted(missing)[:3]}", fault)

    def check_final_state(self, final):
        if self.setup["tab_quota_mib"] > 1000:
            self.check_returned_tabs(final)
        self.check_rule("RT2", not final["panics"], f"panics: {final['panics'][:3]}", final)
        self.check_rule("P5", not final["leaks"], f"plaintext in {final['leaks']}", final)
        digests = collections.defaultdict(set)
        for status in filter(None, final["routers"]):
            digests[status["catalog"]["applied_index"]].add(status["catalog"]["digest"])
        self.check_rule("RT3", all(len(items) == 1 for items in digests.values()), f"catalogs differ: {digests}", final)
        holders, live_packs = collections.defaultdict(list), set()
        for name, items in final["stores"].items():
            for item in items:
                holders[item.split("-")[1]].append((name, item))
        for status in final["statuses"]:
            if self.setup["tab_quota_mib"] > 1000:
                self.check_rule("MO4", status.get("state") == "safe", f"title {status['title']} ends as {status.get('state')}", final)
            for pack in status.get("packs", []):
                live_packs.add(pack["id"])
                tabs = {name for name, _ in holders[pack["id"]] if name.startswith("tab")}
                archives = {name for name, _ in holders[pack["id"]]} - tabs
                self.check_rule("AR1", len(archives) == self.setup["archives"], f"pack {pack['id'][:8]} is on {archives}", final)
                self.check_rule("P6", len({item for _, item in holders[pack["id"]]}) <= 1, f"pack has two serials: {holders[pack['id']]}", final)
                if self.setup["tab_quota_mib"] > 1000:
                    self.check_rule("MO4", len(pack["holders"]) <= len(tabs), f"pack {pack} is on {tabs}", final)
                    self.check_rule("DU1", len(tabs) >= self.get_replica_target(len(archives), final["end"]), f"pack {pack['id'][:8]} is on {tabs}", final)
        orphans = {pack_id[:8]: [name for name, _ in items] for pack_id, items in holders.items()
                   if pack_id not in live_packs and any(name.startswith("tab") for name, _ in items)}
        # Only an upload that failed without a refusal keeps its lease.
        open_owners = {event["owner"] for kind in SAVE_KINDS for event in self.events[kind]
                       if not event["ok"] and (not is_refused(event) or re.search("no progress|too few", event["error"]))}
        has_stalled_upload = any(re.search("no progress|too few tabs|no JSON", event.get("error", ""))
                                 for kind in SAVE_KINDS for event in self.events[kind])
        has_restore = any(fault["action"] == "restore" for fault in self.faults)
        self.check_rule("P6", not orphans or open_owners and (has_stalled_upload or has_restore), f"{len(orphans)} orphans on tabs: {list(orphans.items())[:3]}", final)
        for owner, key in enumerate(self.setup["keys"]):
            used_bytes = next(row["used_bytes"] for row in final["members"] if key.startswith(row["key"]))
            pack_bytes = sum(pack["length"] for status in final["statuses"] if status["owner"] == owner for pack in status.get("packs", []))
            self.check_rule("UP15", used_bytes == pack_bytes or owner in open_owners, f"owner {owner} uses {used_bytes} bytes: expected {pack_bytes}", final)
        for name in {event["name"] for event in self.events["join"]}:
            joins = [event for event in self.events["join"] if event["name"] == name]
            counts = [sum(event["ok"] and not self.is_lost_by_restore(event, final["end"]) for event in joins),
                      sum(row["name"] == name for row in final["members"]), min(1, sum(not is_refused(event) for event in joins))]
            self.check_rule("AC9", counts == sorted(counts) and not all(map(is_refused, joins)),
                            f"{counts[1]} members from the joins {[event.get('error') for event in joins]}", joins[0])
        self.check_money(final)

    def check_history(self):
        for check in (self.check_uploads, self.check_commands, self.check_listings, self.check_tracks_and_usage, self.check_states,
                      self.check_repair, self.check_reads,
                      self.check_rentals, self.check_extensions, self.check_nodes):
            check()
        for final in self.events["final"]:
            self.check_final_state(final)
        return self


def report_history(history, max_line_count=12):
    checker, counts = Checker(history).check_history(), collections.Counter()
    for promise, message in sorted(checker.violations, key=lambda item: item[0]):
        counts[promise] += 1
        if counts[promise] <= max_line_count:
            print(f"VIOLATION {promise}: {message}")
    request_count = sum("exit_code" in event or "location" in event or event["kind"] == "replay" for event in history)
    print("checks:", dict(sorted(checker.counts.items())))
    print(f"{'BROKEN' if counts else 'HOLDS'}: {dict(counts)} in {request_count} requests and {len(checker.faults)} faults")
    return int(bool(counts))


def list_falsifications():
    """Return (promise, kind, alter) triples. alter(event) changes one event of that kind."""
    def serve_link(event):
        event.update(ok=True, exit_code=0, digest="0", open_ms=1, latency_ms=1)

    def update_rows(key, **fields):
        return lambda event: [row.update(fields) for row in event.get(key, [])]

    return [
        ("P1", "upload", lambda event: [holders.clear() for holders in event["holders"].values()]),
        ("P2", "read", lambda event: event.update(ok=False, digest=None, error="the link has been revoked")),
        ("P3", "read", lambda event: event.update(digest="0")),
        ("P4", "read", lambda event: event.update(latency_ms=2001)),
        ("RD3", "read", lambda event: event.update(ok=False, digest=None, error="timeout")),
        ("AC1", "read", serve_link), ("AC6", "read", serve_link), ("SF12", "read", serve_link), ("AC11", "read", serve_link),
        ("UP1", "list", lambda event: event.update(titles=[])),
        ("UP10", "list", update_rows("titles", revision_count=0)),
        ("UP12", "list", update_rows("titles", name="outdated")),
        ("AC12", "list", update_rows("titles", is_taken_down=True)),
        ("UP15", "member_list", update_rows("members", quota_bytes=1)),
        ("MO4", "status", lambda event: event.update(state="lost")),
        ("SF2", "checkout", lambda event: event.update(amount="9.99")),
        ("SF5", "claim", lambda event: event.update(status=200)),
        ("SI1", "access", lambda event: event["is_final"] and event.update(status=200, viewer="other", link=None)),
        ("SF17", "final", lambda event: event["statement"].update(rows=[])),
        ("UP1", "upload", lambda event: [holders.pop(f"archive-{index}", None) for holders in event["holders"].values() for index in range(9)]),
        ("P6", "upload", lambda event: [holders.update(other="999-0") for holders in event["holders"].values()]),
        ("UP4", "upload", lambda event: event.update(merkle_root=str(event["end"]).encode().hex())),
        ("UP13", "read", serve_link),
        ("UP16", "read", lambda event: event["ok"] or event.update(exit_code=101, is_json=False)),
        ("MO4", "final", update_rows("statuses", state="lost")),
        ("UP16", "revision", lambda event: event.update(ok=False, exit_code=None)),
        ("RD1", "read", lambda event: event.update(ok=False, exit_code=1, digest="0")),
        ("AC7", "screeners", lambda event: event.update(screeners=[])),
        ("AC8", "foreign", lambda event: event.update(ok=True)),
        ("KY5", "revision", lambda event: event.update(is_rotation=True, epoch=0)),
        ("ED5", "replay", lambda event: event.update(is_served=True, read_time=event["start"] - 31)),
        ("ED1", "edge_revocation", lambda event: event.update(has_exited=False)),
        ("P5", "final", lambda event: event.update(leaks=["tab-0.log"])),
        ("AR1", "final", lambda event: event["stores"].update({"archive-0": []})),
        ("DU10", "final", lambda event: [items.clear() for name, items in event["stores"].items() if name.startswith("tab")]),
        ("DU1", "final", lambda event: event["stores"].update({f"tab-{index}": [] for index in range(6)})),
    ]


def report_falsifications(history):
    """Return 0 if altering all events of one kind, in each of several ways, adds a violation of the expected promise."""
    baseline, missed = collections.Counter(promise for promise, _ in Checker(history).check_history().violations), []
    for promise, kind, alter in list_falsifications():
        altered = copy.deepcopy(history)
        for event in filter(lambda event: event["kind"] == kind, altered):
            alter(event)
        if sum(item == promise for item, _ in Checker(altered).check_history().violations) <= baseline[promise]:
            missed.append(promise)
    print(f"BROKEN: the checker missed {missed}" if missed else f"HOLDS: all {len(list_falsifications())} falsifications were reported")
    return int(bool(missed))


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        events = [json.loads(line) for line in file]
    sys.exit(report_falsifications(events) if "--falsify" in sys.argv else report_history(events, 1000 if "--all" in sys.argv else 12))
