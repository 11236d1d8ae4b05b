# 304. `changes --cursor-file` lost changes into a socket, or a pipe whose reader died

**Status:** fixed. The test is `no_cursor_passes_lines_that_the_reader_of_a_pipe_or_a_socket_could_lose`.

**Found by:** an independent test of the libraries, on b7620627.

## How it showed

Node.js gives a child a socket pair for a pipe. A consumer died without reading, and after its restart got 0 of 200 changes. With a real pipe, the lines that a reader had taken and not yet dealt with were lost too.

## Cause

The command waited only for files and pipes. And that a line was read does not say that it was dealt with.

## Fix

The command refuses a cursor file with a pipe or a socket, and names the safe ways. Three ways to keep pipes were thought through, and none closes the gap:

- Waiting for a socket to drain, as for a pipe, leaves the lines in the reader's memory.
- Letting the cursor lag until the reader comes back for more is right only for a reader without a buffer or a later stage. `| jq | psql` has both.
- Saving the cursor only at the end of a run with `--through` loses the last lines, since the command ends before its reader does.

## Cost

Programs that pipe `changes --cursor-file` must write to a file instead. The changelog has the step.
