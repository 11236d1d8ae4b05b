# 653. A healthy second cluster silenced the alerts for an outage

**Status:** fixed. The test is `alerts.test.yml`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

With a staging cluster in the same Prometheus, no group of the live one could serve, and `QuillmarkGroupsUnavailable` did not fire.

## Cause

The rules believe the node with the best news, and took that minimum over every series.

## Fix

Each node exports its cluster's id in `quillmark_cluster_info`. The rules group by that, and by the labels `job`, `namespace` and `cluster`. Grouping by `job` alone was rejected, since service discovery often puts several clusters in one.

## Cost

The three alerts for a whole cluster have more labels.
