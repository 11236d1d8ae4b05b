# 175. Month-end outlasts the expiry of plain changes

**Status:** in use.

## The problem

Plain changes expire after a day. A cut needs every account, so one lost `put` ended all earlier trial balances and exports ([bug 656](bugs/656-one-put-blocks-month-end.md)).

## The options

They were compared by reasoning, and nothing was timed.

| Option | Sum of balances | Export | Statement of an account opened by `put` | Cost |
|---|---|---|---|---|
| Keep all plain changes | Works | Works | Works | Counters and settings fill the disks, and replaced values stay for ever. |
| Each cutoff notes the last lost change of the balance | Works, unless plain writes changed a balance | Fails | Fails | 8 bytes in a cutoff |
| Keep any account's first 16 changes | Mostly works | Mostly works | Works | An account that was made and deleted, or a name that was replaced, outlives `history keep`. |
| Keep first changes that only made keys, or that a transaction followed | Works for new accounts | Works for new accounts | Works | One more seek when an account first ages |

## The choice

The second and the fourth together. An opening without a transaction holds only values that its account still has, so it keeps nothing that was meant to go.
It is limited to 32 changes and 16 KiB, or an import of many keys would keep half as much again in history.

The first plan was a second horizon in each group's head. A time in each account's cutoff needs no new head, lets the error name the account, and lets a sum over a prefix disregard all other accounts.

Only entries of release 0.4 follow these rules, so an older log replays as it ran.

## What is left

An export, or a sum of another key, still fails for a time before a plain write that replaced a value and has expired. That value is gone, as `history keep` asks.
