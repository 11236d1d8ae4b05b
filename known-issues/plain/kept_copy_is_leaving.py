"""Bug 275. All three copies that stay are condemned for the sake of one that has just lost its vote."""
from kept_leaver import *


def shows(race, delay, read):
    time.sleep(delay)
    staying = [race.leader, *race.followers]
    if race.order("DOUBT", staying):
        race.order("CONDEMN", staying)
    # Doubts and suspensions have lapsed by then.
    race.await_move(50)
    return read()[0] != 0 and all(race.copy_on(node).is_condemned for node in staying)


main(lambda: race_every_group(shows, "serve nothing, with every node up and no copy damaged"))
