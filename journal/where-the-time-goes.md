# Where the time goes

## The question

Do 2,000 real hosts with 300,000 leases fit on one machine of 32 cores, and where does a failover's time go there, at 1,000 acquires a second?
It needs those cores to itself, so it runs on one virtual machine that does nothing else.
