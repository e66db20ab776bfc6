"""The one file that a client must trust."""

import json
import os
from hashlib import sha256
from os import PathLike
from pathlib import Path
from typing import Self

from ._codec import Json, text, unhex, untrusted
from .committee import Committee, check_possession
from .configuration import added_parameters, encode_members, encode_rules


class Genesis:
    """A network as it was founded. Its validators' keys are checked on loading."""

    def __init__(self, document: Json) -> None:
        with untrusted("genesis"):
            self.hash = sha256(text("tidewater genesis") + _encode(document)).digest()
            """What members compare. Check it against a source that you trust."""
            self.network = self.hash[:16]
            self.committee = Committee(self.network, 0, document)
            for member in document["validators"]:
                check_possession(member)
        # Its programs know no books, and can read no other genesis.
        self._suits_first_release = not added_parameters(document["parameters"])
        self.members = list(self.committee.urls)
        """The founders' governance keys, in the order of their indices."""
        self.urls = list(self.committee.urls.values())
        self.handovers_files: list[Path] = []
        """Where clients look for handovers by default. They keep new ones in the last."""

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        genesis = cls(json.loads(Path(path).read_bytes()))
        name = f"handovers-{genesis.network.hex()}.json"
        folders = [Path(path).absolute().parent]
        home = Path(os.path.expanduser("~"))
        if not os.access(folders[0], os.W_OK) and os.access(home, os.X_OK):
            folders.append(home / ".local/state/tidewater")
        genesis.handovers_files = [folder / name for folder in folders]
        return genesis


def _encode(document: Json) -> bytes:
    opening_balances = unhex(document["opening_balances"], 32)
    head = text(document["name"]) + encode_rules(document)
    return head + opening_balances + encode_members(document)
