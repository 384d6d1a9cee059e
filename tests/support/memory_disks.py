"""A tmpfs whose free space a test controls."""

import os
import shutil
import subprocess
from contextlib import contextmanager

import pytest

MIB = 1 << 20


@contextmanager
def mount_memory_disk(path):
    path.mkdir(parents=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", path], check=False).returncode:
        pytest.skip(f"this user may not mount a tmpfs at {path}")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def set_free_space(path, free_mib):
    size_mib = shutil.disk_usage(path).used // MIB + free_mib
    subprocess.run(["mount", "-o", f"remount,size={size_mib}m", path], check=True)


def remove_free_inodes(path):
    statistics = os.statvfs(path)
    subprocess.run(["mount", "-o", f"remount,nr_inodes={statistics.f_files - statistics.f_ffree}", path], check=True)


def fill_disk(path):
    """Takes all free space, as another program would."""
    with (path / "filler").open("ab", buffering=0) as file, pytest.raises(OSError, match="No space left"):
        while True:
            file.write(bytes(MIB))
