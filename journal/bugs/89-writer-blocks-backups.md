# 89. Any writer could stop all backups

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

With an application's certificate, one `put` to `quillmark/unfinished-restore` made every backup fail until an operator deleted the key.

## Cause

A key there means that a restore is under way ([bug 20](20-backup-of-a-replacement.md)), and anyone could write one.

## Fix

The node that a request first reaches refuses a write to that account as `DENIED`, unless the caller is an admin. Without TLS every caller is one.

## Test

`an_application_cannot_stop_backups_by_writing_to_the_account_of_restores`.

## Cost

`restore` now needs the admin's certificate.

## Review

Its test fails without the check, and so does `a_relay_lends_its_caller_no_rights`, which asks for a relay. The tests of backups and restores pass. Nothing in `deploy/` or the documents restores with another certificate.
