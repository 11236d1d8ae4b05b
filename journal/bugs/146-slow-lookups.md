# 146. Slow lookups of host names kept a node out for ever

**Status:** fixed.

**Found by** a tester of the core, on real processes.

## How it showed

`cluster.toml` had host names, and the first of two name servers was down, so each lookup succeeded after 5 s. A node that restarted was still shut out a minute later. Nothing was lost.

## Cause

The limit on a dial, 1.5 s, covered the lookup. Its answer was thrown away, and the next dial began another.

The Rust client did the same with a limit of 2 s, and so did the commands, whatever their `--timeout`, and the scrubber. The Python client ended a link, and its lookup, when a probe took 1 s.
A name's addresses were tried in turn, so a first one that dropped packets hid the rest from a link, and from the Rust client's search for a new map.

## Fix

Links, forwarding and the Rust client share one way to dial (`proto/dial/`). A lookup outlives the attempt that began it, and a name has one at a time. Its outcome stands for 1 s.
If the next fails, or takes over 100 ms, the addresses that were last found are used. That is safe, since whoever answers must still be the right node of the right cluster.
Each address has a start of 100 ms on the next.

The Python client waits up to 15 s longer for a new connection to a name. It leaves a name's addresses to gRPC.

## Test

`nodes_commands_and_the_python_client_find_their_way` gives every lookup 3 s. It fails without the fix, and also with only the Python client left as it was.
`a_name_stays_where_it_was_until_a_lookup_finds_it_elsewhere` and `addresses_that_are_silent_or_refuse_do_not_hide_one_that_accepts` test the dialing itself.

## Cost

A changed name is followed up to 1 s later. After a cut, the Python client may take up to 15 s longer to return to a node that it knows by name.
A command's `--timeout` still covers its lookups, and so must be longer than they are. No format changed.

## Review

A tester ran real name servers, with the first one down. The first reproduction held in 3 runs of 3.

**One twin was missed.** `backup` gave each node 2 s to hear of it, which covered the lookup. Given only an IP address, on four nodes with names, it failed with "no node answered" whatever its `--timeout`.
That limit now begins once the node is connected. `a_backup_that_is_given_an_ip_address_waits_for_the_names_in_the_map` fails without this. Eight other commands worked as they were.

**The fix brought a hang.** The Python client's `close()` never returned in 3 of 8 runs with named nodes. The wait for a lookup used `asyncio.wait_for`, which in Python 3.11 can swallow a cancellation, so a link never ended.
It now uses `asyncio.timeout`, and 10 runs of 10 ended. `a_link_to_a_name_ends_whenever_it_is_closed` fails without this.

A running Python client, with either of gRPC's resolvers, went on through a move of all three of a group's replicas and a restart. It did so too with both name servers down and nodes paused, and after two nodes had swapped addresses. Every counter was right.
A new client's timeout covers its first lookup, as a command's does. With the system's resolver, the usual 5 s was too short.

Another tester tried both mendings on named nodes, with quick lookups. A backup ended within 3 s whichever node was paused.
Python clients were opened and closed 1,064 times, many with calls under way, while nodes were killed and paused. None hung or left a task, and no acknowledged write was missing.
