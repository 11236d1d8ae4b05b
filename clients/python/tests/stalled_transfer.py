"""Runs the transfer example, which stalls just before it marks the payee.

Meanwhile a second run makes the same transfer, and the payee's entry is deleted.
"""

import runpy
import subprocess
import sys
from pathlib import Path

from quillmark import Client, ops

EXAMPLE = Path(__file__).parents[1] / "examples" / "transfer.py"
_, _, _, transfer, payer, payee, _ = sys.argv
execute = Client.execute


def stall_once(client, account, operations):
    if account == payee:
        Client.execute = execute
        subprocess.run([sys.executable, EXAMPLE, *sys.argv[1:]], check=True)
        client.execute(payee, [ops.delete(f"transfer/{payer}/{transfer}")])
    return execute(client, account, operations)


Client.execute = stall_once
runpy.run_path(str(EXAMPLE), run_name="__main__")
