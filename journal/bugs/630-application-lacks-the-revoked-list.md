# 630. `certs` left the list of revoked certificates out of an application's folder

**Status:** fixed. The tests are `applications_distrust_a_revoked_node_whether_they_were_issued_before_or_after` and `no_application_is_issued_while_the_list_cannot_be_read`.

**Found by:** reading.

## How it showed

An application whose certificate was made after a node's had been revoked still trusted that node, unless an operator copied the list by hand.

## Fix

`--application` and `--operator` copy the list before they write the certificate. `--revoke` adds the whole list to that of every holder's folder, and names those folders. It only appends, so a folder keeps what was revoked there alone.
