# 390. The TypeScript client never freed a lost socket

**Status:** fixed. The test is "a lost socket is freed", in `clients/typescript/tests/client.test.ts`.

**Found by:** an independent test of the fixes of the clients.

## How it showed

Behind a proxy that ended each connection, 240 of 240 sockets survived garbage collection, about 3 MB. Node printed `MaxListenersExceededWarning`.

## Cause

The fix of 342 gave all of a channel's sockets one `AbortSignal`. Node 20 keeps a socket's listener on the signal after the socket has closed.

## Fix

Each socket has its own signal. The channel holds the controllers weakly, so each is freed with its socket.

## Cost

A few small objects for each connection.
