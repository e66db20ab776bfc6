"""A PostgreSQL server with its default settings, for as long as a benchmark needs it."""

import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager

# PostgreSQL refuses to run as root.
NOBODY = 65534


@contextmanager
def postgres(port: int, prefix: str = "") -> Iterator[str]:
    """Gives its URL. `prefix` comes before the server's command."""
    programs = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
    user, place = os.geteuid() or NOBODY, f"-h 127.0.0.1 -p {port}"
    with tempfile.TemporaryDirectory() as data:
        os.chown(data, user, -1)
        initdb = f"{programs}/initdb -D {data} -U bank -A trust -E UTF8 --no-sync"
        subprocess.run(initdb.split(), user=user, cwd=data, check=True, capture_output=True)
        command = f"{prefix} {programs}/postgres -D {data} -k {data} {place}".split()
        with subprocess.Popen(command, user=user, cwd=data, stderr=subprocess.DEVNULL) as server:
            try:
                while subprocess.run(f"pg_isready -q {place}".split()).returncode:
                    assert server.poll() is None, "PostgreSQL did not start"
                    time.sleep(0.1)
                yield f"postgres://bank@127.0.0.1:{port}/postgres"
            finally:
                server.terminate()
