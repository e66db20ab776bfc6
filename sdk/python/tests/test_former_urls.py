"""What counts of the answers from a URL that a member has given up."""

import json
import socket

import pytest
from test_one_liar import server

from tidewater import Endpoint
from tidewater.endpoint import CallFailed, Connection, Denied


def test_k4_a_former_url_denies_no_pass():
    denial = json.dumps({"reason": "forbidden", "message": "this takes a pass"}).encode()
    with server(lambda *_: (403, [denial])) as url, socket.socket() as closed:
        with pytest.raises(Denied):
            Connection(Endpoint("", url), [url]).call("log")
        closed.bind(("127.0.0.1", 0))
        moving = Connection(Endpoint("", f"http://127.0.0.1:{closed.getsockname()[1]}"), [url])
        for _ in range(2):
            with pytest.raises(CallFailed, match="takes a pass") as raised:
                moving.call("log")
            assert not isinstance(raised.value, Denied)
