# 425. A byte-order mark or a missing newline silently dropped an authority

**Status:** fixed. The tests are `no_authority_is_lost_to_the_way_its_file_was_saved` and `a_node_refuses_authorities_that_leave_its_own_out`.

**Found by:** an independent test of the clients and certificates.

## How it showed

After the first step of replacing an authority, every node reported a good reload and closed all its links. No payment succeeded for 65 s.

## Cause

A reader of PEM passes over a BEGIN that does not start its line, and one certificate in the file was enough.

## Fix

Every file of the directory is read without such marks, and with each BEGIN on a line of its own, in Rust and in Python. At a reload, a node also refuses authorities of which none has signed its own certificate, and keeps the ones that it has.

## Cost

None.
