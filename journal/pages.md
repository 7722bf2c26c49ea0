# Pages

A record's filter [fills up](full-filters.md) past 300 leases. A ballot then read most hosts' whole areas, and each change rewrote its own ([K21](bugs/K21.md)).

A dense host now indexes its area in 48 pages, and its record names the version of each page and stripe. With 1,000 leases on each of 100 simulated hosts, a lone acquire takes 1.4 ms and not 22.
