"""However a Python call or block ends, it leaves no lease that nothing can release."""

from small_cluster import PATIENCE


def test_an_acquire_that_is_interrupted_after_its_grant_holds_nothing(hosts, python):
    program = python(hosts[0], """
        def interrupt(frame, event, argument):
            if frame.f_code.co_qualname == "Lease.__init__":
                raise KeyboardInterrupt
        sys.settrace(interrupt)
        try:
            client.acquire("vm")
            sys.exit("not interrupted")
        except KeyboardInterrupt:
            tenure.Client(sys.argv[1]).acquire("vm", wait=20)
        """, hosts[1].socket)
    assert program.wait(2 * PATIENCE) == 0


def test_a_block_frees_the_rest_after_one_of_its_leases_was_released(hosts, python):
    program = python(hosts[0], """
        with client.acquire_all(["source", "target"]):
            client.release(["source"])
        assert client.who_holds(["target"])[0].free
        """)
    assert program.wait(PATIENCE) == 0
