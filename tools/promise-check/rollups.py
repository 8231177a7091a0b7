"""Clients of the Alt-DA API, as docs/rollups.md describes it.

A few modest senders put small payloads all the time. After the calm phase a hog offers more than the
blobs hold, and a whale offers payloads of the largest size. Whatever is confirmed is asked of every
gateway at once, again at random, and once more at the end, when every blob is also read whole.
Some payloads are also read straight from the custodians, at the place that their commitment names.
"""

import random
import struct
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from evidence import place_of
from record import SLOT_S, call, in_background, sha256

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/support"))
from keccak import keccak256

MAGIC = b"LARKSPR\x01"
RANGES_AT_THE_END = 16


def payloads_of(blob):
    """The table at the start of a blob: each payload's Keccak, offset, length and SHA-256."""
    if not blob.startswith(MAGIC):
        return []
    [count] = struct.unpack_from("<I", blob, 8)
    offset, payloads = 12 + 36 * count, []
    for keccak, length in struct.iter_unpack("<32sI", blob[12:offset]):
        payloads.append([keccak.hex(), offset, length, sha256(blob[offset:offset + length])])
        offset += length
    return payloads


class Rollups:
    def __init__(self, record, gateways, larkspur, seed):
        self.record, self.gateways, self.larkspur, self.seed = record, gateways, larkspur, seed
        self.largest = int(record.about["payload_bytes_max"])
        self.confirmed, self.confirmed_in, self.puts = [], defaultdict(list), []
        # Keccak in Python is slow, and must not hold up the threads that take the times.
        self.hashers = ProcessPoolExecutor(4, get_context("spawn"))

    def put(self, sender, gateway, payload, by_keccak):
        keccak = self.hashers.submit(keccak256, payload).result().hex()
        path, began = f"/put/0x00{keccak}" if by_keccak else "/put", self.record.now()
        status, body = call(gateway, path, payload, {"Larkspur-Client": sender})
        answer = {"commitment": body.hex()} if status == 200 else {"error": repr(body[:200])}
        self.record.note("put", began=began, sender=sender, gateway=gateway, by_keccak=by_keccak,
                         length=len(payload), keccak=keccak, sha256=sha256(payload), status=status,
                         **answer)
        if status == 200:
            self.confirmed.append(body.hex())
            self.confirmed_in[self.record.now() // SLOT_S].append(body.hex())
            for other in self.gateways:
                in_background(self.get, other, body.hex(), "fresh")

    def get(self, gateway, commitment, why):
        began = self.record.now()
        status, body = call(gateway, f"/get/0x{commitment}")
        answer = {"sha256": sha256(body)} if status == 200 else {"error": repr(body[:200])}
        self.record.note("get", began=began, gateway=gateway, commitment=commitment, why=why,
                         status=status, **answer)
        return status

    def send(self, sender, lengths, gap_s, from_s, until_s):
        dice = random.Random(f"{self.seed} {sender}")
        self.record.sleep_until(from_s)
        while self.record.now() < until_s:
            least, most = lengths
            payload = dice.randbytes(round(least * (most / least) ** dice.random()))
            put = (sender, dice.choice(self.gateways), payload, dice.random() < 0.5)
            self.puts.append(in_background(self.put, *put))
            self.record.sleep_until(min(until_s, self.record.now() + gap_s * dice.uniform(0.5, 1.5)))

    def browse(self, until_s):
        """Gets old payloads, and now and then one that was never put."""
        dice = random.Random(self.seed)
        while self.record.now() < until_s:
            time.sleep(0.2)
            if not self.confirmed:
                continue
            commitment, why = dice.choice(self.confirmed), "later"
            if dice.random() < 0.1:
                commitment, why = commitment[:-16] + dice.randbytes(8).hex(), "never put"
            in_background(self.get, dice.choice(self.gateways), commitment, why)

    def read_range(self, commitment, why, node=None):
        place, began = place_of(commitment), self.record.now()
        span = f"{place['offset']}..{place['offset'] + place['length']}"
        data, error = self.read(node or self.gateways[0], place["slot"], "--range", span)
        answer = {"error": error} if error else {"sha256": sha256(data)}
        self.record.note("range", began=began, commitment=commitment, why=why, **answer)

    def read_ranges(self, until_s):
        dice = random.Random(f"{self.seed} ranges")
        while self.record.now() < until_s:
            time.sleep(1)
            if placed := [it for it in self.confirmed if place_of(it)]:
                self.read_range(dice.choice(placed), "later")

    def load(self, from_s, calm_until_s, until_s):
        self.record.note("calm", began=from_s, until=calm_until_s)
        small = (1024, max(1024, self.largest // 32))
        senders = [("modest 1", small, 2, from_s), ("modest 2", small, 4, from_s),
                   ("modest 3", small, 9, from_s),
                   ("hog", (1024, self.largest // 4), 1, calm_until_s),
                   ("whale", (self.largest, self.largest), 4 * SLOT_S, calm_until_s)]
        for sender in senders:
            in_background(self.send, *sender, until_s)
        in_background(self.read_ranges, until_s)
        self.record.sleep_until(from_s)
        self.probe(self.gateways[0])
        self.browse(until_s)

    def probe(self, gateway):
        for what, path, body, status in [
            ("an empty put", "/put", b"", 400),
            ("a wrong Keccak", "/put/0x00" + "11" * 32, b"payload", 400),
            ("a malformed commitment", "/get/0x0123", None, 400),
            ("one byte too many", "/put", bytes(self.largest + 1), 413),
        ]:
            self.record.expect("statuses", what, call(gateway, path, body)[0], [status])

    def read(self, gateway, slot, *options):
        """Bytes from a slot's custodians, and the error if there are none."""
        command = [self.larkspur, "get", "--slot", str(slot), "--node", gateway, *options]
        try:
            done = subprocess.run(command, capture_output=True, timeout=25)
        except subprocess.TimeoutExpired:
            return None, "no end after 25 s"
        return (None, repr(done.stderr[-200:])) if done.returncode else (done.stdout, None)

    def read_blob(self, gateway, slot, why="sweep"):
        began = self.record.now()
        blob, error = self.read(gateway, slot)
        if error:
            return self.record.note("blob", began=began, slot=slot, why=why, error=error)
        self.record.note("blob", began=began, slot=slot, why=why, sha256=sha256(blob), payloads=payloads_of(blob))

    def sweep(self, patience_s):
        """Asks every gateway for everything until it answers, and reads each blob twice."""
        end_s, owed = self.record.now() + patience_s, list(self.confirmed)
        slots = range(int(self.record.now() // SLOT_S) + 1)
        self.record.note("sweep", gateways=self.gateways, commitments=owed, slots=len(slots))

        def insist(gateway, commitments):
            for commitment in commitments:
                while self.record.now() < end_s:
                    if self.get(gateway, commitment, "sweep") in (200, 404):
                        break
                    time.sleep(0.5)

        work = [in_background(insist, it, owed[lane::8]) for it in self.gateways for lane in range(8)]
        time.sleep(3)  # `get --slot` does not try again, so let restarted gateways learn the slots.
        work += [in_background(self.read_blob, it, slot) for it in self.gateways[:2] for slot in slots]
        longest = sorted(filter(place_of, owed), key=lambda it: -place_of(it)["length"])
        spread = longest[::max(1, len(longest) // RANGES_AT_THE_END)]
        work += [in_background(self.read_range, it, "sweep") for it in spread]
        for thread in work:
            thread.join(max(0, end_s - self.record.now()))
        self.hashers.shutdown()
