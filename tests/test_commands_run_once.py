"""An operator's command runs at most once, though its daemon restarts."""

from small_cluster import PATIENCE
from test_restart import TokenClient, crash_and_resume

UNAVAILABLE = 3
FORGET_VM = [11, "vm", 0, [[], [], False, False], [["", "", 0, 0, []], ""], [], 0]


class Operator(TokenClient):
    REQUESTS = [*TokenClient.REQUESTS[:16], "gone", "cordon", "lost", "timers", "fence"]


def test_a_command_that_is_sent_again_is_not_run(cluster):
    """The client stands for one whose daemon was replaced before it could answer."""
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    commands = [("fence", "beta"), ("cordon", "beta", True), ("timers", 70_000),
                ("lost", *FORGET_VM), ("gone", 2), ("repair", 2)]
    client = Operator(alpha, resent=len(commands))
    for number, (kind, *fields) in enumerate(commands, 1):
        client.send(kind, number, *fields)
        _, answered, error = client.receive()
        assert answered == number and error[0] == UNAVAILABLE and "may have done it" in error[1]

    assert beta.gets("vm")
    assert "ordered host" not in alpha.log() and "the timers are set" not in alpha.log()


def test_a_command_that_no_daemon_has_heard_is_run(cluster, python):
    cluster.format()
    [host] = cluster.join("alpha")
    program = python(host, """
        from pytest import raises
        print(client.lost())
        input()
        with raises(tenure.Outdated):
            client.forget("vm")
        """)
    assert program.stdout.readline() == "[]\n"
    crash_and_resume(host)
    assert host.gets("other", wait=PATIENCE)
    program.communicate("\n", PATIENCE)
    assert program.returncode == 0
