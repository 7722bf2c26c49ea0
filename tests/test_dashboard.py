"""The dashboard's queries and the alerts, in a real Prometheus that scrapes running hosts."""

import json
import re
from urllib.parse import urlencode

import pytest
from small_cluster import eventually
from test_monitoring import ALERTS, ROOT, get, promtool  # noqa: F401
from test_serve import serve
from test_status import stop

DASHBOARD = json.loads((ROOT / "packaging" / "grafana" / "dashboard.json").read_text())


def start_prometheus(cluster, target):
    """Returns a function that runs a query."""
    settings = cluster.folder / "prometheus.yml"
    settings.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERTS / "alerts.yml")],
        "scrape_configs": [{"job_name": "tenure", "static_configs": [{"targets": [target]}]}]}))
    log = cluster.folder / "prometheus.log"
    with open(log, "w") as stderr:
        cluster.start(ROOT / "build" / "promtool" / "prometheus", "--config.file", settings,
                      "--storage.tsdb.path", cluster.folder / "series",
                      "--web.listen-address", "127.0.0.1:0", stderr=stderr)
    port = int(eventually(lambda: re.search(r'"Listening on".*:(\d+)\n', log.read_text()))[1])
    eventually(lambda: get(port, "/-/ready")[0] == 200)

    def query(text):
        status, body = get(port, "/api/v1/query?" + urlencode({"query": text}))
        assert status == 200, body
        return json.loads(body)["data"]["result"]

    return query


@pytest.mark.usefixtures("promtool")
def test_every_panel_has_data_and_an_alert_names_the_dead_host(cluster):
    cluster.format("--renew", "1", "--fence", "15")
    alpha, beta = cluster.join("alpha", "beta")
    query = start_prometheus(cluster, f"127.0.0.1:{serve(beta)}")
    stop([alpha])
    [alert] = eventually(lambda: query('ALERTS{alertname="TenureHostDeclaredDead"}'))
    assert alert["metric"]["name"] == "alpha"

    beta.hold("vm")
    cluster.stop_disk(2)
    expected = {"Live hosts": "1", "Hosts that lack a disk": "1", "Leases held": "1",
                "Daemons down": "0", "Requests waiting": "0"}
    for panel in DASHBOARD["panels"]:
        for target in panel["targets"]:
            text = target["expr"].replace("$job", "tenure").replace("$__rate_interval", "5m")
            number = expected.get(panel["title"], r"[\d.e+-]+")
            eventually(lambda: any(re.fullmatch(number, row["value"][1]) for row in query(text)))
