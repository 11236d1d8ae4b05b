# 450. Two small ones: a torn line spoilt the next in the audit log, and an application could take the name `revoked`

**Status:** fixed. The tests are `half_a_line_in_the_audit_log_spoils_no_other` and `no_application_takes_the_name_of_the_list`.

**Found by:** two independent tests of certificates, by reading.

## How it showed

They were not run on nodes. After half a line, the next command's record would be no JSON. A folder in the place of the list would keep every node from starting.

## Cause

Neither case was thought of.

## Fix

A batch begins with a newline if the file lacks its last one. The name is refused.

## Cost

None.
