// Posts an entry to an account's ledger: exactly once, and never overdrawing it.
//
// It needs grpc-java (grpc-netty, grpc-protobuf and grpc-stub), and the classes that protoc makes of
// crates/api/proto/proto/quillmark.proto. scripts/setup-clients builds it with Debian's packages:
//
//     quillmark up --data /tmp/quillmark &
//     java @clients/.build/java/arguments PostEntry 127.0.0.1:7101 alice salary-1 2500
//
// It exits 0 only if the entry, with this amount, is in the ledger.

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import quillmark.v1.Add;
import quillmark.v1.Expect;
import quillmark.v1.LedgerGrpc;
import quillmark.v1.LedgerGrpc.LedgerBlockingStub;
import quillmark.v1.Op;
import quillmark.v1.Put;
import quillmark.v1.Reply;
import quillmark.v1.Request;

public final class PostEntry {
  private static final long PATIENCE_MILLIS = 20_000;
  private static final long ATTEMPT_MILLIS = 2_000;
  private static final Metadata.Key<String> REFUSAL =
      Metadata.Key.of("quillmark-refusal", Metadata.ASCII_STRING_MARSHALLER);
  private static final Set<String> WORTH_RESENDING = Set.of("BUSY", "NOT_LEADER", "OUTCOME_UNKNOWN");

  private static final class Failure extends Exception {
    private static final long serialVersionUID = 1;

    Failure(String message) {
      super(message);
    }
  }

  public static void main(String[] words) throws InterruptedException {
    if (words.length != 4) {
      System.err.println("usage: PostEntry HOST:PORT ACCOUNT ENTRY AMOUNT");
      System.exit(1);
    }
    // The refusal of a copy that gRPC resends unseen would pass for that of the first.
    var channel = ManagedChannelBuilder.forTarget(words[0]).usePlaintext().disableRetry().build();
    try {
      var ledger = LedgerGrpc.newBlockingStub(channel);
      System.out.println(post(ledger, words[1], words[2], Long.parseLong(words[3])));
    } catch (Failure failure) {
      System.err.println(failure.getMessage());
      System.exit(1);
    } finally {
      channel.shutdownNow();
    }
  }

  private static String post(LedgerBlockingStub ledger, String account, String entry, long amount)
      throws Failure, InterruptedException {
    // The entry's own key guards against duplicates for ever, even across a crash of this program.
    var key = copyFromUtf8("entry/" + entry);
    var value = copyFromUtf8(Long.toString(amount));
    var add = Add.newBuilder().setKey(copyFromUtf8("balance")).setDelta(amount);
    // Only a withdrawal has a floor: a deposit is welcome even if it leaves the account overdrawn.
    if (amount < 0) {
      add.setFloor(0);
    }
    var request =
        Request.newBuilder()
            .setAccount(copyFromUtf8(account))
            .addOps(Op.newBuilder().setExpect(Expect.newBuilder().setKey(key)))
            .addOps(Op.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(value)))
            .addOps(Op.newBuilder().setAdd(add));

    var reply = execute(ledger, request);
    if (reply.hasDone()) {
      return "posted; the balance is " + reply.getDone().getResults(2).getValue().toStringUtf8();
    }
    var found = reply.getAborted().getCurrent();
    switch (reply.getAborted().getReason()) {
      case MISMATCH -> {
        if (found.equals(value)) {
          return "already posted";
        }
        throw new Failure(
            "not posted: the entry exists with a different amount, " + found.toStringUtf8());
      }
      case BELOW_FLOOR -> throw new Failure("not posted: insufficient funds");
      default -> throw new Failure("not posted: " + reply.getAborted().getReason());
    }
  }

  /** Sends the same request until it is answered, or can no longer be. */
  private static Reply execute(LedgerBlockingStub ledger, Request.Builder write)
      throws Failure, InterruptedException {
    // Copies with the same id and deadline run at most once, and all get the same answer.
    var id = new byte[16];
    new SecureRandom().nextBytes(id);
    long deadline = System.currentTimeMillis() + PATIENCE_MILLIS;
    var request =
        write.setRequestId(ByteString.copyFrom(id)).setDeadlineUnixMicros(deadline * 1000).build();

    var isInDoubt = false;
    var refusal = "EXPIRED";
    long patience = ATTEMPT_MILLIS;
    for (long pause = 10; System.currentTimeMillis() < deadline; pause = Math.min(2 * pause, 500)) {
      try {
        return ledger.withDeadlineAfter(patience, TimeUnit.MILLISECONDS).execute(request);
      } catch (StatusRuntimeException error) {
        if (error.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
          patience *= 2; // The node may only be slow.
        }
        // Only this trailer says that a copy had no effect. Any other error leaves that open.
        var trailers = Optional.ofNullable(error.getTrailers());
        refusal = trailers.map(it -> it.get(REFUSAL)).orElse("OUTCOME_UNKNOWN");
      }
      isInDoubt |= refusal.equals("OUTCOME_UNKNOWN");
      if (!WORTH_RESENDING.contains(refusal)) {
        break;
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(pause, 2 * pause));
    }
    if (isInDoubt) {
      throw new Failure("outcome unknown: post the same entry again to find out");
    }
    // Its guard was never read, so this says nothing of the ledger.
    throw new Failure(
        refusal + ": this run had no effect, but an earlier one may have posted the entry");
  }
}
