# K622. Status says `healthy` while guests stay down, and the doctor passes a guest that can never be restarted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_cluster_is_not_healthy_while_a_guest_is_down`, `test_the_doctor_names_a_guest_that_could_not_be_restarted` in `tests/test_guests_down.py`
- **Found by:** a trial of the packages, made as an operator would

## How it showed

A guest had no room, and only `tenure lost` and some hosts' logs said so. A UEFI guest with libvirt's default NVRAM was never restarted, and the doctor had said `ok`.

## Cause

Health was of disks and hosts alone. Why a guest has no definition went only to syslog.

## Fix

`tenure status`, `/v1/hosts`, the doctor and the metrics ask for the lost guests. A libvirt guest counts even with no definition. Status is `degraded` if any is down, or if the daemon cannot say. `TenureGuestsDown` fires after 5 minutes.

The doctor puts each running guest through the publisher's own checks, and then looks whether the disks have its definition. It also names local read-only images, which the publisher allows, as other hosts may have copies.

The command line asks, and not the daemon, so nothing is read while nobody looks. A list in a power cut could have 60,000 leases, and every host is scraped. So the metric, and status in a cluster of over 16 hosts, first ask for the estates' counts, and list only up to 2,000 leases.

## Cost

A status makes one more request. A host that is scraped watches the estates, as `tenure-ha` has it do anyway: one small read each 0.7 s. A status from the disks alone still knows nothing of guests, and gives `guests_down` as null.
