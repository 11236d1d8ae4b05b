"""A node that is unwilling to lead is tried last, unless it has just been named as a leader."""

from types import SimpleNamespace

from quillmark import quillmark_pb2 as wire
from quillmark import routing

now = 0.0
routing.time = SimpleNamespace(monotonic=lambda: now)


def new_map(unwilling=()):
    nodes = [wire.Node(id=it, client_address=f"node{it}:1") for it in (1, 2, 3)]
    spans = [wire.Span(start=0, end=9, nodes=[1, 2, 3])]
    return routing.Map([wire.ClusterMap(groups=9, nodes=nodes, spans=spans, unwilling=unwilling)])


def refuse(group, node, **refusal):
    routes.note_willingness(node, wire.Refusal(**refusal))
    routes.redirect(group, node, node, refusal["leader"])


def firsts():
    return [routes.candidates(group)[0] for group in range(3)]


assert new_map(unwilling=[1]).candidates(0) == (2, 3, 1)

routes = new_map()
refuse(0, 2, leader=1)
refuse(1, 1, leader=2, unwilling=True)
now += routing.SOON_SECONDS
assert firsts() == [2, 2, 2]

refuse(2, 2, leader=1, leader_unwilling=True)
older, routes = routes, new_map()
routes.keep_hints(older)
assert firsts() == [2, 2, 1]
now += routing.FLEETING_SECONDS
assert firsts() == [2, 2, 2]

refuse(1, 2, leader=1)
assert firsts() == [1, 1, 1]
