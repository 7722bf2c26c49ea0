"""Two and three faults at once, crossed with each kind of request, in the simulator."""
