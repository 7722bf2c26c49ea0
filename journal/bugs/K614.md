# K614. Under libvirt 9.0, a host-model guest never comes back on an older processor

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_has_the_processor_that_was_asked_for` in `tests/test_libvirt_definitions.py`; `test_a_host_model_guest_comes_back_on_an_older_processor` in `tests/libvirt/comeback_stories.py`
- **Found by:** a tester of restarts, who wrote none of the code

## How it showed

Each rescue failed with `guest CPU doesn't match specification: missing features: avx2`, though the guest's own XML started on those hosts.

## Cause

For a running guest, `virsh dumpxml --migratable` of 9.0 gives the exact model that libvirt chose. 11.3 gives `host-model`.

## Fix

The hook notes the `<cpu>` that a start is given, and the published definition gets its mode and features back.

That note alone would miss a guest that has migrated or been restored, which is given the exact model. The persistent definition alone would miss a transient guest, as every rescued one is. So the choice is also put in the running guest's metadata, which goes wherever its memory does. A guest with neither, such as one that ran before the upgrade, goes by its persistent definition.

A transient guest that 0.4.1 started under libvirt 9.0 has no record of the choice anywhere, until its next start.

## Cost

Under 9.0, a host-model guest gets one more element of metadata, and its definition is published twice after its start.
