# 851. An import took holds whose keys contradicted each other, which could stop a group

**Status:** fixed in 0.4.0.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

Lines that were written by hand, as for an import from another system, were restored without complaint in these cases:

| The lines gave an account | Afterwards |
|---|---|
| An open hold of 50, but no `quillmark/due/…` or `quillmark/held` | Nothing was reserved. After a capture and a hold of 1, `held` was −49. |
| `quillmark/held` with the value `abc` | Its next hold had an unknown outcome, and its whole group stopped serving. |
| Rules, and the balance `1.50` | It could not be shown or pay, and no `put` may mend the balance of an account with rules. |

## Cause

The import checked the form of the rules and of each hold's record, one key at a time. The ledger also relies on the keys agreeing with each other, since only it can write them otherwise.

The group stopped for a reason of its own. A hold took the text for a total of 0, and recorded its own change of that key as a delta. When that change settled, history could not add the delta to `abc`, and took that for damage on every copy.
A client of version 0.3 could put the same text there, so an upgraded cluster was open to this without any import.

## Fix

The import follows those keys through each account's lines, beginning with what the backup has. It names the first line that leaves them in a state which no write could, and writes nothing.
A hold records a delta only if the old value and that delta give the new one.

## Test

`rules_and_holds_that_the_servers_could_not_have_left_are_refused`, and `nothing_that_an_earlier_release_stored_under_the_names_of_holds_stops_a_group`, which tries about 2,000 pairs of such values.

## Cost

A look at each line's keys during a restore.
