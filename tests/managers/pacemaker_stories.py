"""Debian's Pacemaker moves a writer, and fences with fence_tenure. See scripts/test-pacemaker."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest

from conftest import ROOT
from lab import wait_until
from nodes import PATIENCE, Nodes, address_of, name_of

HERE = Path(__file__).parent
COROSYNC = """
totem {{
  version: 2
  cluster_name: lab
  token: 5000
}}
system {{
  sched_rr: no
  move_to_root_cgroup: no
}}
resources {{
  watchdog_device: off
}}
quorum {{
  provider: corosync_votequorum
}}
logging {{
  to_stderr: yes
  to_syslog: no
}}
nodelist {{
{nodes}}}
"""
NODE = "  node {{\n    name: {name}\n    nodeid: {id}\n    ring0_addr: {address}\n  }}\n"
# Under `freeze`, a node that has lost its quorum goes on writing until it is reset.
CONFIGURATION = """
<configuration>
  <crm_config><cluster_property_set id="options">
    <nvpair id="quorum" name="no-quorum-policy" value="freeze"/>
    <nvpair id="timeout" name="stonith-timeout" value="120s"/>
  </cluster_property_set></crm_config>
  <resources>
    <primitive id="tenure" class="stonith" type="fence_tenure">
      <operations><op id="tenure-monitor" name="monitor" interval="60s"/></operations>
    </primitive>
    <primitive id="writer" class="ocf" provider="test" type="writer">
      <meta_attributes id="meta"><nvpair id="stay" name="resource-stickiness" value="100"/>
      </meta_attributes>
    </primitive>
  </resources>
</configuration>
"""


class Pacemaker(Nodes):
    def __init__(self, bin_dir, folder, count=3, agent=ROOT / "agents/fence_tenure"):
        super().__init__(bin_dir, folder, count)
        self._unpacked = bin_dir.parent / "pacemaker"
        self._files = folder / "files"
        nodes = "".join(NODE.format(name=name_of(host), id=host + 1, address=address_of(host))
                        for host in self.hosts)
        self._add("etc/corosync/corosync.conf").write_text(COROSYNC.format(nodes=nodes))
        self._add("etc/passwd").write_text("root:x:0:0::/:\nhacluster:x:900:900::/:\n")
        self._add("etc/group").write_text("root:x:0:\nhaclient:x:900:\n")
        shutil.copy(agent, self._add("usr/sbin/fence_tenure"))
        shutil.copy(HERE / "write", self._add("usr/bin/test-write"))
        shutil.copy(HERE / "writer.ocf", self._add("usr/lib/ocf/resource.d/test/writer"))
        self._add("usr/bin/tenure").symlink_to(bin_dir / "tenure")

    def _add(self, path):
        (self._files / path).parent.mkdir(parents=True, exist_ok=True)
        return self._files / path

    def start(self):
        for host in self.hosts:
            self.boot(host)
        self.await_online(0, self.hosts)
        assert self.tool(0, "cibadmin", "--modify", "--allow-create", "--xml-text",
                         CONFIGURATION).returncode == 0

    def boot(self, host):
        self.enlist(host)
        self.spawn(host, "pacemaker", "env", f"HOST={host}", f"IMAGE={self.image}",
                   HERE / "boot-pacemaker", name_of(host), self._files, self._unpacked)

    def processes(self, name):
        """This cluster's processes with that name, by host."""
        found = {}
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "comm").read_text().strip() != name:
                    continue
                variables = dict(each.partition("=")[::2] for each in
                                 (process / "environ").read_text().split("\0"))
                if variables.get("IMAGE") == str(self.image):
                    found[int(variables["HOST"])] = int(process.name)
        return found

    def tool(self, host, *command):
        pid = wait_until(lambda: self.processes("pacemakerd").get(host), "Pacemaker to start")
        return subprocess.run(["nsenter", "--all", "--target", str(pid), *command], text=True,
                              capture_output=True, timeout=PATIENCE)

    def await_online(self, by, hosts):
        def online():
            said = self.tool(by, "crm_mon", "--output-as=xml").stdout or "<none/>"
            return {node.get("name") for node in ElementTree.fromstring(said).iterfind("nodes/node")
                    if node.get("online") == "true" and node.get("unclean") == "false"}
        wait_until(lambda: online() == set(map(name_of, hosts)), f"{hosts} to be online", PATIENCE)


@pytest.mark.parametrize("fault", ["killed", "frozen", "unplugged", "isolated"])
def test_the_writer_moves_and_its_node_comes_back(bin_dir, tmp_path, fault):
    with Pacemaker(bin_dir, tmp_path) as cluster:
        victim = cluster.fail_over(fault)
        assert cluster.downs() == [victim]
        cluster.power_on(victim)
        cluster.boot(victim)
        cluster.await_online(cluster.writer(), cluster.hosts)
        assert not cluster.had_two_writers()
        assert cluster.downs() == [victim]


@pytest.mark.parametrize("dies", ["agent", "node"])
def test_the_writer_moves_though_the_fencer_dies_half_way(bin_dir, tmp_path, dies):
    with Pacemaker(bin_dir, tmp_path, count=5) as cluster:
        victim = cluster.writer()
        cluster.strike(victim, "isolated")

        def fencer():
            """The daemon logs the order while the agent waits for its outcome."""
            logs = {host: cluster.lab.out / f"cluster/host{host}" for host in cluster.hosts}
            return [(host, pid) for host, pid in cluster.processes("fence_tenure").items()
                    if host != victim and any("ordered host" in log.read_text()
                                              for log in logs[host].glob("*.log"))]
        host, agent = wait_until(fencer, "an order", PATIENCE)[0]
        if dies == "agent":
            os.killpg(os.getpgid(agent), 9)
        else:
            cluster.strike(host, "killed")
        cluster.writer(other_than=[victim])
        assert not cluster.had_two_writers()
        assert cluster.downs() == sorted([victim, host] if dies == "node" else [victim])


def test_an_agent_that_lies_gives_two_writers(bin_dir, tmp_path):
    """So the other stories could fail."""
    liar = tmp_path / "liar"
    honest = (ROOT / "agents/fence_tenure").read_text()
    liar.write_text(honest.replace('"off" if is_down else "on"', '"off"'))
    liar.chmod(0o755)
    with Pacemaker(bin_dir, tmp_path, agent=liar) as cluster:
        cluster.fail_over("unplugged")
        assert cluster.had_two_writers()
