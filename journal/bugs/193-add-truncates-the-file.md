# 193. `cluster add` could leave `cluster.toml` empty

**Status:** fixed.

**Found by:** a tester of the operator's tools.

## How it showed

With its writes made to fail, the command left the file empty. A crash or a full disk could do the same, and no node starts without that file.

## Cause

It rewrote the file in place.

## Fix

It writes and syncs a new file beside the old, and renames that over it. It follows a symbolic link, and keeps the mode, the group and, if it may, the owner.

## Test

`cluster_add_leaves_the_file_whole_if_it_cannot_write_and_keeps_its_link_and_mode` fails without the fix.

## Cost

The directory must be writable, and the file cannot be a mount point of its own. Other hard links keep the old text. A crash may leave the new file behind.

## Review

On a full disk, and with the file a mount point, the command exited 1, and left the file whole and no other behind. Through a link it kept the link, mode, owner and group.
One more cost showed: it now fails, and changes nothing in the file, for an owner who is not in the file's group.
