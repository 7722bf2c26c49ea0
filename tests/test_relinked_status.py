"""Status of a host that holds two images, each through a link."""

import pytest
from test_image_paths import hosts, pool  # noqa: F401

# flake8: noqa: F811


@pytest.mark.parametrize("second", ["other", pytest.param("current", marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="T1041"))])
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
    assert status.stdout
    if not all(str(generation) in status.stdout for generation in generations):
        pytest.fail(status.stdout)
