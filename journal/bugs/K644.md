# K644. Packages that are built on Debian 12 do not install on 13

- **Status:** fixed
- **Rank:** 5
- **Test:** `from_deb` in `scripts/test-install`
- **Found by:** a trial of the quickstart

## How it showed

The quickstart says to build once, for hosts with either release. On Debian 13, apt refused the packages for want of `libfmt9`.

## Cause

Each release of Debian has only its own version of that library. Nothing installed one release's packages on the other.

## Fix

The packages compile fmt in, from its headers. `scripts/test-install deb` also installs a host's packages in Debian 13, and starts each program.

`tenure-lab` and `python3-tenure` still need the release that built them, and the reverse order cannot work, as Debian 13 has a newer C library. The manual says both.
