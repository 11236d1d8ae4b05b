"""Drives a four-node cluster with nothing but grpcio and quillmark.proto.

Arguments: any node's address, an account, and that account's group.
"""

import queue
import sys
import time
import unittest
import uuid
from pathlib import Path

import grpc
from grpc_health.v1 import health_pb2, health_pb2_grpc
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)

sys.path.append(str(Path(__file__).resolve().parents[3] / "api/proto/proto"))
api, services = grpc.protos_and_services("quillmark.proto")

SEED, ACCOUNT, GROUP = sys.argv[1], sys.argv[2].encode(), int(sys.argv[3])
TIMEOUT = 30
# Marks a connection as direct, so that its writes need no ids.
DIRECT = [("grpc.absolute_max_metadata_size", 71_011)]


def request(*ops, **fields):
    return api.Request(account=ACCOUNT, ops=ops, **fields)


def get(key):
    return api.Op(get=api.Get(key=key))


def put(key, value):
    return api.Op(put=api.Put(key=key, value=value))


def add(key, delta, **floor):
    return api.Op(add=api.Add(key=key, delta=delta, **floor))


def micros_from_now(seconds):
    return int((time.time() + seconds) * 1e6)


class OutsideClient(unittest.TestCase):
    def setUp(self):
        self.seed = self.closing(grpc.insecure_channel(SEED))
        self.map = services.ClusterStub(self.seed).GetMap(api.GetMapRequest(), timeout=TIMEOUT)
        self.members = next(s.nodes for s in self.map.spans if s.start <= GROUP < s.end)
        self.channels = {
            node.id: self.closing(grpc.insecure_channel(node.client_address, DIRECT))
            for node in self.map.nodes
        }

    def closing(self, channel):
        self.addCleanup(channel.close)
        return channel

    def execute(self, message, node=None):
        ledger = services.LedgerStub(self.channels[node or self.members[0]])
        return ledger.Execute(message, timeout=TIMEOUT)

    def test_the_map_covers_every_group(self):
        spans = self.map.spans
        self.assertEqual([0] + [s.end for s in spans], [s.start for s in spans] + [self.map.groups])
        self.assertTrue(all(len(set(span.nodes)) == 3 for span in spans))

    def test_every_operation(self):
        reply = self.execute(
            request(
                api.Op(expect=api.Expect(key=b"op/a")),
                put(b"op/a", b"\x00\xff"),
                put(b"op/b", b"gone"),
                api.Op(expect=api.Expect(key=b"op/a", value=b"\x00\xff")),
                add(b"op/c", -4, floor=-4),
                api.Op(delete=api.Delete(key=b"op/b")),
                get(b"op/a"),
                get(b"op/b"),
                api.Op(scan=api.Scan(start=b"op/", end=b"op0")),
                tag=77,
            )
        )
        results = reply.done.results
        self.assertEqual((reply.tag, results[4].value, results[6].value), (77, b"-4", b"\x00\xff"))
        self.assertFalse(results[7].HasField("value"))
        self.assertEqual([entry.key for entry in results[8].entries], [b"op/a", b"op/c"])

        aborted = self.execute(request(add(b"op/c", -1, floor=-4)))
        self.assertEqual(aborted.aborted, api.Aborted(reason="BELOW_FLOOR", current=b"-4"))
        self.assertEqual(aborted.version, reply.version)

    def test_any_node_forwards_and_a_copy_runs_once(self):
        for count, node in enumerate(self.channels, start=1):
            reply = self.execute(request(add(b"forwarded", 1)), node)
            self.assertEqual(reply.done.results[0].value, b"%d" % count)
        once = request(
            add(b"once", 1),
            request_id=uuid.uuid4().bytes,
            deadline_unix_micros=micros_from_now(TIMEOUT),
        )
        replies = [self.execute(once, node) for node in self.channels]
        self.assertEqual(replies, [replies[0]] * 4)
        self.assertEqual(self.execute(request(get(b"once"))).done.results[0].value, b"1")

    def test_a_refusal_is_a_status_with_a_trailer(self):
        late = request(put(b"late", b""), deadline_unix_micros=micros_from_now(-1))
        cases = [
            (request(), grpc.StatusCode.INVALID_ARGUMENT, "INVALID"),
            (late, grpc.StatusCode.DEADLINE_EXCEEDED, "EXPIRED"),
        ]
        for node in self.channels:
            for message, code, reason in cases:
                with self.assertRaises(grpc.RpcError) as caught:
                    self.execute(message, node)
                trailers = dict(caught.exception.trailing_metadata())
                self.assertEqual(caught.exception.code(), code)
                self.assertEqual(trailers["quillmark-refusal"], reason)

    def test_a_write_needs_an_id_unless_its_connection_is_marked(self):
        unmarked, write = services.LedgerStub(self.seed), request(add(b"unmarked", 1))
        with self.assertRaises(grpc.RpcError) as caught:
            unmarked.Execute(write, timeout=TIMEOUT)
        self.assertEqual(caught.exception.code(), grpc.StatusCode.INVALID_ARGUMENT)
        self.assertIn("--allow-writes-without-id", caught.exception.details())
        write.request_id, write.deadline_unix_micros = uuid.uuid4().bytes, micros_from_now(TIMEOUT)
        self.assertEqual(unmarked.Execute(write, timeout=TIMEOUT).done.results[0].value, b"1")

    def test_malformed_bytes_get_an_error(self):
        execute = self.seed.unary_unary("/quillmark.v1.Ledger/Execute")
        self.assertRaises(grpc.RpcError, execute, b"\xff" * 100, timeout=TIMEOUT)
        self.execute(request(get(b"still serving")))

    def pipeline(self, node, *batches):
        """Sends each batch once the one before is answered, and returns the replies by tag."""
        outbox, replies = queue.Queue(), {}
        stream = services.LedgerStub(self.channels[node]).Pipeline(
            iter(outbox.get, None), timeout=TIMEOUT
        )
        for batch in batches:
            outbox.put(api.RequestBatch(requests=batch))
            while any(sent.tag not in replies for sent in batch):
                replies.update((reply.tag, reply) for reply in next(stream).replies)
        outbox.put(None)
        self.assertEqual(list(stream), [])
        return replies

    def test_a_pipeline_matches_by_tag_and_outlives_a_refusal(self):
        adds = [request(add(b"piped", 1), tag=tag) for tag in range(1, 101)]
        replies = self.pipeline(self.members[0], [request(tag=0)], adds[:50], adds[50:])
        self.assertEqual(replies.pop(0).refusal.reason, api.Refusal.INVALID)
        sums = sorted(int(reply.done.results[0].value) for reply in replies.values())
        self.assertEqual(sums, list(range(1, 101)))

    def test_a_pipeline_answers_after_its_sender_has_finished(self):
        batch = api.RequestBatch(requests=[request(add(b"half-closed", 1), tag=5)])
        ledger = services.LedgerStub(self.channels[self.members[0]])
        [replies] = ledger.Pipeline(iter([batch]), timeout=TIMEOUT)
        self.assertEqual(replies.replies[0].done.results[0].value, b"1")

    def test_a_pipeline_redirects_and_never_forwards(self):
        self.execute(request(put(b"wake", b"")))
        for node in set(self.channels) - {self.members[0]}:
            refusal = self.pipeline(node, [request(put(b"stray", b""), tag=1)])[1].refusal
            self.assertEqual(refusal.reason, api.Refusal.NOT_LEADER)
            self.assertEqual(refusal.leader, self.members[0])
        self.assertFalse(self.execute(request(get(b"stray"))).done.results[0].HasField("value"))

    def test_health(self):
        check = health_pb2_grpc.HealthStub(self.seed).Check
        for service in ("", "quillmark.v1.Ledger"):
            reply = check(health_pb2.HealthCheckRequest(service=service), timeout=TIMEOUT)
            self.assertEqual(reply.status, health_pb2.HealthCheckResponse.SERVING)

    def test_reflection(self):
        database = ProtoReflectionDescriptorDatabase(self.seed)
        names = {"quillmark.v1.Ledger", "quillmark.v1.Cluster"}
        self.assertLessEqual(names, set(database.get_services()))
        file = database.FindFileContainingSymbol("quillmark.v1.Ledger")
        self.assertEqual(file.name, "quillmark.proto")


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
