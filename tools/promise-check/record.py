"""The record: one JSON line for each call, answer and fault. Nothing here judges.

Every time is in seconds from the start of slot 0. The wall clock is read once, so that stepping it
does not bend the record.
"""

import hashlib
import http.client
import json
import threading
import time
from urllib.parse import urlsplit

SLOT_S, DEADLINE_S, HOUR_S = 12, 4, 3600
OLD_S = HOUR_S - 300
NO_ANSWER = 0
BROKEN = (OSError, http.client.HTTPException)


def sha256(data):
    return hashlib.sha256(data).hexdigest()


def connect(url, path, body=None, headers=None, patience_s=130):
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=patience_s)
    connection.request("GET" if body is None else "POST", path, body, headers or {})
    return connection.getresponse()


def call(url, path, body=None, headers=None, patience_s=130):
    """The status and body of one HTTP call, or NO_ANSWER and the reason."""
    try:
        answer = connect(url, path, body, headers, patience_s)
        return answer.status, answer.read()
    except BROKEN as error:
        return NO_ANSWER, repr(error).encode()


def fetch(url, path, tries=240):
    """The JSON at a path, once it is there."""
    for _ in range(tries):
        status, body = call(url, path, patience_s=5)
        if status == 200:
            return json.loads(body)
        time.sleep(0.5)
    raise SystemExit(f"{url}{path} never answered: {status} {body[:200]}")


def in_background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


class Record:
    """The file, and the clock that goes with it."""

    def __init__(self, path, gateway):
        start = int(fetch(gateway, "/v1/slots/0")["start_unix_us"]) / 1e6
        self.zero = time.monotonic() + start - time.time()
        self.file, self.lock = open(path, "w", buffering=1), threading.Lock()
        threading.excepthook = self.note_mishap
        self.about = fetch(gateway, "/v1/node")
        self.note("network", start_unix_s=start, **self.about["network"],
                  payload_bytes_max=int(self.about["payload_bytes_max"]))

    def now(self):
        return round(time.monotonic() - self.zero, 4)

    def sleep_until(self, at_s):
        time.sleep(max(0, at_s - self.now()))

    def note(self, kind, **fields):
        with self.lock:
            print(json.dumps({"kind": kind, "at": self.now(), **fields}), file=self.file)

    def note_mishap(self, mishap):
        """A thread that dies takes its probes with it, and their absence would look like success."""
        self.note("mishap", thread=mishap.thread.name, error=repr(mishap.exc_value))

    def expect(self, promise, what, got, allowed):
        """Notes a probe whose right answers the documents list."""
        self.note("probe", promise=promise, what=what, got=got, allowed=allowed)
