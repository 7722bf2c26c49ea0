"""A ring's file whose server hangs may be any image, so it holds up every daemon's files."""

from test_image_paths import hosts, pool
from test_image_writers import check_ring_on_another_file_of_that_name
from test_users import needs_root

# flake8: noqa: F401, F811


@needs_root
def test_it_keeps_an_image_until_its_server_answers(cluster, hosts, pool):
    check_ring_on_another_file_of_that_name(cluster, hosts, pool, server_hangs=True)
