# Cancelling a call, and hearing of a loss

## Cancelling

`AsyncClient::cancel` asks the daemon and waits for the outcome, since a grant may be on its way. For Ctrl-C that
is wrong: with a frozen daemon the call would never return. A blocking call now returns at once and *abandons* the
request, and the daemon releases what the client never heard of.

The first version sent the names that the client held, and the daemon released that request's others. Once one
client could hold several shares of a lease, names no longer told two grants apart, and a share in use could have
been released. That was found by reasoning, not by a test. The message now lists places in the request.

`std::stop_token` was passed over because stopping takes a lock, so a signal handler cannot do it.

## Loss

The daemon kills holders at the expiry, so a message sent then would reach nobody. And in the cases where the
holder lives on, the daemon is dead or frozen and sends nothing. So there is no message. The client asks how long
is left, and asks again at half that time. With the default timers that is one request in 14 to 18 s.

## A watch that lagged

`tenure run --offer` watches the lease to learn that its offer was taken. In its first test it released the offer
at once. The host's watch lingered from an earlier run and had not yet seen this host's own grant, so it said "no
holder", which differed from the generation given. Until a watch has shown what the client has seen, the daemon
now believes only a later term, and checks anything else by a fresh read.

The same tests wrongly expected another host to see a grant as soon as it returns. It shows one write later.
