# K432. A list of disks with an invisible character is accepted

- **Status:** fixed
- **Rank:** 3
- **Test:** `Config.RefusesAPathWithACharacterThatCannotBeSeen` in `src/config/config_test.cc`
- **Found by:** a tester who wrote none of the code

## How it showed

A pasted path had a character of no width, and the host joined on two disks of three.

## Cause

Only ASCII blanks were looked for, and a path need not exist at the start.

## Fix

Each path and address in `tenure.toml` is refused if it has a control character, a byte order mark or any blank but a space.

## Cost

None.
