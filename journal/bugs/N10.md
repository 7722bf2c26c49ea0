# N10. One damaged sector near the start of a disk stops every maintenance

- **Status:** open
- **Rank:** 4
- **Test:** `test_the_seed_passes[24828]` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** `tenure maintain` takes one damaged sector in a disk's first 128 KiB for somebody else's data, and refuses. If the LUN is still Tenure's alone, zero its first MiB.

## How it showed

Seed 24828, one of three that fail from 20000 to 27999. Sector 4 of one disk was corrupt, and each run of maintenance was refused.

## Cause

It is a cost of [U1](U1.md): a lone sector there may be another program's superblock.

## Fix

None was tried. Known signatures could tell the two apart, but would miss data of other kinds.

## Cost

None.
