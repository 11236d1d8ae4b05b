# 344. With the list `revoked`, a new Python client behind a load balancer often could not pay

**Status:** fixed. The test is `new_python_clients_with_a_list_pay_though_they_reach_nothing_else`.

**Found by:** an independent test of the clients.

## How it showed

20 of 30 new clients connected, and their first payment then raised `NotRun`.

## Cause

A link judged the certificate of one connection and trusted only that. The balancer gave the link's own connection to the next node.

## Fix

A link judges the certificates behind its address before it opens its stream, as every other call does.

## Cost

With a list, each new link takes one more round trip.
