"""The record: one JSON line for each call, answer and fault. Nothing here judges.

Every time is in seconds from the start of slot 0, so the hosts' clocks must agree.
"""

import gc
import hashlib
import http.client
import json
import struct
import threading
import time
from pathlib import Path

SLOT_S, NOTICE_S, DEADLINE_S = 12, 8, 4
NO_ANSWER = 0
BROKEN = (OSError, http.client.HTTPException)


def timing_of(network):
    """The seconds of a network's slot, deadline and notice."""
    slot_s, deadline_s = (
        network.get("slot_ms", SLOT_S * 1000) / 1000,
        network.get("deadline_ms", DEADLINE_S * 1000) / 1000,
    )
    return slot_s, deadline_s, slot_s - deadline_s


def sha256(data):
    return hashlib.sha256(data).hexdigest()


def place_of(commitment):
    """The slot, header, offset, length and Keccak in a generic commitment, or None for the other kind."""
    raw = bytes.fromhex(commitment)
    if len(raw) != 83 or raw[:3] != b"\x01\x4c\x00":
        return None
    slot, header, offset, length, keccak = struct.unpack(">Q32sII32s", raw[3:])
    return {"slot": slot, "header": "0x" + header.hex(), "offset": offset, "length": length, "keccak": keccak.hex()}


def connect(address, path, body=None, headers=None, patience_s=130):
    connection = http.client.HTTPConnection(address, timeout=patience_s)
    connection.request("GET" if body is None else "POST", path, body, headers or {})
    return connection.getresponse()


def call(address, path, body=None, headers=None, patience_s=130):
    """The status and body of one HTTP call, or NO_ANSWER and the reason."""
    try:
        answer = connect(address, path, body, headers, patience_s)
        return answer.status, answer.read()
    except BROKEN as error:
        return NO_ANSWER, repr(error).encode()


def fetch(address, path):
    """The JSON at a path, once it is there."""
    for _ in range(240):
        status, body = call(address, path, patience_s=5)
        if status == 200:
            return json.loads(body)
        time.sleep(0.5)
    raise RuntimeError(f"{address}{path} never answered: {status} {body[:200]}")


def in_background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def read(path):
    """A record's entries, without any line that was cut short by its writer's death."""
    return [json.loads(line) for line in Path(path).read_text().splitlines() if line.endswith("}")]


class Record:
    """One program's file, and the clock that goes with it. `earlier` is what its earlier lives wrote."""

    def __init__(self, path, genesis):
        self.genesis, self.lock = genesis, threading.Lock()
        self.file = Path(path).open("a", buffering=1)
        self.file.write("\n")
        self.earlier = read(path)
        # A collection of garbage that walked through all of those would hold up the timing of votes.
        gc.freeze()
        threading.excepthook = self.note_mishap

    def now(self):
        return round(time.time() - self.genesis, 4)

    def sleep_until(self, at_s):
        time.sleep(max(0, at_s - self.now()))

    def is_quiet_time(self):
        """Whether the last votes are being timed, so that work in bulk must wait."""
        return 3 < self.now() % SLOT_S < 4.5

    def note(self, kind, **fields):
        line = json.dumps({"kind": kind, "at": self.now(), **fields}) + "\n"
        with self.lock:
            self.file.write(line)

    def note_mishap(self, mishap):
        """A thread that dies takes its probes with it, and their absence would look like success."""
        self.note("mishap", thread=mishap.thread.name, error=repr(mishap.exc_value))

    def expect(self, promise, what, got, allowed):
        """Notes a probe whose right answers the documents list."""
        self.note("probe", promise=promise, what=what, got=got, allowed=allowed)
