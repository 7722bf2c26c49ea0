# K17. With one array down, a restart of a second stops every lease with default image disks until the first returns

- **Status:** open
- **Rank:** 4
- **Test:** `BlindForGood.ANewNameIsGrantedWithTheDefaultImageDisks` in `tools/sim/open_bugs/blind_for_good_test.cc`
- **Known issue:** If a second array restarts, or every daemon reloads, while one is down, no lease that has the lost array among its image disks is granted until it returns. By default every lease has. Name each lease's image disks, or run `tenure disk gone` if the array is lost for good.

## How it showed

One array was down, and a second restarted, or every daemon reloaded. A name that nobody had ever held was still refused after 314 s. Release 0.2.0 recovered.

## Cause

Every host then trusts its disks blind, so it cannot rule out a holder whose record is only on the lost array. It wants a drain check of each of the lease's image disks, and by default they include that array. [P5](P5.md) is the wait before that.
