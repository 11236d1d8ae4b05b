# Unfinished work

Each patch is a series of commits on 532e7918, for `zcat FILE | git am -3`. They are compressed since they link to pages that only they add. None has passed `.ci/run`, and none is part of the product. Delete each once it is applied.

| Patch | What it holds | What it still needs |
|---|---|---|
