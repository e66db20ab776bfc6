"""Makes the names of files outlast a power cut."""

import os
from pathlib import Path


def sync_folder(first: Path) -> None:
    """Every folder on the way may be new."""
    for folder in first, *first.parents:
        if os.access(folder, os.W_OK):
            descriptor = os.open(folder, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
