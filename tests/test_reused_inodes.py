"""A new file is another image than the deleted one whose inode it has."""

import fcntl
from pathlib import Path

import pytest
from shared_luns import join_lun_hosts
from test_image_spellings import hosts_with_a_pool
from test_libvirt_library import library_path
from test_users import needs_root

# flake8: noqa: F401, F811

pytestmark = needs_root


def reuse_a_held_inode(hold, folder):
    """Returns the new file, if any. Another process may get the inode first, so it tries often."""
    for number in range(50):
        held, copy, new = (folder / f"{name}{number}" for name in ("held", "copy", "new"))
        held.touch()
        copy.touch()
        inode = held.stat().st_ino
        hold(held)
        copy.replace(held)
        new.touch()
        if new.stat().st_ino == inode:
            return new
    return None


def test_no_new_file_gets_the_inode_of_a_commands_image(cluster, join_lun_hosts):
    alpha, _, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    assert not reuse_a_held_inode(lambda held: alpha.hold("--image", held, "--wait", "30"),
                                  file.parent)


def test_a_new_file_is_free_though_it_has_a_held_ones_inode(cluster, join_lun_hosts, python):
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    code = "lease = client.acquire(image=sys.argv[1], wait=30); print(); input()"
    new = reuse_a_held_inode(lambda held: python(alpha, code, held).stdout.readline(), file.parent)
    assert not new or beta.attempt("--image", new, "--wait", "3") == 0


def test_that_costs_a_program_neither_its_own_locks_nor_the_file_after_a_release(
        cluster, join_lun_hosts, python):
    alpha, _, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    holder = python(alpha, """
        import fcntl
        fcntl.lockf(own := open(sys.argv[1]), fcntl.LOCK_SH)
        lease = client.acquire(image=sys.argv[1], wait=30)
        print(); input()
        lease.release()
        print(); input()
        """, file)
    maps = Path(f"/proc/{holder.pid}/maps")
    assert holder.stdout.readline() and str(file) in maps.read_text()
    print(file=holder.stdin, flush=True)
    assert holder.stdout.readline() and str(file) not in maps.read_text()
    with file.open("r+") as other, pytest.raises(BlockingIOError):
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
