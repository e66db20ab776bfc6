"""Addresses: 32 bytes in bech32m (BIP 350), with the prefix `tw`."""

from functools import lru_cache

_PREFIX = "tw"
_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
_GENERATOR = [0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]
_CONSTANT = 0x2BC830A3
_DATA_DIGITS, _CHECK_DIGITS, _PADDING_BITS = 52, 6, 4


@lru_cache(4096)
def address(key: bytes) -> str:
    """The address of an Ed25519 public key, which is also the id of its wallet."""
    if len(key) != 32:
        raise ValueError(f"a key has 32 bytes, not {len(key)}")
    digits = _digits(int.from_bytes(key) << _PADDING_BITS, _DATA_DIGITS)
    prefix = [ord(it) >> 5 for it in _PREFIX] + [0] + [ord(it) & 31 for it in _PREFIX]
    check = 1
    for digit in prefix + digits + [0] * _CHECK_DIGITS:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ digit
        for bit, term in enumerate(_GENERATOR):
            check ^= term * (top >> bit & 1)
    digits += _digits(check ^ _CONSTANT, _CHECK_DIGITS)
    return _PREFIX + "1" + "".join(_ALPHABET[digit] for digit in digits)


def address_bytes(text: str) -> bytes:
    """The key in an address. Raises `ValueError` if any character was mistyped."""
    if not isinstance(text, str):
        raise TypeError(f"give a wallet as its address, such as wallet.address, not {type(text)}")
    return _decode(text)


# One payment decodes each of its addresses several times.
@lru_cache(4096)
def _decode(text: str) -> bytes:
    number = 0
    for character in text.lower()[len(_PREFIX) + 1 :][:_DATA_DIGITS]:
        number = number << 5 | _ALPHABET.find(character) & 31
    key = (number >> _PADDING_BITS).to_bytes(32)
    if text not in (address(key), address(key).upper()):
        raise ValueError("not an address, or mistyped: it is 61 characters that begin with tw1")
    return key


def canonical(text: str) -> str:
    """Checks an address, and gives the form in which addresses can be compared."""
    return address(address_bytes(text))


def _digits(number: int, count: int) -> list[int]:
    return [number >> (5 * place) & 31 for place in reversed(range(count))]
