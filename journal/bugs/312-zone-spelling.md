# 312. `safe-to-stop --zone` left out the nodes that spelt the zone otherwise

**Status:** fixed. The test is `a_zone_is_all_its_nodes_however_they_spell_it`.

**Found by:** independent tests of the core and of the operator's tools.

## How it showed

With nodes in "a" and "A", `--zone a` checked only the first, and approved a stop that cost half the groups their majority.

## Cause

Each reader of a node's zone had to remember to ignore case and spaces. The command, the reports and the check for limping did not.

## Fix

All of them read it through `Location::zone`, which gives the one spelling. The command treats its flag, and the answers of older nodes, in the same way.

## Cost

`status` and the status page show zones in lower case. The map still stores what each file says, so an upgrade edits nothing.
