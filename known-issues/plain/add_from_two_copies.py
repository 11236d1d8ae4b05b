"""`cluster add` is given with two copies of the file, before either new node has started. They must get different ids."""
from harness import *


def run():
    with Cluster(groups=6) as c:
        said = []
        for place in 4, 5:
            file = shutil.copy(c.file, c.home / f"copy-{place}.toml")
            line = [BINARY, "cluster", "add", "--no-wait", "--cluster", file, "--client", c.address(place), "--peer", c.address(place + 10)]
            done = subprocess.run(line, capture_output=True, text=True)
            staged(said or not done.returncode, done.stderr)
            said.append(done.stdout.split(" is listed")[0])
        promised(said[0] != said[1], f"both commands listed {said[0]}")


main(run)
