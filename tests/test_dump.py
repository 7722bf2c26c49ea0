"""`tenure dump` decodes whatever the disks hold, and shows where they differ."""

import json
import random
import subprocess

import pytest
from onlooker import (HEADER, IDS, SECTOR, area_sector, door_sector, holders, outside, overwrite,
                      page_sector, pulse_sector, record_sector, take)
from small_cluster import RawClient, eventually
from test_paths import make_files, needs_loop_devices, size_needed

NAME = 'vm "1"\u2028\u202e[0m'


def dump(cluster, *arguments):
    def attempt():
        done = cluster.tenure("dump", "--json", *map(str, arguments))
        assert done.returncode in (0, 69), done.stderr
        return done.returncode == 0 and json.loads(done.stdout)
    return eventually(attempt)


def sectors(dumped, part=None):
    return [sector for cluster in dumped["clusters"] for sector in cluster["sectors"]
            if part in (None, sector["part"])]


def states(sector):
    return {disk: copy["state"] for copy in sector["copies"] for disk in copy["disks"]}


def entries(dumped):
    return [(entry["lease"], entry["state"]) for sector in sectors(dumped, "area")
            for entry in sector["copies"][0]["fields"]["entries"]]


@pytest.fixture
def still(cluster):
    """Three files that agree, on which alpha holds NAME and beta holds "db". `old` is earlier."""
    cluster.format()
    cluster.fresh = cluster.start_of("disk1")
    alpha, beta = hosts = cluster.join("alpha", "beta")
    cluster.ids = {host.name: host.status()["host_id"] for host in hosts}
    # A host has joined once a majority has its record, and this disk may be the last.
    eventually(lambda: all(name in cluster.start_of("disk1") for name in [b"alpha", b"beta"]))
    cluster.old = cluster.start_of("disk1")
    clients = [take(alpha, NAME), take(beta, "db", value="here")]
    eventually(lambda: holders(outside(cluster)) == {NAME: "alpha", "db": "beta"})
    files = [cluster.folder / f"copy{number}" for number in range(3)]

    def copy():
        images = [cluster.start_of(f"disk{number}") for number in range(3)]
        for file, image in zip(files, images):
            # A host may have joined on a majority, and so missed a disk's nonce and door.
            file.write_bytes(image[:(HEADER + 2) * SECTOR] + images[0][(HEADER + 2) * SECTOR:])
        found = dump(cluster, *files)
        return all(sector["agreed"] for sector in sectors(found)) and len(entries(found)) == 3

    eventually(copy)
    yield files
    for client in clients:
        client.close()


def test_it_decodes_a_cluster_and_narrows_to_a_host_or_a_lease(cluster, still):
    found = dump(cluster, *still)
    assert [(disk["kind"], disk["place"]) for disk in found["disks"]] == [
        ("tenure", number) for number in range(3)]
    assert sectors(found, "header")[0]["copies"][0]["fields"].items() >= {
        "disks": 3, "host_ids": IDS, "renew": 1, "fence": 36}.items()
    assert {record["copies"][0]["fields"]["host_name"]: record["host_id"]
            for record in sectors(found, "record")} == cluster.ids
    assert sectors(dump(cluster, *still, "--disagree")) == []

    for options in (["--host", "alpha"], ["--host", cluster.ids["alpha"]], ["--lease", NAME]):
        narrowed = dump(cluster, still[2], *options)
        assert {sector["host_id"] for sector in sectors(narrowed)} == {cluster.ids["alpha"]}
        assert [lease for lease, _ in entries(narrowed)] == [NAME]
    assert sectors(dump(cluster, *still, "--lease", "db", "--host", "alpha")) == []
    text = cluster.tenure("dump", *still).stdout
    assert r'lease="vm \"1\"\u2028\u202e[0m"' in text and "\u202e" not in text
    assert 'value="here"' in text


def test_it_shows_which_disk_is_stale_and_which_is_damaged(cluster, still):
    alpha = cluster.ids["alpha"]
    still[1].write_bytes(cluster.old)
    overwrite(still[2], door_sector(alpha, 1))
    overwrite(still[1], HEADER + 2,
              cluster.fresh[(HEADER + 2) * SECTOR:door_sector(IDS + 1, 0) * SECTOR])
    differing = {sector["sector"]: states(sector)
                 for sector in sectors(dump(cluster, *still, "--disagree", "--host", alpha))}
    assert differing[door_sector(alpha, 1)][2] == "bad"
    assert all("bad" in found.values() or sector >= record_sector(1) - 2
               for sector, found in differing.items())
    assert differing[record_sector(alpha)] == {0: "ok", 1: "behind", 2: "ok"}
    assert differing[area_sector(alpha)] == {0: "ok", 1: "blank", 2: "ok"}
    text = cluster.tenure("dump", *still, "--disagree").stdout
    assert "!   disk 1: behind " in text and "!   disk 2: bad first_bytes=a5a5" in text


def test_it_tells_foreign_blank_and_other_disks_apart(cluster, still):
    other = [cluster.add_disk("other")]
    cluster.format(disks=other)
    found = dump(cluster, cluster.add_disk("blank"), still[0], *other,
                 cluster.add_disk("data", start=b"\xebR\x90NTFS"), still[2])
    assert [disk["kind"] for disk in found["disks"]] == [
        "blank", "tenure", "tenure", "other_data", "tenure"]
    assert found["disks"][3]["first_bytes"].startswith(b"\xebR\x90NTFS".hex())
    assert [cluster["disks"] for cluster in found["clusters"]] == [[1, 4], [2]]


@pytest.mark.parametrize("start", [bytes(2 * SECTOR), b"\xa5" * 2 * SECTOR], ids=["blank", "bad"])
def test_a_disk_with_no_header_is_decoded_by_its_checksums(cluster, still, start):
    """A format writes the headers last, so one that was cut short leaves them blank."""
    whole = dump(cluster, still[1])
    overwrite(still[1], HEADER, start)
    alone = dump(cluster, still[1])
    assert alone["disks"][0]["kind"] == "headless" and alone["clusters"] == []
    assert alone["disks"][0]["cluster"] == whole["disks"][0]["cluster"]
    assert "--host-ids" in cluster.tenure("dump", still[1]).stdout
    assert entries(dump(cluster, still[1], "--host-ids", IDS)) == entries(whole)
    assert [sector["part"] for sector in sectors(dump(cluster, *still, "--disagree"))] == [
        "header", "header"]


def test_it_reads_around_unreadable_sectors_and_past_a_short_disk(cluster, still):
    sector = record_sector(cluster.ids["beta"])
    readable = cluster.folder / "readable"
    readable.write_text(f"0 +\n0x0 {sector * SECTOR:#x} +\n{sector * SECTOR:#x} 0x200 -\n"
                        f"{(sector + 1) * SECTOR:#x} 0x1000000 +\n")
    spoilt = cluster.export(still[0], "-r", "--filter=ddrescue", "file", still[0],
                            f"ddrescue-mapfile={readable}")
    still[1].write_bytes(still[1].read_bytes()[:area_sector(1) * SECTOR])
    disks = [spoilt, *still[1:]]
    found = sectors(dump(cluster, *disks, "--disagree", "--host", "beta"))
    assert [states(each) for each in found] == [
        {0: "unreadable", 1: "ok", 2: "ok"}, {0: "ok", 1: "missing", 2: "ok"}]
    assert outside(cluster, disks=disks)["disks"][0]["bad_sectors"][0]["sector"] == sector


@needs_loop_devices
def test_it_reads_a_read_only_device_with_4_kib_sectors(cluster):
    [file, *_] = make_files(cluster, size_needed(cluster, "--sector-size", "4096"))
    cluster.format("--sector-size", "4096", disks=[file])
    device = subprocess.check_output(
        ["losetup", "--find", "--show", "--read-only", "--sector-size=4096", file], text=True)
    try:
        found = dump(cluster, device.strip())
        assert outside(cluster, disks=[device.strip()])["health"] == "healthy"
    finally:
        subprocess.run(["losetup", "--detach", device.strip()], check=True)
    assert (found["disks"][0]["kind"], found["disks"][0]["sector_bytes"]) == ("tenure", 4096)
    assert [sector["part"] for sector in sectors(found)] == ["header", "header"]


def test_a_disk_that_does_not_answer_leaves_the_others_shown(cluster, still):
    def attempt():
        done = cluster.tenure("dump", still[0], cluster.folder / "missing")
        assert done.returncode == 69 and "No such file" in done.stdout
        return 'host_name="alpha"' in done.stdout
    eventually(attempt)


def test_random_damage_is_reported_exactly(cluster, still):
    noise = random.Random(1)
    front = range(HEADER + 2, pulse_sector(1, 4))
    for _ in range(5):
        saved = still[0].read_bytes()
        damaged = set(noise.sample(front, 8))
        for sector in damaged:
            overwrite(still[0], sector, noise.randbytes(noise.randrange(8, SECTOR)))
        assert {sector["sector"] for sector in sectors(dump(cluster, *still, "--disagree"))
                if states(sector) == {0: "bad", 1: "ok", 2: "ok"}} == damaged
        assert cluster.tenure("dump", still[0]).returncode in (0, 69)
        still[0].write_bytes(saved)


def test_pulses_show_which_disk_lacks_renewals_and_how_long_a_host_is_silent(cluster):
    cluster.format("--renew", "0.5", "--fence", "60")
    alpha, beta = cluster.join("alpha", "beta")
    beta.daemon.kill()
    old = cluster.start_of("disk1")

    def renewal():
        return max(copy["fields"]["renewal"] for pulse in sectors(
            dump(cluster, *cluster.disks, "--host", "alpha"), "pulse")
            for copy in pulse["copies"] if copy["fields"])

    first = eventually(lambda: sectors(dump(cluster, *cluster.disks), "pulse") and renewal())
    eventually(lambda: renewal() > first + 8)
    alpha.daemon.kill()
    alpha.daemon.wait()
    files = [cluster.folder / f"disk{number}" for number in range(3)]
    assert sectors(dump(cluster, *files, "--disagree"), "pulse") == []
    overwrite(files[1], 0, old)

    assert states(sectors(dump(cluster, *files, "--disagree"), "pulse")[0])[1] == "behind"
    status = outside(cluster, disks=files)
    assert [disk["state"] for disk in status["disks"]] == ["ok", "degraded", "ok"]
    assert status["disks"][1]["detail"] == "it lacks the last renewals of 1 of the live hosts"
    ages = {host["name"]: host["silent_for"] for host in status["hosts"]}
    assert ages["beta"] > ages["alpha"] + 3


def test_a_dense_host_has_pages_and_every_command_finds_its_leases(cluster):
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    names = [f"vm-{number}" for number in range(1000)]
    client = RawClient(alpha.socket)
    client.send("acquire", 1, [[name, None, 0, False, ""] for name in names], 30_000_000)
    eventually(lambda: holders(outside(cluster)) == dict.fromkeys(names, "alpha"))
    eventually(lambda: holders(beta.status()) == dict.fromkeys(names, "alpha"))
    assert holders(beta.status("vm-500")) == {"vm-500": "alpha"}
    assert not beta.gets("vm-999")
    assert beta.gets("vm-1000", wait=30)

    def slots():
        pages = sectors(dump(cluster, *cluster.disks, "--host", "alpha"), "page")
        return sum(page["copies"][0]["fields"]["slots"] for page in pages if page["agreed"])
    eventually(lambda: slots() == len(names))


def test_a_damaged_cell_is_named_by_its_group_and_row(cluster):
    cluster.format("--grouping=2,2,0")
    cells = page_sector(1, 48)
    for sector in (cells, cells + 6 * 7 + 4, cells + 6 * 48 + 5):
        overwrite(cluster.folder / "disk1", sector)
    found = sectors(dump(cluster, *cluster.disks, "--disagree"))
    assert [(sector["part"], sector["group"], sector.get("row")) for sector in found] == [
        ("note", 2, 0), ("flag", 1, 7), ("reply", 2, None)]
    assert "! group 1 row 7 flag at" in cluster.tenure("dump", *cluster.disks).stdout


def test_a_leases_note_says_whether_it_is_fresh_on_each_disk(cluster):
    cluster.format("--grouping=2,2,0")
    cluster.join("alpha")[0].hold("--wait=30", "vm")
    files = [cluster.folder / f"copy{number}" for number in range(3)]

    def freshness():
        notes = sectors(dump(cluster, *files, "--lease", "vm"), "note")
        return {disk: copy["fields"] and copy["fields"].get("fresh")
                for note in notes for copy in note["copies"] for disk in copy["disks"]}

    def copy_fresh_disks():
        for number, file in enumerate(files):
            file.write_bytes(cluster.start_of(f"disk{number}"))
        return freshness() == {0: True, 1: True, 2: True}

    eventually(copy_fresh_disks)
    [flag] = sectors(dump(cluster, *files, "--lease", "vm"), "flag")
    overwrite(files[1], flag["sector"])
    assert freshness() == {0: True, 1: False, 2: True}
