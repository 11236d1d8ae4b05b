# 308. The guide's `refund` could return without paying

**Status:** fixed. The test is `refunds`, in the Python client's `guide.py`, which runs the guide's own text.

**Found by:** an independent test of earlier leads, on b7620627.

## How it showed

The refund `r1` of a second order, for the same customer and amount, was taken for a repeat.

## Cause

Its idempotency key lacked the order.

## Fix

The key is the customer, the order and the id, as JSON, so that no slash in one can make two keys equal.

## Cost

Whoever copied the recipe must change it.
