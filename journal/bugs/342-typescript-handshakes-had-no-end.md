# 342. The TypeScript client never reconnected to a node that had hung, and could not exit

**Status:** fixed. The tests are `a_handshake_that_is_never_answered_is_begun_again` and `a_program_can_exit_while_its_handshakes_go_unanswered`.

**Found by:** an independent test of the libraries.

## How it showed

A node hung, lost power and came back. All calls to it still failed ten minutes later. And while one node was paused, a program lived on after `close()`.

## Cause

grpc-js has no time limit on TCP, TLS or the first SETTINGS, and closing a channel leaves a socket open that is in one of those.

## Fix

The client wraps the DNS resolver of grpc-js, and gives each address an abort signal, which reaches `net.connect`. It aborts a channel's sockets at `close()`, and after 10 s without a connection. grpc-js then tries again by itself.

A new channel would not have freed the socket. Wrapped credentials see a socket only once TCP has connected, and so miss a dead machine.

## Cost

A handshake must end within 10 s. The resolver's interface is one that grpc-js calls experimental, so these tests matter at each update of it.
