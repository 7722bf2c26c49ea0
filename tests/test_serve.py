"""`tenure serve`, as a control plane uses it."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from onlooker import take
from small_cluster import eventually
from test_monitoring import get, samples
from test_status import stop


def serve(host):
    server = host.start_tenure("serve", "--listen", "127.0.0.1:0")
    return int(server.stderr.readline().split()[-1])


def ask(port, page, *names):
    status, body = get(port, f"/v1/{page}?{urlencode([('name', name) for name in names])}")
    return status, json.loads(body)


def listed(port, page, *names):
    return eventually(lambda: (found := ask(port, page, *names))[0] == 200 and found)[1][page]


def test_it_shows_hosts_leases_leaders_and_what_was_lost(cluster):
    cluster.format("--renew", "1", "--fence", "15")
    alpha, beta = cluster.join("alpha", "beta")
    name = 'vm "é"&name=+%00/x'
    client = take(alpha, name)
    port = serve(beta)

    assert {host["name"] for host in listed(port, "hosts")} == {"alpha", "beta"}
    eventually(lambda: listed(port, "leases", name)[0]["holder"])
    held, free = listed(port, "leases", name, "other")
    assert (held["name"], held["holder"]["host_name"], free["state"]) == (name, "alpha", "free")
    assert [lease["name"] for lease in listed(port, "leases")] == [name]
    assert [leader["term"] for leader in listed(port, "leaders", name, "other")] == [
        held["holder"]["generation"], None]
    assert listed(port, "lost") == []
    eventually(lambda: samples(get(port)[1])["up"])

    stop([alpha])
    [lost] = eventually(lambda: listed(port, "lost"))
    assert (lost["name"], lost["host_name"]) == (name, "alpha")
    assert (listed(port, "lost", name), listed(port, "lost", "other")) == ([lost], [])
    client.close()


def test_a_bad_question_is_refused_with_its_cause(hosts):
    port = serve(hosts[0])
    for path, cause in [("leases?name=", "empty"), ("leases?name", "empty"),
                        ("leases?name=a%00b", "NUL"), ("lost?name=%ff", "not UTF-8"),
                        ("leases?nmae=a", "nmae"), ("hosts?name=a", "takes no"),
                        ("leaders", "name the elections")]:
        status, body = get(port, "/v1/" + path)
        assert status == 400 and cause in json.loads(body)["message"], path
    assert (get(port, "/v1/")[0], get(port, "/v1/leases", "DELETE")[0]) == (404, 405)


def test_no_answer_is_never_an_empty_list(cluster, hosts):
    alpha, beta = hosts
    ports = [serve(alpha), serve(beta)]
    alpha.daemon.send_signal(signal.SIGSTOP)
    cluster.stop_disk(0)
    cluster.stop_disk(1)
    questions = [(port, *question) for port in ports
                 for question in (["leases"], ["lost"], ["leaders", "boss"])]
    with ThreadPoolExecutor(len(questions)) as pool:
        for status, body in pool.map(lambda question: ask(*question), questions):
            assert (status, set(body)) == (503, {"error", "message"})


def test_a_question_with_many_names_gets_an_answer(hosts):
    port = serve(hosts[0])
    assert len(listed(port, "leases", *(f"{n:0255}" for n in range(1000)))) == 1000
    for count in 1001, 10_000:
        status, answer = ask(port, "leases", *map(str, range(count)))
        assert status == 400 and "1000 names" in answer["message"]
    for count in 10_001, 20_000, 100_000:
        assert get(port, "/v1/leases?" + "&".join(["name=a"] * count))[0] == 414
