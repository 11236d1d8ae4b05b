# Probes, the chart, and the whole cluster on one page

**Status:** in use. The image and the chart have [never met a container engine](../docs/operating/kubernetes.md).

## Probes without a certificate

| Option | Verdict |
|---|---|
| Make the client's certificate optional on the client port | Not built. Every route would then have to check for one, and Kubernetes' gRPC probe speaks no TLS. |
| Tell plain HTTP from TLS by the first byte | Not built. Strangers would reach the parsers on the port that applications need, and share its limits. |
| **A port of its own, off by default** | Built. It has 32 connections and 2 MiB, and its answers have no body. |

## The chart

Readiness could be `/readyz`, so that a rolling update waits for each node to catch up. But that fails on every pod at once, each probe is a survey of the cluster, and a StatefulSet that starts its pods in parallel may delete one whatever the state of the others.
So readiness is the node's own, and updates are `OnDelete`. Each zone is a StatefulSet, since one cannot place its pods by ordinal. `init` is no hook, since some tools run hooks at every sync, and it must not follow a failed mount.

## The status page

The cluster's figures could have gone with the census. But every scrape of every node fetches the survey's result, which would then grow with the nodes. `Inspect` already lists every node, so asking all for that is quadratic too.
So `GetFigures` is a small call of its own, made of 32 nodes at a time, at most every 2 s, and only while a page is open. It reads no disk. Of the locks of a write it takes admission's, for one pass over the table of heat, as `/status.json` does.

The last backup could be an edit of the map, which would change the map's format and need the metadata group. Instead the command tells up to 16 nodes, and each stores it.
The largest accounts are those that placement already finds from the list of files. Counting each account's bytes would cost every write.
