# 434. Go and TypeScript passed over authorities in `authority.crt`

**Status:** fixed. The test is `no_authority_in_a_file_is_passed_over`.

**Found by:** a search for the mistake of bug 425, which an independent test of the clients found in the nodes.

## How it showed

With a byte-order mark in the file, or no newline between two certificates, a client could refuse the file or distrust sound nodes. No message named the cause.

## Cause

The libraries' readers of PEM pass over a certificate that does not begin its line, or is damaged, and are content with any one.

## Fix

Both clients split the file where each certificate begins, and parse each by itself. One that does not parse is an error that names the file and its place there.

## Cost

A file with one sound and one damaged certificate is now refused.
