# 525. Listings still failed beside a closed client port, while accounts were being opened

**Status:** fixed. The test is `they_do_so_while_accounts_are_being_opened_there`.

**Found by:** an independent test of the fix of bug 461.

## How it showed

No node reached one leader's client port, but clients did. `Accounts.List` then failed now and then, after 8 s, with "cannot tell whether an account exists".

## Cause

A name that only one of two copies has is settled by an ordinary read, which goes to the leader's client port.

## Fix

If that read is slow, a node also takes a new barrier, which has a way by the peer port, and asks two copies for that one name. If they agree, that is the answer. Copies that go on differing, as damaged ones do, are still left to the leader.

## Cost

None while the read is answered in time.
