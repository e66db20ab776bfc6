"""A client that was used before a fork, as under gunicorn or Celery (wild-9)."""

import gc
import multiprocessing
import threading
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tidewater import Endpoint, Outbox, reference
from tidewater.endpoint import Connection

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
LOCKS = type(threading.Lock()), type(threading.RLock())


def in_a_child(work):
    forks = multiprocessing.get_context("fork")
    results = forks.Queue()
    child = forks.Process(target=lambda: results.put(work()))
    child.start()
    try:
        return results.get(timeout=60)
    finally:
        child.kill()
        child.join()


class TellsThePort(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = str(self.client_address[1]).encode()
        self.send_response(200)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_a_child_makes_its_own_connections_and_the_parent_keeps_its():
    with ThreadingHTTPServer(("127.0.0.1", 0), TellsThePort) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        connection = Connection(Endpoint("", f"http://127.0.0.1:{server.server_port}"))
        port = connection.call("status")
        assert in_a_child(lambda: connection.call("status")) != port
        assert connection.call("status") == port
        server.shutdown()


def test_a_child_pays_although_another_thread_held_every_lock(localnet, tmp_path):
    client = localnet.client()
    outbox = Outbox(client, tmp_path)

    def pay(name):
        order = client.order(localnet.alice, localnet.bob.address, "USD", 1)
        order = replace(order, reference=reference(name))
        return outbox.submit(order, lambda it: it.signed_by(localnet.alice)).position

    first = pay("FORK-1")
    ours = [it for it in gc.get_objects() if str(type(it).__module__).startswith("tidewater.")]
    fields = [value for it in ours for value in getattr(it, "__dict__", {}).values()]
    locks = [it for it in fields if isinstance(it, LOCKS)]
    assert len(locks) >= 10
    steps = threading.Barrier(2)

    def hold():
        held = [it for it in locks if it.acquire(timeout=1)]
        steps.wait()
        steps.wait()
        for lock in held:
            lock.release()

    threading.Thread(target=hold, daemon=True).start()
    steps.wait()
    try:
        repeated, second = in_a_child(lambda: (pay("FORK-1"), pay("FORK-2")))
    finally:
        steps.wait()
    assert repeated == first < second == pay("FORK-2")
