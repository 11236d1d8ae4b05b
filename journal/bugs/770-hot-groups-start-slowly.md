# 770. Hot groups started slowly for half a minute after a bulk load

**Status:** fixed.

**Found by:** tracing the governor in the storm.

## How it showed

In most storms the hot groups got 8,000 to 15,000 writes a second each in their first five seconds, though quiet requests were fast.

## Cause

The governor had measured a slow calm during the preload. For as long as it kept that, it started every hot spot at 42% of a whole share.

## Fix

[The start follows the last three seconds' p99](../267-governor-starts-by-slack.md).

## Test

`a_hot_spot_starts_as_high_as_the_slack_allows_whatever_an_earlier_spell_was_like` and `the_usual_p99_forgets_a_bulk_load_within_seconds_and_ignores_a_stall`.
