# R160. An older service does not keep an image whose opens are not recorded

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_even_after_a_restart`, `test_and_after_a_program_that_ends_well` in `tests/test_image_writers.py`
- **Found by:** the work on [R100](R100.md)

## How it showed

It is the rest of [T921](T921.md). The daemon restarted under a holder, whose service then opened the image. The holder was killed, and the image moved.

## Cause

A process that was older than the grant counted only if fanotify had reported its open. That record ended with its daemon, and had only root's images.

## Fix

[Every writer counts](../image-writers.md), whatever its age, and the record is deleted.

## Cost

A process that only keeps the image open for writing keeps its lease, and the status names it.
