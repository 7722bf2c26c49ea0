"""A stand-in disk's image space as a block device, so that the kernel can hold a write to it."""

import contextlib
import os
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from .cluster import Cluster, wait_until


def can_make_devices() -> bool:
    return all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control"))


@contextlib.asynccontextmanager
async def block_device(cluster: Cluster, export: str) -> AsyncIterator[str]:
    """It has one sector. Nothing is left mounted or attached, even if this program is killed."""
    async with contextlib.AsyncExitStack() as attached:
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "image")
            cluster.outside.spawn(["/usr/bin/env", "nbdfuse", file, export])
            await wait_until(lambda: os.path.ismount(folder), 10)
            try:
                device = await attached.enter_async_context(
                    loop_device(cluster, file, "--direct-io=on"))
            finally:
                await cluster.outside.run(["/bin/umount", "--lazy", folder])
        yield device


@contextlib.asynccontextmanager
async def loop_device(cluster: Cluster, file: Path | str, *options: str) -> AsyncIterator[str]:
    """The file's first sector."""
    status, text = await cluster.outside.run(
        ["/sbin/losetup", "--find", "--show", *options, "--sizelimit=512", file])
    if status != 0:
        raise RuntimeError("cannot make a loop device: see disks.log")
    # While it is open here, a writer's close writes nothing back, and the detach is put off.
    with open(device := text.strip(), "rb", buffering=0):
        await cluster.outside.run(["/sbin/losetup", "--detach", device])
        yield device
