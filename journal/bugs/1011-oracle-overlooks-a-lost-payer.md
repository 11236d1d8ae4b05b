# 1011. The simulator overlooked a payment that was lost with its payer's last disk

**Status:** fixed, in the simulator. The product did what [the guarantees](../../docs/guarantees.md#after-a-forced-recovery) say.

**Found by:** seed 9403007299 at 98425559, which failed with "request 829 got a wrong answer". A balance was 8 lower than the oracle's replay.

## Cause

A disaster destroyed all three disks of a payer's group. A payment there had been acknowledged, and its credit of 8 had not been deposited, so it was lost whole once the operator had declared those disks destroyed.
The oracle stops replaying answers after such a loss. It looked for the loss in the payee's statement, but that was not final, since an older intent there waited for the same lost group. It took no statement to mean no loss.

## Fix

When the statement is not final, the oracle looks for the credit among the deposits in the payee's log. [The change to the test](../checks/changed-tests.md#a-lost-payer-behind-a-waiting-intent) is recorded.
