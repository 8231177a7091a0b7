"""As much of S3 as an archive uses, with the habits of its look-alikes."""

import os
import threading
import time
import urllib.parse
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

Answer = tuple[int, bytes]


class Bucket:
    """A store on loopback. Processes that are started later find it by the AWS_* variables.

    `conditions` says what it does with `If-None-Match`: "honour", "ignore" or "refuse". While it `throttles`, it
    takes one write a second for each name. With a `refusal`, that is the answer to every request.
    """

    def __init__(self) -> None:
        self.conditions, self.throttles = "honour", False
        self.refusal: Answer | None = None
        self.objects: dict[str, bytes] = {}
        self.throttled: Counter[str] = Counter()
        self._written: dict[str, float] = {}
        bucket, lock = self, threading.Lock()

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def serve(self) -> None:
                url = urllib.parse.urlsplit(self.path)
                key = urllib.parse.unquote(url.path.partition("/bucket/")[2])
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                with lock:
                    if bucket.refusal:
                        status, body = bucket.refusal
                    elif self.command == "PUT":
                        status, body = bucket._put(key, body, "If-None-Match" in self.headers)
                    else:
                        status, body = bucket._get(key, dict(urllib.parse.parse_qsl(url.query)).get("prefix", ""))
                body = body if status == 200 else b"<Error><Code>%s</Code></Error>" % body
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.send_header("ETag", "1")
                self.send_header("Last-Modified", self.date_time_string())
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_PUT = serve

            def log_message(self, format: str, *_: object) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        self.endpoint = f"http://127.0.0.1:{server.server_port}"
        os.environ.update(AWS_ENDPOINT=self.endpoint, AWS_ALLOW_HTTP="true", NO_PROXY="127.0.0.1")
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")

    def _put(self, key: str, body: bytes, is_conditional: bool) -> Answer:
        if self.throttles and time.monotonic() < self._written.get(key, 0) + 1:
            self.throttled[key.split("/")[2]] += 1
            return 429, b"TooManyRequests"
        self._written[key] = time.monotonic()
        if is_conditional and self.conditions == "refuse":
            return 501, b"NotImplemented"
        if is_conditional and self.conditions == "honour" and key in self.objects:
            return 412, b"PreconditionFailed"
        self.objects[key] = body
        return 200, b""

    def _get(self, key: str, prefix: str) -> Answer:
        if key:
            return (200, self.objects[key]) if key in self.objects else (404, b"NoSuchKey")
        entry = "<Contents><Key>{}</Key><Size>0</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
        entries = "".join(entry.format(name) for name in sorted(self.objects) if name.startswith(prefix))
        return 200, f"<ListBucketResult>{entries}</ListBucketResult>".encode()
