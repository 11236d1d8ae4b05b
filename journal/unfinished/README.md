# Unfinished work

Each patch is a series of commits on 532e7918, for `zcat FILE | git am -3`. They are compressed since they link to pages that only they add. None has passed `.ci/run`, and none is part of the product. Delete each once it is applied.

| Patch | What it holds | What it still needs |
|---|---|---|
| [profile-guided-optimisation](profile-guided-optimisation.patch.gz) | A wrapper for rustc, a training scenario, and a script that renews the profile. | A profile, a timing, and a line in the Containerfile. Both of the wrapper's calls need `-C llvm-args=-disable-vp`, without which a killed node's counters cannot be read. On the core alone, a profile cut a write from 82,800 instructions to 69,900. |
