"""The libraries' calls on definitions and lost leases know an image by its path."""

from small_cluster import PATIENCE, Host, eventually
from test_image_paths import pool

# flake8: noqa: F401, F811


def test_a_program_can_define_an_image_and_forget_it(cluster, pool, python):
    cluster.format("--renew", "1", "--fence", "10")
    (settings := cluster.folder / "tenure.toml").write_text(f'image_names."{pool}" = "pool"')
    alpha, beta = both = [Host(cluster, name) for name in ("alpha", "beta")]
    for host in both:
        host.start_daemon("--config", settings)
    for host in both:
        host.await_event()
    assert python(alpha, """
        lease = client.acquire(image=sys.argv[1], wait=30)
        definition = tenure.Definition(tenure.Guest("vm"), b"body")
        client.define(lease.name, definition, lease.generation)
        print(); input()
        """, pool / "old").stdout.readline()
    alpha.daemon.kill()
    eventually(lambda: "lost by" in beta.tenure("lost").stdout)
    assert python(beta, "client.forget(sys.argv[1])", pool / "old").wait(2 * PATIENCE) == 0
    assert "lost by" not in beta.tenure("lost").stdout
