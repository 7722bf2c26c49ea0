"""Status of a host that holds two images, each through a link."""

import pytest
from test_image_paths import hosts, pool  # noqa: F401

# flake8: noqa: F811


@pytest.mark.parametrize("second", ["other", "current"])
def test_status_has_a_row_for_each_image_behind_a_link(hosts, pool, second):
    def hold(link):
        holder = hosts[0].start_tenure("run", "--image", pool / link, "--wait", "30", "--", "sh",
                                       "-c", "echo $TENURE_GENERATION; exec cat")
        return int(holder.stdout.readline())

    generations = [hold("current")]
    (pool / second).unlink(missing_ok=True)
    (pool / second).symlink_to("new")
    generations.append(hold(second))
    status = hosts[0].tenure("status", "--all")
    assert all(str(generation) in status.stdout for generation in generations)
    assert status.stdout.count(str(pool)) == 2


def test_even_if_one_process_has_both(hosts, pool, python):
    holder = python(hosts[0], """
        first = client.acquire(image=sys.argv[1], wait=30)
        os.unlink(sys.argv[1])
        os.symlink("new", sys.argv[1])
        other = tenure.Client()
        print(first.generation, other.acquire(image=sys.argv[1], wait=30).generation); input()
        """, pool / "current")
    first, second = holder.stdout.readline().split()
    status = hosts[0].tenure("status", "--all").stdout
    assert first in status and second in status
    assert str(pool / "current") in status and str(pool / "new") in status
