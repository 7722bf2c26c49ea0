"""A client sends a restarted daemon each request that has had no answer."""

from small_cluster import PATIENCE, RawClient

TOKEN = 4711


def test_a_value_for_an_earlier_term_is_not_published_with_a_later_one(hosts):
    alpha = hosts[0]
    client = RawClient(alpha.socket, version=0)
    client.send("hello", 1, TOKEN)
    client.ask(4, ["meta"], wait=PATIENCE)
    assert client.receive()[3][0][1] != 0
    assert alpha.tenure("restart").returncode == 0

    again = RawClient(alpha.socket, version=0)
    again.send("hello", 1, TOKEN, 0, 5, True)
    again.send("publish", 2, "meta", "earlier")
    assert "has ended" in str(again.receive())
    again.send("publish", 5, "meta", "later")
    assert again.receive() == ["done", 5, None]
