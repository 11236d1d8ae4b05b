"""keep-copy --reinstate on the condemned copy that lags exits 0, and the group stays stopped.
With `control` after the program's path, it reinstates the copy that is further."""
import sys, re
from harness import *
def run():
    served = 0
    for attempt in range(6):
        with Cluster(3, 2) as c:
            a = c.account_in(0)
            c.send([request(a, [put(b"%d" % n, random.randbytes(60000))]) for n in range(500)], window=8); c.wait()
            leader = next(i for i in c.ids if 0 in c.led_by(i)); keeper, other = [i for i in c.ids if i != leader]
            def write():
                with contextlib.suppress(grpc.RpcError): call(request(a, [add(b"n", 1)]), timeout=.3)
            call = c.channel(leader).unary_unary("/quillmark.v1.Ledger/Execute", pb.Request.SerializeToString, pb.Reply.FromString)
            loads = [c.every(.002, write) for _ in range(6)]
            p = subprocess.Popen([BINARY, "cluster", "keep-copy", "0", "--node", str(keeper), "--yes", "--cluster", c.file], stderr=subprocess.DEVNULL)
            while p.poll() is None and not all("is being replaced" in c.log(i) for i in (leader, other)): time.sleep(.002)
            time.sleep(.2); c.stop(keeper); p.kill(); [it.set() for it in loads]
            shutil.rmtree(c.data(keeper)); time.sleep(3); say(c.cli("cluster", "destroyed", keeper, "--yes")[0]); c.start(keeper); time.sleep(2)
            for i in (leader, other): c.stop(i, signal.SIGTERM); c.start(i); time.sleep(3)
            t = c.cli("status", "--group", 0)[1]; say(t)
            at = {int(i): int(n) for i, n in re.findall(r"^(\d) +\w+ +\d+ +(\d+)", t, re.M) if int(i) != keeper}
            if len(set(at.values())) < 2 or c.cli("get", a.decode(), "n")[0] == 0: say("not staged"); continue
            order = sorted(at, key=at.get, reverse="control" in sys.argv)
            def reinstate(i):
                code, t = c.cli("cluster", "keep-copy", 0, "--node", i, "--reinstate", "--yes"); say("reinstate", i, code, t); staged(code == 0, t)
                c.stop(i, signal.SIGTERM); c.start(i); return c.cli("cluster", "wait", seconds=45)[0] == 0
            if reinstate(order[0]): served += 1; continue  # A copy that lags does not always stay stopped.
            say(c.cli("status", "--group", 0)[1]); say("with the other reinstated too it serves:", reinstate(order[1]))
            raise Broken("the reinstated copy did not serve within 45 s")
    staged(served, "no attempt left two condemned copies at different indexes")
main(run)
