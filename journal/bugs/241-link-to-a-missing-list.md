# 241. A revoked certificate got back in when the list was a link whose target was missing

**Status:** fixed.

**Found by:** a tester of the clients, on real processes.

## How it showed

`revoked` was a symbolic link to a share, whose contents went missing. After SIGHUP the nodes said that they had reloaded, and a revoked certificate's write was stored.

## Cause

The check for a list followed the link, so it found none, which means that nothing is revoked. Start-up and the command line use the same code, and the Python client had the same fault.
`quillmark certs --revoke` would have begun a new list at the link's target, without the earlier entries.

## Fix

A link counts as a list, and one that cannot be read is an error (`tls/identity.rs`, `tls.py`). So a running node keeps the list that it has. `--revoke` creates no file through a link.

## Test

`a_link_to_a_missing_list_is_not_taken_for_no_list`, `the_python_client_does_not_take_a_link_to_a_missing_list_for_no_list`. Both fail without the fix.

## Cost

A node or a client does not start while its list is such a link. To link a list ahead of the first revocation, make an empty file for it.

## Review

A tester sent three real nodes SIGHUP while the list was a dangling link, while it was a loop of links, and while the whole directory was missing or empty. Two revoked certificates stayed out each time, and two others were served.
`--revoke` added to the list through a sound link. With a dangling one, it and `status` failed and named the file.
