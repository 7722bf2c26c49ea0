# T361. A rescuer gets a definition that is made of two versions

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_seed_passes[4774]` in `tests/test_past_seeds.py`
- **Found by:** the seeds

## How it showed

A host died during a change of a guest's definition. Its rescuer was given the priority of one version with the body of another.

## Cause

Two looks at a will can differ in a change that was never confirmed. The answer took its body from the copy that the first look had set aside, and the rest from the second. It also ignored a mark of *changing*.

## Fix

The whole answer comes from the copy, and only if the definition is ready.
