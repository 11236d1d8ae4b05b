# 288. The client port took the nodes' own orders from an operator

**Status:** fixed. The tests are `no_caller_can_order_a_group_to_expire_its_history`, `no_caller_can_give_sound_copies_other_sums`,
`every_method_has_a_row_and_is_refused_to_lesser_roles` and `some_fields_need_a_greater_role_than_their_methods`.

**Found by:** an independent test of guards and bad input.

## How it showed

With an admin's certificate, one `AskFeed` deleted a group's payments from its history, under a hold and unrecorded. One `Mend` with the step `PROPOSE` made three sound copies fail their proofs.

## Cause

The port did not tell an operator from a node, and both handlers did as they were told.

## Fix

One table gives each method its least role, and a method without a row is refused to all. Four methods and `PROPOSE` need a node's certificate.

Without TLS anyone passes for a node, so the handlers no longer trust the sender. No node takes an order to expire. A node proposes an adoption only if the map lists the chosen copy,
that copy's own proof gives this adoption, and no other copy may be sound. See [138](../138-who-may-call.md).

## Cost

`cluster mend --accept` has the group's copies proved again for each other member. A node of 0.3.0 that is short of room can no longer have a newer leader expire history early.
