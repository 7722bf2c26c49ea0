"""T780. No edit of [image_names] frees an image that is held."""

import json

import pytest
from shared_luns import ARRAY, join_lun_hosts
from small_cluster import Host, eventually
from test_image_spellings import hosts_with_a_pool
from test_images import BUSY
from test_libvirt_library import library_path
from test_restored_backups import leave
from test_users import needs_root

# flake8: noqa: F401, F811

pytestmark = needs_root

OLD = '"{pool}" = "pool-1"\n'


def edit(host, pool, names):
    host.configure(f'[image_disks]\n"{pool}" = [{ARRAY}]\n[image_names]\n{names.format(pool=pool)}')


def test_a_folder_keeps_its_name_until_its_host_leaves(cluster, join_lun_hosts):
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    pool = file.parents[1]
    alpha.hold("--image", file)
    for names in "", '"{pool}" = "local"', OLD + '"{pool}/vm17" = "vm"', '"{pool}" = "pool-a"':
        edit(beta, pool, names)
        refused = beta.tenure("restart")
        assert refused.returncode != 0 and "[image_names]" in refused.stderr
        assert beta.attempt("--image", file) == BUSY
        assert "held by host alpha" in beta.launch("vm", file).outcome
    beta.environment["TENURE_LIBVIRT_ROOT"] = str(root := beta.libvirtd.root)
    words = ["status", file, "--from-disks", "--json", "--config", root / "etc/tenure/tenure.toml"]
    assert json.loads(beta.tenure(*words).stdout)["leases"][0]["state"] == "held"

    beta.daemon.kill()
    beta.daemon.wait()
    beta.start_daemon()
    eventually(lambda: beta.event("resumed"))
    assert "[image_names]" in beta.status()["unapplied_settings"][0]
    assert beta.attempt("--image", file, "--wait", "8") != 0

    edit(beta, pool, OLD + '"/elsewhere" = "pool-2"')
    eventually(lambda: beta.tenure("restart").returncode == 0)
    assert beta.status()["unapplied_settings"] == []


def test_a_host_that_has_left_goes_by_the_new_name(cluster, join_lun_hosts):
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    for host in alpha, beta:
        edit(host, file.parents[1], '"{pool}" = "pool-a"')
    leave(alpha)
    (alpha.folder / "events").unlink()
    alpha.start_daemon()
    eventually(lambda: alpha.event("voting"))
    alpha.hold("--image", file)
    leave(beta)
    beta.environment["TENURE_LIBVIRT_ROOT"] = str(root := beta.libvirtd.root)
    words = ["status", file, "--from-disks", "--json", "--config", root / "etc/tenure/tenure.toml"]
    assert json.loads(beta.tenure(*words).stdout)["leases"][0]["state"] in ("claimed", "held")


@pytest.mark.parametrize("path", ["vdb", "z-link"])
def test_and_so_does_a_partition(join_lun_hosts, path):
    _, beta = join_lun_hosts('[image_names]\n"{dev}/vdb1" = "data"')
    (beta.dev / "z-link").symlink_to(beta.nameless_part)
    beta.configure(f'[image_names]\n"{beta.nameless_part}" = "data"\n"{beta.dev / path}" = "more"')
    assert "[image_names]" in beta.tenure("restart").stderr


def test_a_drive_that_is_not_attached_yet_can_have_any_name(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    settings = host.folder / "tenure.toml"
    settings.write_text(names := '[image_names]\n"/dev/disk/by-id/virtio-data-8" = "data-8"\n')
    host.start_daemon("--config", settings)
    eventually(lambda: host.event("voting"))
    settings.write_text(names + '"/dev/disk/by-id/virtio-data-10" = "data-10"\n')
    done = host.tenure("restart")
    assert done.returncode == 0, done.stderr


def test_a_reload_renames_no_folder_nor_the_files_of_its_mount(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    settings, pool = host.folder / "tenure.toml", host.folder / "pool"
    settings.write_text(names := f'[image_names]\n"{pool}" = "pool-9"\n')
    host.start_daemon("--config", settings, under=["env", f"RUNTIME_DIRECTORY={host.folder}"])
    eventually(lambda: host.event("voting"))

    for line, refusal in [(f'"{pool}/gold" = "gold"', "other leases"),
                          (f'"{pool}2" = "pool-10"', 'sorts after "pool-9"')]:
        settings.write_text(names + line)
        assert refusal in host.tenure("restart").stderr
    settings.write_text(names + f'"{pool}2" = "pool-9b"')
    eventually(lambda: host.tenure("restart").returncode == 0)
