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


def test_nor_is_an_image_held_if_a_signal_comes_with_its_grant(hosts, python):
    program = python(hosts[0], """
        import ctypes, functools
        class Disk:  # As the call reads its number, 0, a signal arrives that wakes no wait.
            __index__ = staticmethod(
                functools.partial(ctypes.pythonapi.PyErr_SetInterruptEx, int(signal.SIGUSR1)))
        signal.signal(signal.SIGUSR1, signal.default_int_handler)
        try:
            client.acquire(image="nbd://array/vm", image_disks=[Disk()], wait=60)
            sys.exit("not interrupted")
        except KeyboardInterrupt:
            tenure.Client(sys.argv[1]).acquire(image="nbd://array/vm", image_disks=[0], wait=30)
        """, hosts[1].socket)
    assert program.wait(4 * PATIENCE) == 0
