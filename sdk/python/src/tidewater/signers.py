"""Outside signers: a command that runs once for each signature, or once for all."""

import select
import subprocess
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field

from ._forks import in_each_process
from .transfer import is_signature

# How long a signature may take, with the wait for its turn. An order has usually expired by then.
_TIMEOUT_S = 30
_LONGEST_LINE = 256


@dataclass(frozen=True)
class CommandSigner:
    """Runs `line` with `sh` for each signature, and raises `OSError` unless it gives a true one.

    The command reads the message from its standard input, and writes the signature's 64 bytes.
    After 30 s it is killed.
    """

    key: str
    line: str = field(repr=False)

    def sign(self, message: bytes) -> bytes:
        failed, words = f"the signer of the key {self.key} failed", ["sh", "-c", self.line]
        try:
            ended = subprocess.run(words, input=message, stdout=subprocess.PIPE, timeout=_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            # That error shows the command, which may hold a PIN.
            raise TimeoutError(f"{failed}: its command gave no answer in {_TIMEOUT_S} s") from None
        if ended.returncode:
            raise OSError(f"{failed}: its command ended with status {ended.returncode}")
        if not is_signature(ended.stdout, self.key, message):
            raise OSError(f"{failed}: it did not give the 64 bytes of that key's signature")
        return ended.stdout


class ResidentSigner:
    """Like `CommandSigner`, but it runs `line` once, and again only after a failure.

    For each signature, the command reads a line with the message in hexadecimal, and answers with
    a line that has the signature.
    """

    def __init__(self, key: str, line: str) -> None:
        self.key, self._line = key, line
        in_each_process(self, ResidentSigner._reset)

    def _reset(self) -> None:
        self._turn = threading.Lock()
        self._process: subprocess.Popen[bytes] | None = None

    def sign(self, message: bytes) -> bytes:
        due, turn = time.monotonic() + _TIMEOUT_S, self._turn
        # Half is kept for the signature, so that a long queue gets no sound command killed.
        if not turn.acquire(timeout=_TIMEOUT_S / 2):
            why = f"it has been busy with other signatures for {_TIMEOUT_S / 2:g} s"
            raise TimeoutError(f"the signer of the key {self.key} failed: {why}")
        try:
            # One that has ended since its last answer is started again.
            answer = self._process and self._ask(message, due)
            answer = answer or self._start_and_ask(message, due)
            with suppress(ValueError):
                signature = bytes.fromhex(answer.decode())
                if is_signature(signature, self.key, message):
                    return signature
            why = "did not give that key's signature" if answer else "ended without an answer"
            raise OSError(f"the signer of the key {self.key} failed: its command {why}")
        except BaseException:
            self.close()
            raise
        finally:
            turn.release()

    def close(self) -> None:
        """Ends the command. The next signature starts it again."""
        if process := self._process:
            self._process = None
            with process:
                process.kill()

    def _start_and_ask(self, message: bytes, due: float) -> bytes:
        self.close()
        words, pipe = ["sh", "-c", self._line], subprocess.PIPE
        self._process = subprocess.Popen(words, bufsize=0, stdin=pipe, stdout=pipe)
        return self._ask(message, due)

    def _ask(self, message: bytes, due: float) -> bytes:
        assert self._process and self._process.stdin and self._process.stdout
        with suppress(BrokenPipeError):
            self._process.stdin.write(message.hex().encode() + b"\n")
        answer, output = b"", select.poll()
        output.register(self._process.stdout)
        while not answer.endswith(b"\n") and len(answer) < _LONGEST_LINE:
            if not output.poll(max(due - time.monotonic(), 0) * 1000):
                failed = f"the signer of the key {self.key} failed"
                raise TimeoutError(f"{failed}: its command gave no answer in {_TIMEOUT_S} s")
            if not (part := self._process.stdout.read(_LONGEST_LINE)):
                break
            answer += part
        return answer
