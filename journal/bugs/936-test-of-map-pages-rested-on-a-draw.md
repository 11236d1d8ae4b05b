# 936. The test of the Python client's map pages failed for one random draw in seven

**Status:** fixed. The fault was the test's.

**Found by:** a run of the whole suite, in which `the_python_client_fetches_only_the_pages_of_the_map_that_it_uses` saw two of the three pages fetched.

## Cause

Without a group's page, the client asks one of the map's sets of nodes, drawn at random. The test waited until the client named the right nodes, and then demanded that it had fetched the page.
One of the seven sets is right by luck. With the draw forced to each set in turn, that one failed and the other six passed.

## Fix

The test waits until the client has the page and names the right nodes. It passes for all seven draws.
