"""What the judge reads: the checker's own record, and a run's files as docs/lab.md describes them."""

import argparse
import csv
import gzip
import json
import struct
from collections import defaultdict
from functools import cached_property
from pathlib import Path

from record import HOUR_S, SLOT_S


def place_of(commitment):
    """The slot, header, offset, length and Keccak in a generic commitment, or None for the other kind."""
    raw = bytes.fromhex(commitment)
    if len(raw) != 83 or raw[:3] != b"\x01\x4c\x00":
        return None
    slot, header, offset, length, keccak = struct.unpack(">Q32sII32s", raw[3:])
    return {"slot": slot, "header": "0x" + header.hex(), "offset": offset, "length": length,
            "keccak": keccak.hex()}


class Evidence:
    def __init__(self, records, summary, hosts):
        self.entries = defaultdict(list)
        lines = (json.loads(line) for path in records for line in open(path))
        for entry in sorted(lines, key=lambda it: it["at"]):
            self.entries[entry["kind"]].append(entry)
        self.network = self["network"][0]
        self.confirmed = {it["commitment"]: it for it in self["put"] if it["status"] == 200}
        self.summary = json.loads((summary / "summary.json").read_text())
        self.expect = json.loads((hosts[0] / "run.json").read_text())["expect"]
        self.honest = [row for row in csv.DictReader(open(summary / "nodes.csv")) if row["role"] == "honest"]
        parts = [json.loads((host / "host.json").read_text()) for host in hosts]
        self.on_restarted_hosts = {node for it in parts if it["restarted"] for node in it["nodes"]}
        self.audits_due = set()
        self.stories = self.read_histories(hosts)

    @classmethod
    def from_command_line(cls, description):
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("hosts", nargs="+", type=Path, metavar="DIR", help="the run's folder from each host")
        parser.add_argument("--record", action="append", required=True, metavar="FILE")
        parser.add_argument("--summary", required=True, type=Path, metavar="DIR",
                            help="where nodes.csv and summary.json are")
        options = parser.parse_args()
        return cls(options.record, options.summary, options.hosts)

    def __getitem__(self, kind):
        return self.entries[kind]

    def read_histories(self, hosts):
        """What each honest node did about each slot, in order."""
        stories = {(int(row["slot"]), int(row["node"])): [] for row in self.honest}
        for path in (path for host in hosts for path in Path(host).glob("history/*.jsonl.gz")):
            for entry in map(json.loads, gzip.open(path)):
                if isinstance(entry["by"], dict):
                    stories.get((entry["slot"], entry["by"].get("node")), []).append(entry)
                elif due := entry.get("audit_due"):
                    self.audits_due |= {(entry["slot"], due["age_ms"], it) for it in due["custodians"]}
        return {key: sorted(story, key=lambda it: it["at_us"]) for key, story in stories.items() if story}

    def expects(self, name, slot):
        return any(first <= int(slot) <= last for first, last in self.expect[name])

    def faults(self, target, from_s, to_s):
        return [it for it in self["fault"]
                if it["target"] == target and it["began"] <= to_s and it["at"] >= from_s]

    def said(self):
        """Every verdict and vote of the witnesses, in order, by witness and slot."""
        said = defaultdict(list)
        for entry in sorted(self["verdict"] + self["vote"], key=lambda it: it["at"]):
            said[entry["witness"], entry["slot"]].append(entry)
        return said

    def called_available(self):
        called = {int(row["slot"]) for row in self.honest if row["verdict"] == "available"}
        return called | {it["slot"] for it in self["verdict"] if it["available"]}

    @cached_property
    def slot_by_keccak(self):
        """The last blob in which each payload was seen."""
        return {it[0]: slot for slot, reads in sorted(self.blobs().items()) for it in reads[0]["payloads"]}

    def age(self, commitment, at_s):
        """Seconds from the start of a confirmed payload's slot or, if that is unknown, from its confirmation."""
        put, place = self.confirmed[commitment], place_of(commitment)
        slot = place["slot"] if place else self.slot_by_keccak.get(put["keccak"])
        return at_s - (put["at"] if slot is None else slot * SLOT_S)

    def gets_within_the_hour(self):
        return [it for it in self["get"]
                if it["why"] != "never put" and self.age(it["commitment"], it["at"]) < HOUR_S]

    def blobs(self):
        """The successful reads of each slot's blob."""
        blobs = defaultdict(list)
        for read in self["blob"]:
            if "sha256" in read:
                blobs[read["slot"]].append(read)
        return blobs
