"""As much of S3 as a validator uses, over a folder, with a delay before each answer. It counts what it is asked.

Equal objects share their space, so four validators' chunks take that of one's. It checks no signature.
"""

import collections
import hashlib
import os
import threading
import time
import urllib.parse
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PAGE_NAMES = 1_000


class SlowStore(ThreadingHTTPServer):
    request_queue_size = 1_024

    def __init__(self, folder: Path, port: int, delay_s: float) -> None:
        super().__init__(("127.0.0.1", port), Request)
        self.folder, self.delay_s, self.lock = folder, delay_s, threading.Lock()
        self.counted: collections.Counter[str] = collections.Counter()
        self.uploads: dict[str, dict[int, bytes]] = {}
        (folder / "contents").mkdir(parents=True, exist_ok=True)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def counts(self, **more: int) -> collections.Counter[str]:
        """Requests by kind, and the bytes that were read."""
        with self.lock:
            self.counted.update(more)
            return self.counted.copy()

    def save(self, path: Path, body: bytes) -> None:
        shared, draft = self.folder / "contents" / hashlib.sha256(body).hexdigest(), self.folder / "draft"
        with self.lock:
            if not shared.exists():
                shared.write_bytes(body)
            path.parent.mkdir(parents=True, exist_ok=True)
            draft.unlink(missing_ok=True)
            os.link(shared, draft)
            draft.replace(path)

    def handle_error(self, *_: object) -> None:
        """A validator that stops hangs up."""


class Request(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: SlowStore

    def begin(self, kind: str) -> tuple[Path, dict[str, str], bytes]:
        url, body = urllib.parse.urlsplit(self.path), self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.counts(**{kind: 1})
        time.sleep(self.server.delay_s)
        return self.server.folder / url.path[1:], dict(urllib.parse.parse_qsl(url.query, True)), body

    def head(self, status: int, size_bytes: int, more: str = "") -> None:
        fixed = 'ETag: "0"\r\nLast-Modified: Thu, 01 Jan 1970 00:00:00 GMT\r\n'
        self.wfile.write(f"HTTP/1.1 {status} -\r\nContent-Length: {size_bytes}\r\n{fixed}{more}\r\n".encode())

    def answer(self, text: str) -> None:
        self.head(200, len(text))
        self.wfile.write(text.encode())

    def do_HEAD(self) -> None:
        path = self.begin("gets")[0]
        self.head(*((200, path.stat().st_size) if path.is_file() else (404, 0)))

    def do_GET(self) -> None:
        path, query, _ = self.begin("lists" if "list-type" in self.path else "gets")
        if "list-type" in query:
            return self.answer(listing(path, query.get("prefix", ""), query.get("start-after", "")))
        if not path.is_file():
            return self.head(404, 0)
        with path.open("rb", buffering=0) as file:
            size_bytes = os.fstat(file.fileno()).st_size
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            count = min(last + 1, size_bytes) - first
            if count <= 0:
                return self.head(416, 0)
            self.server.counts(read_bytes=count)
            self.head(206, count, f"Content-Range: bytes {first}-{first + count - 1}/{size_bytes}\r\n")
            self.connection.sendfile(file, first, count)

    def do_PUT(self) -> None:
        path, query, body = self.begin("puts")
        if "uploadId" in query:
            self.server.uploads[query["uploadId"]][int(query["partNumber"])] = body
        else:
            self.server.save(path, body)
        self.answer("")

    def do_POST(self) -> None:
        path, query, _ = self.begin("puts")
        upload = query.get("uploadId", uuid.uuid4().hex)
        if "uploads" in query:
            self.server.uploads[upload] = {}
        else:
            self.server.save(path, b"".join(part for _, part in sorted(self.server.uploads.pop(upload).items())))
        self.answer(f"<Result><UploadId>{upload}</UploadId><ETag>0</ETag></Result>")

    def do_DELETE(self) -> None:
        path, query, _ = self.begin("puts")
        if "uploadId" in query:
            self.server.uploads.pop(query["uploadId"], None)
        else:
            path.unlink(missing_ok=True)
        self.head(204, 0)


def listing(bucket: Path, prefix: str, after: str) -> str:
    def entry(name: str) -> str:
        if name.endswith("/"):
            return f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
        size = f"<Size>{(bucket / name).stat().st_size}</Size>"
        return f"<Contents><Key>{name}</Key>{size}<LastModified>1970-01-01T00:00:00Z</LastModified></Contents>"

    inside = os.scandir(bucket / prefix) if (bucket / prefix).is_dir() else []
    names = sorted(name for it in inside if (name := prefix + it.name + "/" * it.is_dir()) > after)
    return f"<ListBucketResult>{''.join(sorted(map(entry, names[:PAGE_NAMES])))}</ListBucketResult>"
