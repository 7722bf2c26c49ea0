# U6. Patterns in `[image_disks]` are silently misread

- **Status:** fixed
- **Rank:** 1
- **Test:** `Config.MatchesTheMapsPatternsByCharacter`, `Config.RefusesPatternsThatWouldSilentlyMatchNothing` in `src/config/config_test.cc`
- **Found by:** the history does not say

## How it showed

`vm-?` did not match `vm-å`, `kund-[åä]*` matched `kund-øst`, and a pattern with braces or a blank at its end matched
nothing. A takeover could then skip the array that had the image. The reproducers failed without the fix.

## Cause

`fnmatch` compared bytes, and knows no braces.

## Fix

Each character is given one byte, in the same order, before `fnmatch` sees it. A UTF-8 locale would not do, as glibc
then accepts a match of the bytes too. Braces that a shell would expand, and outer blanks, are refused when the file is
read. `tenure run` no longer tells every waiter that a takeover waits for every disk.

## Cost

A file with such a pattern no longer loads. A pattern may have at most 63 different characters that are not ASCII.
