# 529. A scrape could show the counts of the scrape before

**Status:** fixed. The test is `a_scrape_that_cannot_wait_for_a_survey_gets_no_old_counts_and_the_next_gets_new_ones`.

**Found by:** reading, in an independent test of the operator's tools.

## How it showed

While surveys took over 2 s, as when a node hangs, the cluster-wide metrics were as old as the time between scrapes, and not 10 s.

## Cause

A scrape waits 2 s for a survey, and the gauges kept their values however old.

## Fix

A survey that begins over 5 s after the last one ended first removes those gauges. Alone, that would silence the alerts for as long as surveys are slow.
So after a scrape has given up, surveys go on unasked for 150 s. Waiting longer was rejected, since a scrape that times out loses all metrics.

## Cost

The first such scrape lacks five gauges. If a survey itself takes over 5 s, the counts can still be older than 10 s, by the excess.
