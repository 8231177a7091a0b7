"""What the judge reads: the checker's own record, and a run's files as docs/lab.md describes them."""

import csv
import gzip
import json
import struct
from collections import defaultdict
from pathlib import Path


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
        self.stories = self.read_histories(hosts)

    def __getitem__(self, kind):
        return self.entries[kind]

    def read_histories(self, hosts):
        """What each honest node did about each slot, in order."""
        stories = {(int(row["slot"]), int(row["node"])): [] for row in self.honest}
        for path in (path for host in hosts for path in Path(host).glob("history/*.jsonl.gz")):
            for entry in map(json.loads, gzip.open(path)):
                if isinstance(entry["by"], dict):
                    stories.get((entry["slot"], entry["by"].get("node")), []).append(entry)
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

    def blobs(self):
        """The successful reads of each slot's blob."""
        blobs = defaultdict(list)
        for read in self["blob"]:
            if "sha256" in read:
                blobs[read["slot"]].append(read)
        return blobs
