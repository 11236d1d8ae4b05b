# 399. A retired node was believed on its links for good

**Status:** fixed. The test is `a_node_that_has_given_its_last_word_is_no_longer_believed`.

**Found by:** a reading of the fix of bug 291.

## How it showed

Whoever held a retired node's certificate could still send maps, boots, addresses and complaints, until it was revoked.

## Cause

A retired node needs its links to learn of its retirement and to give its last word. The coordinator had a list of the notes that it refused from one, and took all others.

## Fix

Once that word is in the map, the list is of what it may still do: fetch the map, and repeat the word. Its roll of boots and its map's version are not read. It may exit at that moment anyway, so nothing can rest on its later notes.

Closing its links was rejected. A node that has missed the verdict on its word, or starts again on an older disk, would then never learn that it is to exit.

## Cost

None in speed or format. Such a certificate can still open a link and read the map, until it is revoked.
