# Feeds are timed from the deadline

The rule stops feeding once the timer fires after `deadline - 2 * least`, which is the local expiry.
With feeds every 0.5 s at a free phase, the reset thus falls 0 to 0.5 s after the expiry. A renewal
acknowledged just before the expiry could then lose the race to the feeder.

Holding the last feed back would give 0.5 to 1 s, but a feeder that ran late just then would reset
its host before the expiry. It was not built. Instead the feeds fall a quarter second off the
deadline's half seconds, which gives 0.25 s at every phase and still feeds twice a second.
`RidesOutAStallUntilPastTheExpiry` checks that for 143 phases of each profile.
