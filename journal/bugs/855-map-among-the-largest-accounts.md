# 855. The status page listed the cluster's map among the largest accounts

**Status:** fixed in 0.4.0.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

After a move on an empty ledger, the largest account was said to be `map`, with 4 KB.

## Cause

The list comes from the state store's files that hold only one account. The metadata group keeps the map as an account with that name, and a key says which copy it is in, but not which group.

## Fix

The store also says which copy an account's largest file belongs to. The page lists `map` only if that is the current copy of the group to which the name hashes, so an application's own account of that name is still listed. It is left out while its group's head is not in memory, since the page must not wait for the disk, and its size may include the map's.

The test covers the store's part. The page itself was checked by hand, since only a flush that holds nothing else shows the fault.

## Test

`an_account_is_in_the_copy_that_has_its_largest_file`.

## Cost

None.
