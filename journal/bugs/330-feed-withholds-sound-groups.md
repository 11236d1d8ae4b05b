# 330. While some groups were down, a consumer that returned got nothing of the others

**Status:** fixed. The test is `a_consumer_that_returns_gets_the_sound_groups_while_others_are_down`.

**Found by:** an independent test of transactions and history.

## How it showed

With two nodes of five dead, a new stream got 0 of 20 debits of the sound groups in 65 s.

## Cause

History was read only up to the stride's goal, which moved only when the watermark reached it.

## Fix

Once the watermark has stood still for 2 s, the next stride begins as soon as the groups that can be read have been.

## Cost

Such a consumer waits 2 to 4 s for the sound groups. Its cursor cannot pass the others, so a reconnection repeats all that came since.
