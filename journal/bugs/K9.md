# K9. A watchdog that never resets is accepted

- **Status:** fixed
- **Rank:** 2
- **Test:** `DeviceFactsTest.ADeviceThatNeverResetsIsRefused` in `src/watchdog/devices/device_test.cc`; `Doctor.RefusesWhatTheFeederWould` in `src/cli/doctor/doctor_test.cc`
- **Found by:** a reading of Linux's drivers

## How it showed

By reading. Intel AMT's `mei_wdt` only raises an alarm, and `it87_wdt` has `testmode=1`. A host with either would have written on after its leases had moved.

## Cause

Only softdog was checked for an option that makes it inert.

## Fix

Every option of every driver that Linux 6.1 registers with its watchdog core was listed. The feeder and the doctor refuse:

| Device | Seen in |
| --- | --- |
| `WDIOF_ALARMONLY` | `options` in sysfs, where there is one; the identities of `mei_wdt` and `mlx_wdt`; and the feeder's `WDIOC_GETSUPPORT` |
| `it87_wdt` with `testmode`, `mpc8xxx_wdt` with `reset=0` | The kernel's log, as for softdog. They are refused if it lacks the line. |
| `diag288_wdt` with a `cmd` | sysfs |
| `ie6xx_wdt` | Nothing shows its `resetmode`, so it is always refused. |

`s3c2410_wdt` and `ipmi_watchdog` were refused already. The actions of `sp5100_tco` and `pseries-wdt` all stop the host.
What the board and its firmware do with a reset, as with `f71862fg_pin` or iTCO's SMI handler, shows only in `--test-fire`.

## Cost

On a host with `it87_wdt`, the module must be loaded again before a join if the kernel's log has lost the line. The tests have only made-up entries in sysfs, and none reaches the feeder's `ioctl`.
