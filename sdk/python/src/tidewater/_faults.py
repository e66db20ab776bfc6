"""The faults that a transfer's signed bytes show, so that no validator's word is needed."""

from ._address import address_bytes
from .actions import Freeze
from .transfer import MAX_MEMO_BYTES, Order

_FIELD_SIZE = 2**255 - 19
_ORDER_EIGHT_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
_SMALL_ORDER_Y = {0, 1, _FIELD_SIZE - 1, _ORDER_EIGHT_Y, _FIELD_SIZE - _ORDER_EIGHT_Y}


def permanent_faults(order: Order, network: bytes) -> set[str]:
    """By their reasons' names. An `Order` cannot have too many legs."""
    keys = [key for party in order.signers for key in party]
    keys += [key for leg in order.legs for key in (leg.sender, leg.payee)]
    keys += [order.action.wallet] if isinstance(order.action, Freeze) else []
    faults = {
        "memo_too_long": len(order.memo) > MAX_MEMO_BYTES,
        "wrong_network": order.network != network,
        "zero_amount": any(leg.amount == 0 for leg in order.legs),
        "weak_key": any(map(_is_weak, keys)),
    }
    return {reason for reason, holds in faults.items() if holds}


def _is_weak(key: str) -> bool:
    y = int.from_bytes(address_bytes(key), "little") % 2**255
    return y % _FIELD_SIZE in _SMALL_ORDER_Y
