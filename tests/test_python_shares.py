"""Shares of one lease in one Python client, which a call by name cannot tell apart."""

import pytest
from test_python import check


@pytest.mark.parametrize("way", ['client.release(["base"])', 'client.offer(["base"])',
                                 'client.offer(["base"]); client.close_offers(["base"])'])
def test_a_block_whose_share_went_by_name_ends_no_other(python, hosts, way):
    """A603."""
    check(python, hosts, f"""
        from contextlib import ExitStack
        for is_older in (False, True):
            blocks = [ExitStack(), ExitStack()]
            for block in blocks:
                block.enter_context(client.acquire("base", shared=True, image_disks=[], wait=30))
            {way}
            blocks.pop(0 if is_older else 1).close()
            with raises(tenure.Busy):
                other.acquire("base")
            blocks.pop().close()
            other.acquire("base", wait=30).release()
    """)


def test_shares_that_are_given_up_once_each_leave_none(python, hosts):
    check(python, hosts, """
        with client.acquire("base", shared=True):
            client.acquire("base", shared=True)
            client.release(["base"])
        other.acquire("base", wait=30).release()

        _, second = (client.acquire("base", shared=True, wait=30) for _ in range(2))
        client.release(["base"])
        second.release()
        other.acquire("base", wait=30).release()
    """)
