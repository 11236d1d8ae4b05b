# Two waits in the clients

## A statement of the future

A node answers `BUSY` for a time that has not come, and the clients resent that until their timeout. So a statement for the current month took 30 s to say `NotYet`.

The client's own clock cannot settle this, since it may be behind ledger time, and a time that `Now` gave must always work. A new kind of refusal could, but clients of 0.3 would not know it.
So a client asks `Now`, only when the time is further ahead of its own clock than its timeout. If the ledger agrees, the call fails at once. If `Now` does not answer within a second, the call goes on as before.

## TypeScript's window

A client shows that no proxy is between by giving one HTTP/2 setting the value 71011. The only setting that grpc-js lets a program choose is the window, and it never widens that by itself.
So a link of 80 ms carried at most 71 kB in each round trip, and a statement of 2,000 long lines took over 4 s. Nodes now also take 7101100 as the mark, and the same statement takes under 2.5 s.
