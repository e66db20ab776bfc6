"""Stands in front of a lying validator, and adds the lies that the lab's liars do not tell."""

import random
from collections import Counter

from aiohttp import web


def refuse_as(reason):
    answer = {"status": "refused", "refusal": {"reason": reason, "message": "no"}}
    return lambda body, _: {"answers": [answer for _ in body["answers"]]}


def keep_waiting(body, _):
    return {"answers": [{"status": "pending"} for _ in body["answers"]]}


def call_it_pending(*_):
    return {"status": "pending"}


def repeat_the_first_answer(_, first):
    return first


def raise_the_height(body, _):
    return body | {"height": body["height"] + 1000}


def turn_the_freeze(body, _):
    return body | {"frozen": not body["frozen"]}


def leave_out_the_newest(body, _):
    return body | {"records": body["records"][1:]}


def end_early(body, _):
    return body | {"records": body["records"][:-1], "next": None}


def list_one_twice(body, _):
    return body | {"records": body["records"][:1] + body["records"][:-1]}


def nest_without_end(*_):
    return "[" * 100_000


# By the last part of the path. The lab's own lies, which are signed, pass through in between.
LIES = {
    "transfers": [
        *map(refuse_as, ["zero_amount", "bad_signature"]),
        keep_waiting,
        repeat_the_first_answer,
        nest_without_end,
    ],
    "lookup": [call_it_pending, repeat_the_first_answer],
    "balance": [repeat_the_first_answer, raise_the_height, nest_without_end],
    "settings": [repeat_the_first_answer, raise_the_height, turn_the_freeze],
    "statement": [leave_out_the_newest, end_early, list_one_twice, repeat_the_first_answer],
}


class Impostor:
    """Serves each validator under `/NUMBER`."""

    def __init__(self, network):
        self.network, self.first_answers, self.told = network, {}, Counter()
        self.random, self.runner = random.Random(0), web.ServerRunner(web.Server(self.serve))
        self.lies, self.false_answers = LIES, 0

    async def start(self):
        await self.runner.setup()
        await web.TCPSite(self.runner, "127.0.0.1", 0).start()

    def url(self, node):
        return f"http://127.0.0.1:{self.runner.addresses[0][1]}/{node}"

    async def serve(self, request):
        _, node, path = request.path_qs.split("/", 2)
        sent = await request.json() if request.can_read_body else None
        event = await self.network.call(int(node), f"/{path}", sent, timeout_s=10)
        kind = "lookup" if "/transfers/" in request.path else request.path.rsplit("/", 1)[1]
        body = event["body"]
        if event["status"] == 200 and kind in self.lies:
            first = self.first_answers.setdefault(kind, body)
            if lie := self.random.choice([None, *LIES[kind]]):
                body = lie(body, first)
                self.false_answers += body != event["body"]
                self.told[f"lies to SDKs in {kind}"] += 1
        if isinstance(body, str):
            return web.Response(text=body, status=event["status"], content_type="application/json")
        return web.json_response(body, status=event["status"] or 503)
