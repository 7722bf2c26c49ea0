# 2,000 real hosts

## The question

Do 2,000 real daemons with 300,000 leases join, grant 1,000 leases a second and fail over as the simulator says?
The simulator has no processors and no TCP. One 32-core machine cannot tell either: a host takes about 16 threads, and a lab of 2,000 ran out of its 32,768 process IDs.

The smallest cluster that should do is 12 virtual machines: a hub, one for each array, and eight with 250 hosts each.
