"""Bug 268. A follower is damaged while the third member is away. The group then acknowledges no write."""
from harness import *


def run():
    with Cluster(3, 6, flags=["--allow-fault-injection"]) as c:
        group = c.led_by(1)[0]
        account = c.account_in(group)
        staged(outcome(c.ask(account, put(b"balance", b"100"))) == "done", "no first write")
        time.sleep(1.5)
        c.stop(3)
        time.sleep(2)
        staged(group in c.led_by(1), "the leader moved")
        if "control" not in sys.argv:
            with c.channel(2) as channel:
                inject = channel.unary_unary("/quillmark.v1.Admin/InjectFault", admin.InjectFaultRequest.SerializeToString, admin.InjectFaultReply.FromString)
                inject(admin.InjectFaultRequest(garble_group=group), timeout=10)
        c.ask(account, pb.Op(expect=pb.Expect(key=b"balance", value=b"100")), put(b"checked", b"1"))
        told = collections.Counter()
        for _ in range(20):
            told[outcome(c.ask(account, add(b"other", 1)))] += 1
            time.sleep(0.5)
        say(dict(told), "and a read finds", c.ask(account, get(b"other")).done.results[0].value, ";", c.status())
        promised(told["done"], "a group with a connected majority and a sound leader acknowledges no write")


main(run)
