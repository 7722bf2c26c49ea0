# Sharing the daemon's time among clients

Client work goes through one queue that yields to timers and disks every millisecond.

At first each client's turn was one request. Under a flood from ten threads, a client with 300,000
tiny requests had not finished sending after 30 s: each waited behind everyone else's calls of 4,096
leases. Those came mostly from connections that had already closed, since a small flood fits in the
socket's buffer.

A turn is now 0.25 ms, and acquires and status requests from a client that has hung up are dropped.
The same test, a flood of 12 s, then ended in 18 s with set-up included.

Under AddressSanitizer it still timed out, on decoding those requests alone. So the input of a client
that has hung up and holds nothing is now dropped unread.
