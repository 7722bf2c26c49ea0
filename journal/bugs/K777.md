# K777. `tenure capacity` is wrong while another host is silent

- **Status:** fixed
- **Rank:** 3
- **Test:** `Forecast.DoesNotPackASilentHostWithOneThatDiesLater` in `src/ha/placement_test.cc`
- **Found by:** a tester of 0.5.0

## How it showed

One host had been silent for 15 s. `tenure capacity` said that all would come back if a second died. It did, and the first host's guest took the only room with the label that the second's needed.

## Cause

The forecast put both hosts into one packing. The survivors pack the first host's guests before they know of the second death.

## Fix

With a silent host, the forecast of any further loss counts on no packing. A guest then comes back only if no order could leave it out.

## Cost

For those seconds it may say that a guest could stay down, though it would not.
