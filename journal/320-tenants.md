# Tenants

## The problem

Any application's certificate could read, export and move every account. In a trial, one tenant took another's money, and deleted its idempotency key, so that it paid twice.

## The design

This is access control by a prefix of the key, as etcd's roles have. Ours differs in that the prefix is in the certificate, so the cluster stores no table of rights.
The gateway checks it before a request enters a mailbox. The core and the stored formats know nothing of tenants, and a caller without a prefix pays for one test of an option.

A method is refused to tenants unless its row in the gateway's table says that it is confined. So a method that is added later leaks nothing by default, and a test demands a row for each.

| Question | Options | Choice |
|---|---|---|
| Where is the prefix? | In a further DNS name beside the role's, as `read-only` is. Or in the role's own name. | The role's name. A node of 0.3.1 ignores names that it does not know, so after going back it would have given a tenant every account. Now it finds no role, and refuses the certificate. |
| Where is a listing filtered? | In the gateway, after paging. Or on the nodes, before. | Before. The first version filtered afterwards. But a page's token is the hash of the next account, so pages of one would have given a tenant the hash of every other name. |
| Where is the feed filtered? | In the gateway. Or where the changes are read. | In the gateway, which is simplest. So each tenant's feed costs the cluster as much as the whole feed. That was not measured, and matters once many tenants follow it. |
| May a tenant read a group's copy? | Never. Or only the keys of a cut. | The keys of a cut, with its prefix narrowed and the group's fingerprint removed. So `export` is the same code for everybody. |

## What we got wrong

`export` failed for a tenant at first. Every cut begins by reading the account in which a restore keeps its bookmark, and that has no tenant's prefix. Tenants may now read it. It names the backup that is being restored, and no account.

## What it does not do

Tenants share groups, so one can tell from a group's version how often others write. None has a reserved share of capacity.
