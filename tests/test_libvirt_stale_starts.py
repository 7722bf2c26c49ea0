"""A lost guest is started from a definition that is older than the one on the disks."""

import pytest
from libvirtd_files import Libvirtd, disk, guest_lease, lease
from preloaded_libvirtd import preloaded_into
from small_cluster import eventually
from test_libvirt_library import library_path  # noqa: F401
from test_lost import lose, lost

# flake8: noqa: F811

LEASE = guest_lease("vm")


@pytest.fixture
def lose_with(cluster, tmp_path, library_path):
    def libvirtd_after_loss(devices):
        for image in "old.img", "new.img":
            (tmp_path / image).touch()
        definition = f"<domain><devices>{devices}</devices></domain>"
        return Libvirtd(lose(cluster, tmp_path, LEASE, definition=definition), library_path)
    return libvirtd_after_loss


def expect_refusal(libvirtd, image):
    assert "lost --forget" in libvirtd.launch("vm", disk(image), lease("vm")).outcome
    assert eventually(lambda: lost(libvirtd.host))[LEASE]["definition"] == "ready"


def test_it_does_not_start_on_the_base_of_its_snapshot(lose_with, tmp_path):
    overlay = disk(tmp_path / "new.img",
                   f"<backingStore><source file='{tmp_path}/old.img'/></backingStore>")
    libvirtd = lose_with(overlay)
    (tmp_path / "link").symlink_to("old.img")
    for base in "old.img", "link":
        expect_refusal(libvirtd, tmp_path / base)
    libvirtd.start("vm", overlay, lease("vm"))


@pytest.mark.parametrize("autostart", [True, False], ids=["autostart", "by a client"])
def test_nor_on_any_other_image_until_it_is_forgotten(lose_with, tmp_path, autostart):
    """K602, A301. A script that runs at boot looks just like an operator."""
    libvirtd = lose_with(disk(tmp_path / "new.img"))
    if autostart:
        libvirtd.set_autostart("vm")
    libvirtd.launcher = preloaded_into(libvirtd, serves_a_client=not autostart)
    expect_refusal(libvirtd, tmp_path / "old.img")
    eventually(lambda: libvirtd.host.tenure("lost", "--forget", LEASE).returncode == 0)
    libvirtd.start("vm", disk(tmp_path / "old.img"), lease("vm"))


def test_autostart_brings_it_back_on_the_images_that_it_had(lose_with, tmp_path):
    libvirtd = lose_with(disk(tmp_path / "new.img"))
    libvirtd.set_autostart("vm")
    libvirtd.start("vm", disk(tmp_path / "new.img"), lease("vm"))


@pytest.mark.parametrize("kept", [["old.img"], []], ids=["one", "all"])
def test_but_not_without_one_of_them(lose_with, tmp_path, kept):
    libvirtd = lose_with(disk(tmp_path / "old.img") + disk(tmp_path / "new.img"))
    libvirtd.set_autostart("vm")
    start = libvirtd.launch("vm", *(disk(tmp_path / image) for image in kept), lease("vm"))
    assert "lost --forget" in start.outcome
    assert eventually(lambda: lost(libvirtd.host))[LEASE]["definition"] == "ready"
