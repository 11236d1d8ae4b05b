"""Bug 277. The sound followers are condemned, and the move removes the kept copy before the damaged leader's verdict comes."""
from kept_leaver import *


def shows(race, delay, read):
    damage = admin.InjectFaultRequest(sync_delay_micros=SYNC_MILLIS * 1000, garble_group=race.group)
    race.call(race.leader, "InjectFault", damage, admin.InjectFaultReply)
    time.sleep(delay)
    if not (race.order("DOUBT", [race.leader, *race.followers]) and race.order("CONDEMN", race.followers)):
        return race.await_move(50)
    race.await_move(50)
    race.order("CONDEMN", [race.leader])
    end = time.time() + 40
    while time.time() < end and any(race.copy_on(node).is_condemned for node in race.followers):
        time.sleep(0.5)
    exports = [race.c.cli("export", "--group", race.group, "--node", node) for node in race.c.ids]
    copies = [text for code, text in exports if code == 0]
    return len(copies) == 3 and read()[0] == 0 and not any("sound4" in text for text in copies)


main(lambda: race_every_group(shows, "have no sound copy left, though only one was damaged"))
