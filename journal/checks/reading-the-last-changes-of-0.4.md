# Reading the last changes of 0.4

This reading is model-made, by a model that had written none of the code. It covers the changes to code after 99744f9a, up to 98425559.
It looked for losses and wrong answers, stored data that no longer opens, hangs, unbounded memory, and tests that were weakened or could fail by chance. Unless a row names a test, its verdict rests on the code alone.

It found [bug 1000](../bugs/1000-a-bad-bit-widens-an-idle-span.md), and four [changes to tests that had no entry](changed-tests.md#changes-that-had-no-entry).

| Suspicion | Outcome |
|---|---|
| An [idle span](../400-idle-spans.md) hides a payment whose entry is dated out of order, or is behind an intent. | No. A step's time is at least its entry's and its group's, and a head with unfinalized changes gives an empty span. `no_span_covers_the_time_of_an_earlier_or_a_later_payment` now tries all 50,625 histories of four entries, with five contents and three dates. |
| A follower, a disk that was rolled back or a truncated log gives a false span. | No. A span comes only from stored drafts, and so describes committed entries. A snapshot or a removal clears it, and a quarantined copy gives none. |
| Bad memory gives a false span. | **Yes,** which is bug 1000. |
| The quicker encoders of a payment's steps change stored bytes, or the decoder of legs differs from prost. | No. Postcard writes a slice the same either way. The decoder leaves all other fields and orders to prost, and two property tests compare them. |
| `audit --repair` trusts history that 0.3.1 restored, or that an unfinished restore has loaded, since neither has a recorded end. | No. It leaves all changes from before 0.4 alone, and reads nothing during a restore. |
| A power cut loses incarnations while the table of an earlier release is divided into pages. | No. Each start stores all pages in one write, and later writes replace whole pages. |
| Another stored value is taken for such a page. | Not today. But any key that began with `boots` would have been, such as `bootstrap`. The match is now exact. |
| The placement driver answers a node before it has stored that node's incarnation. | No. A request notes the table's version after its sender's table has been read, and waits for that version. |
| A statement that no longer waits for its own entry misses a payment. | No. The group holds it until its time is final. If the prepares have just ended and that entry is refused, it waits for another entry or for its deadline. |
| A surge's payments, the backlog of control messages or moves that wait for a reader starve, or grow without bound. | No. The first are refused after 400 ms, the second has two bounds and is served at each tick, and the third go on after 3 s. |
| A checkpoint that is made just before a flush is torn by it, and a power cut then loses part of the log. | No. A flush takes exactly the writes before one moment. The checkpoint's position is written last, and the log is cut only after that is flushed. |
| Hashing a reply that is dropped for its size makes sound replicas disagree. | No. Its bytes are those that the state hash covers whenever a reply fits, and entries of released formats keep their hashes. |

The four new tests with real processes each passed five times in a row, at a load average of over 100. No power cut and no search of seeds was part of this reading.
