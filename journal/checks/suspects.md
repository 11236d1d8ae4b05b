# Suspects

The review of commit 7c70588 also named faults that it had only read in the code, or had seen once. Those that proved real are [bugs](../bugs/README.md).
This is what became of each.

| Suspect | Outcome |
|---|---|
