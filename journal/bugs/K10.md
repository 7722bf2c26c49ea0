# K10. The checks for a wrong LUN are silently off for some WWIDs

- **Status:** fixed
- **Rank:** 2
- **Test:** `Designators.EveryKindTellsALunFromItsNeighbour` in `src/platform/disks/designators_test.cc`; `Doctor.SaysWhenAPathsIdentityCannotBeChecked` in `src/cli/doctor/doctor_test.cc`
- **Found by:** a reading of multipath's source

## How it showed

By reading. A T10 WWID, such as `1IET_00010001`, never matched, so the daemon never judged that path. With `uid_attribute ID_WWN`, multipathd turns `recheck_wwid` off, and the doctor passed.

## Cause

The daemon looked for the WWID's text in a hexadecimal dump of the LUN's identification page. The doctor read only the setting.

## Fix

The page is parsed, and only the LUN's own designators count. A map's WWID is compared with them if it has one of `ID_SERIAL`'s forms. For any other WWID, and for a disk with one path, the
best designator of the page that Linux kept at its scan stands in. The doctor makes the same comparison with that page, and warns if it fails, or if multipathd would not recheck.

## Cost

With a WWID of another form, a rescan within 10 s of the move hides it from this check. The daemon's read of the header before it writes remains.
