# 441. Every pod could read every key, and the manual let Prometheus write

**Status:** fixed. The test is `scripts/check-chart`, which needs Helm and is among the long checks. Kubernetes has not run the chart.

**Found by:** a reading of the manual.

## How it showed

The chart mounted the whole Secret in every node's container, with the admin's key. The manual gave Prometheus `client.crt`.

## Cause

All pods of a StatefulSet have the same volumes, and commands were run in a node's pod.

## Fix

The admin's key is only in a pod of its own. A node's container sees only its own files, which a second container copies from those of its zone. Whoever may `exec` in that container can still read those.

A mount of a part of the Secret would need no second container, but it never sees a change, so a revocation would take a rolling restart. A StatefulSet for each node would rename the volumes.

The manual gives Prometheus a read-only certificate. That can still read accounts: a role that sees only metrics would be a feature.

## Cost

One more pod, and one more container in each. Commands move to `deploy/RELEASE-admin`.
