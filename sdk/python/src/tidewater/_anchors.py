"""Merkle paths, and old results that lie under the root of a seal or a handover."""

from hashlib import sha256

from ._codec import Json, exactly, uint, unhex
from .committee import Committee
from .configuration import encode_results
from .epochs import Chain
from .errors import InvalidProof

_INNER, _RESULTS_LEAF, _SEAL = b"\x01", b"\x02", b"\x0c"
_SEAL_HASHES = "checkpoint", "history_root", "results_root"
_MAX_SIBLINGS = 64


def root_from(node: bytes, path: Json) -> bytes:
    siblings, left_sides = path["siblings"], path["left_sides"]
    if len(siblings) > _MAX_SIBLINGS or left_sides >> len(siblings) != 0:
        raise InvalidProof("the path is malformed")
    for depth, sibling in enumerate(unhex(it, 32) for it in siblings):
        pair = sibling + node if left_sides >> depth & 1 else node + sibling
        node = sha256(_INNER + pair).digest()
    return node


def verified_path(path: Json) -> Json:
    return {"siblings": list(path["siblings"]), "left_sides": int(path["left_sides"])}


def is_under_handover(certified: Json) -> bool:
    """Only such a proof outlasts its epoch."""
    return "anchor" in certified and "seal" not in certified["anchor"]


def check_anchor(certified: Json, committee: Committee, chain: Chain) -> Json:
    """Gives the anchor, without anything that a liar has added."""
    anchor, results = certified["anchor"], certified["statement"]
    root = root_from(sha256(_RESULTS_LEAF + encode_results(results)).digest(), anchor["path"])
    epoch, verified = uint(results["epoch"], 4), {"path": verified_path(anchor["path"])}
    if "seal" in anchor:
        holder = verified["seal"] = exactly(5, anchor["seal"])
        hashes = b"".join(unhex(holder[name], 32) for name in _SEAL_HASHES)
        statement = _SEAL + uint(holder["cut"], 8) + uint(holder["height"], 8) + hashes + epoch
        committee.check_certificate(statement, certified, committee.quorum)
        is_sound = committee.has_seals
    else:
        holder = chain.handovers[committee.epoch - 1]["statement"] if committee.epoch else {}
        is_unsigned = certified["signers"] == [] and not any(unhex(certified["signature"], 96))
        is_sound = is_unsigned and "results_root" in holder
    if not is_sound or results["basis"] != "committed" or root != unhex(holder["results_root"], 32):
        raise InvalidProof("the results are not under the root of the seal or the handover")
    return verified
