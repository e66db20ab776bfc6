"""Receives the webhooks of `tidewater connect`, and prints each movement once. It needs no SDK.

Usage: TIDEWATER_WEBHOOK_SECRET=... python webhook.py PORT
"""

import base64
import hmac
import json
import os
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer

SECRET = base64.b64decode(os.environ["TIDEWATER_WEBHOOK_SECRET"].removeprefix("whsec_"))
# A movement can come twice. A bank keeps these in its database, in the transaction that books it.
seen: set[tuple[int, int, str]] = set()


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode()
        expected = b"v1," + base64.b64encode(hmac.digest(SECRET, signed + body, "sha256"))
        is_genuine = hmac.compare_digest(
            expected, self.headers.get("webhook-signature", "").encode()
        )
        for movement in json.loads(body)["movements"] if is_genuine else []:
            if (name := (movement["position"], movement["leg"], movement["side"])) not in seen:
                seen.add(name)
                print("{side} of {amount} {currency}: {reference}".format(**movement), flush=True)
        self.send_response_only(204 if is_genuine else 401)
        self.end_headers()


HTTPServer(("127.0.0.1", int(sys.argv[1])), Receiver).serve_forever()
