"""Follows the feed at these addresses. Prints when it has begun, and what has ended it."""

import sys

from quillmark import Client, Error

with Client(sys.argv[1:], timeout=30) as client:
    try:
        for count, _ in enumerate(client.follow(0)):
            if count == 0:
                print("following", flush=True)
    except Error as error:
        print(type(error).__name__, flush=True)
