# 138. Who may call, and for how long

**Status:** in use.

## The problem

Each handler checked its own role, and no role told a node from an operator (bug 288). A certificate was judged in the handshake, and then by three watchers that each knew a part of the rule (290, 291).

## Methods and fields

`gateway/src/access.rs` has a row for each method. Its test calls every method in the API's descriptors with four certificates. What the receiver makes of each message that nodes send:

| Message | Without TLS, a stranger can |
|---|---|
| `AskFeed`: poll, close, read, pass | Read what `Follow` gives anyone, or cause an empty entry |
| `AskFeed`: expire | Do nothing: it is refused |
| `GetHorizon`, `ReadMembership` | Hold history, as `Now` does. Their times are the subject of bug 282. |
| `ReadRecords`, `InspectCopy` | Read or prove a copy |
| `Mend`: propose | Do no more than `Mend`'s step `ACCEPT` does, but for choosing a damaged copy that lags |
| The headers of a forwarded request | Shorten or set its own deadline, within the usual limit |

An order to expire could have been clipped to the map and the holds. But a leader that knows those expires by itself, so the order adds nothing.

For a proposal, the receiver could have asked the chosen node whether an operator had accepted its copy. That reads no copy, but a node of 0.3.0 cannot answer. So it asks for proofs, which all versions give.

## Rights that are withdrawn

`Trust::objection` knows all four reasons: expiry, revocation, retirement and the removal of an authority. Admission asks it once, and `lapse_of` asks again whenever a date passes or the trust changes.

| Option for calls to a client port | Why or why not |
|---|---|
| Drop a channel before its next use, as after a reload | Three caches would each need it, and a call that is open goes on. |
| Shut the socket down from a task, as the peer port does | It takes a second descriptor for each connection. |
| Poll the lapse in each read (chosen) | It needs no task and no descriptor. |

The first plan was to refuse a retired node everywhere. But it runs on until its word is in the map, and one that was away learns of its retirement only from a peer. Both take a link.
So it keeps its links until its certificate is revoked. The coordinator ignores its commands and reports, but for that word. Its other notes, such as those that pass on the map, are believed until that word is in the map ([bug 399](bugs/399-departed-node-was-believed.md)).
