"""A debit runs only on a damaged leader. If it is acknowledged, a backup must fail, or hold it.

A second argument, `control`, leaves the damage out.
"""
from damage import *


def run():
    with tempfile.TemporaryDirectory() as location:
        with Cluster(groups=1, flags=FLAGS) as c:
            garble_balance(c, leader(c))
            is_acknowledged = debit(c)[0] == 0
            if c.cli("backup", location, seconds=100)[0] != 0:
                return
        balance = restored_balance(location)
        promised((balance != "100") == is_acknowledged, f"the backup lacks an acknowledged debit: its balance is {balance}")


main(run)
