# T84. After `disk gone`, a repair on another array never asks for `--vacated`

- **Status:** fixed
- **Rank:** 2
- **Test:** `Repair.IsRefusedIfAnArrayThatWasDeclaredGoneMayBeBack` in `tools/sim/stories/repairs_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

An array was declared gone and came back, and a guest ran on it. A repair on another array was accepted without `--vacated`. The guest's
host died, and its write landed after the next holder's.

## Cause

The repair took the declaration for the operator's word that no image was left. Nor could any pulse tell it otherwise, since no host
renews on a disk that is gone.

## Fix

The declaration excuses nothing. While an image may be on that array, a repair in a gone disk's place needs `--vacated`, at any address.

## Cost

Most repairs after `disk gone` need `--vacated`.
