//! The sizes that `quillmark.proto` allows, and the check that a request keeps to them.

mod compound;
mod money;
mod times;

pub use money::are_balanced;
pub use times::{check_span, check_time};

use crate::{Op, Request, op::Kind};
use prost::Message;

/// The longest account name or key.
pub const NAME_BYTES: usize = 256;
/// The longest value.
pub const VALUE_BYTES: usize = 64 << 10;
/// The most operations in a request.
pub const OPERATIONS: usize = 256;
/// The most accounts in a transaction.
pub const LEGS: usize = 16;
/// The longest memo.
pub const MEMO_BYTES: usize = 1 << 10;
/// The most keys whose values a statement gives.
pub const STATEMENT_KEYS: usize = 8;
/// The longest code of a currency.
pub const CURRENCY_BYTES: usize = 16;
/// The longest id of a hold.
pub const HOLD_ID_BYTES: usize = 128;
/// The longest lifetime of a hold, which is 100 years.
pub const LONGEST_HOLD_NANOS: u64 = 36_525 * 86_400 * 1_000_000_000;
/// The largest request.
pub const REQUEST_BYTES: usize = 256 << 10;
/// The most that the name of its caller adds to a request, beyond that.
pub const CALLER_BYTES: usize = 96;
/// The largest batch, in either direction.
pub const BATCH_BYTES: usize = 1 << 20;
/// The most that the results of a request may take. It leaves room in a batch for their framing.
pub const RESULT_BYTES: usize = BATCH_BYTES - (4 << 10);
/// The most messages or strings in the lists of any other call's request.
pub const LISTED_MESSAGES: usize = 16_384;
/// The most groups that one status describes.
pub const DESCRIBED_GROUPS: usize = 100_000;
/// The length of a request id or a move id.
pub const ID_BYTES: usize = 16;
/// How far ahead a deadline may be.
pub const DEADLINE_AHEAD_MICROS: u64 = 60_000_000;
/// The time allowed to a request that names no deadline.
pub const DEFAULT_DEADLINE_MICROS: u64 = 5_000_000;
/// The account in which a restore records its progress. Only an admin may write to it.
pub const RESTORE_ACCOUNT: &str = "quillmark/unfinished-restore";
/// The key there that names the command which is restoring.
pub const RESTORE_OWNER: &str = "owner";
/// The one that holds the deadline of its writes.
pub const RESTORE_LEASE_END: &str = "writes until";
/// What follows a backup's id in every other key there.
pub const RESTORE_VERSION_MARK: &str = " (by version ";

/// Why a request can never run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Invalid {
    #[error("an account name must be 1 to {NAME_BYTES} bytes")]
    Account,
    #[error("a request must hold 1 to {OPERATIONS} operations")]
    OperationCount,
    #[error("a statement with `of_key` must name exactly one key, which must not be `balance`")]
    OfKey,
    #[error("a request must be at most {REQUEST_BYTES} bytes")]
    TooLarge,
    #[error("a batch must be at most {BATCH_BYTES} bytes")]
    Batch,
    #[error("a message must be at most {BATCH_BYTES} bytes")]
    Message,
    #[error("a message must list at most {LISTED_MESSAGES} others")]
    Messages,
    #[error("operation {0} is of no known kind")]
    UnknownOperation(usize),
    #[error("operation {0}: a key must be 1 to {NAME_BYTES} bytes")]
    Key(usize),
    #[error("operation {0}: a value must be at most {VALUE_BYTES} bytes")]
    Value(usize),
    #[error("a request id must be empty or {ID_BYTES} bytes")]
    RequestId,
    #[error("a request id needs an explicit deadline")]
    IdWithoutDeadline,
    #[error(
        "a write needs a request id, since a proxy could repeat it. Set `request_id` to 16 random \
         bytes, and set `deadline_unix_micros`. If no proxy ends its HTTP/2, the caller may instead \
         mark its connection as direct, as `Refusal.indirect` describes, or the nodes may be started \
         with --allow-writes-without-id"
    )]
    IndirectWithoutId,
    #[error("a deadline must be at most 60 s ahead; if it was, the caller's clock is ahead")]
    DeadlineTooFar,
    #[error(
        "operation {0}: a Transact, a Statement or a GetAccount must be its request's only operation"
    )]
    NotAlone(usize),
    #[error("a Transact must have 1 to {LEGS} legs")]
    LegCount,
    #[error("a request's account must be that of its first leg")]
    FirstLeg,
    #[error("leg {0}: an account name must be 1 to {NAME_BYTES} bytes")]
    LegAccount(usize),
    #[error("leg {0}: an earlier leg has the same account")]
    RepeatedAccount(usize),
    #[error("leg {0} has no operation")]
    EmptyLeg(usize),
    #[error(
        "leg {0}, operation {1}: a leg holds only Get, Put, Delete, Add, Expect, Scan, and the \
         operations of rules and holds"
    )]
    LegOperation(usize, usize),
    #[error("leg {0}, operation {1}: a key must be 1 to {NAME_BYTES} bytes")]
    LegKey(usize, usize),
    #[error("leg {0}, operation {1}: a value must be at most {VALUE_BYTES} bytes")]
    LegValue(usize, usize),
    #[error("a memo must be at most {MEMO_BYTES} bytes")]
    Memo,
    #[error("a Transact that writes must hold no Get or Scan")]
    WriteThatReads,
    #[error("a Transact with no Put, Delete or Add must hold only Gets and Scans, and no memo")]
    NeitherForm,
    #[error("a Transact that writes needs a request id")]
    WriteWithoutId,
    #[error("a Transact that writes must have no restore epoch")]
    RestoreEpoch,
    #[error("a Statement must name at most {STATEMENT_KEYS} keys, all different")]
    StatementKeys,
    #[error("`after` must not exceed `through`")]
    Span,
    #[error("a ledger time is in nanoseconds since 1970, so {0} would be before 1974")]
    TimeUnit(u64),
    #[error(
        "keys that begin with `quillmark/` are reserved: none can be put or added to, and those of \
         rules and holds cannot be deleted, or expected in a transaction"
    )]
    ReservedKey,
    #[error("operation {0}: rules and holds change only in a leg of a Transact")]
    OnlyInLeg(usize),
    #[error("leg {0}: a currency must be 1 to {CURRENCY_BYTES} letters, digits, `.`, `_` or `-`")]
    Currency(usize),
    #[error("leg {0} names a currency, but neither adds to `balance` nor concerns a hold")]
    IdleCurrency(usize),
    #[error("the amounts in the currency of leg {0} do not sum to zero")]
    Unbalanced(usize),
    #[error("leg {0}: a change of rules needs a known state, or else either a floor or no floor")]
    SetRules(usize),
    #[error(
        "leg {0}: a hold needs an id of 1 to {HOLD_ID_BYTES} bytes, a positive amount, a currency, \
         and a positive lifetime of at most 100 years"
    )]
    Hold(usize),
    #[error(
        "leg {0}: a release needs an id of 1 to {HOLD_ID_BYTES} bytes, and a positive amount unless \
         it voids the hold"
    )]
    Release(usize),
}

/// Checks everything that can be checked without the account's data. A step counts as being of no known kind.
pub fn check(request: &Request, now_unix_micros: u64) -> Result<(), Invalid> {
    check_header(request, now_unix_micros)?;
    match &request.ops[..] {
        [Op { kind: Some(Kind::Transact(transact)) }] => {
            compound::check_transact(request, transact)
        }
        [Op { kind: Some(Kind::Statement(statement)) }] => compound::check_statement(statement),
        [Op { kind: Some(Kind::Load(_)) }] if request.restore_epoch != 0 => Ok(()),
        [Op { kind: Some(Kind::GetAccount(asked)) }] => check_time(asked.time),
        // The first format of backups is restored by puts, and may have such keys.
        ops if request.restore_epoch == 0 && ops.iter().any(money::writes_reserved_key) => {
            Err(Invalid::ReservedKey)
        }
        ops => ops.iter().enumerate().try_for_each(|(index, op)| check_operation(index, op)),
    }?;
    require(request.encoded_len() <= REQUEST_BYTES, Invalid::TooLarge)
}

fn require(holds: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn is_name(name: &[u8]) -> bool {
    (1..=NAME_BYTES).contains(&name.len())
}

fn check_header(request: &Request, now_unix_micros: u64) -> Result<(), Invalid> {
    let deadline = request.deadline_unix_micros;

    require(is_name(&request.account), Invalid::Account)?;
    require((1..=OPERATIONS).contains(&request.ops.len()), Invalid::OperationCount)?;
    require(matches!(request.request_id.len(), 0 | ID_BYTES), Invalid::RequestId)?;
    require(request.request_id.is_empty() || deadline != 0, Invalid::IdWithoutDeadline)?;
    require(deadline <= now_unix_micros + DEADLINE_AHEAD_MICROS, Invalid::DeadlineTooFar)?;
    Ok(())
}

#[inline(always)]
fn check_operation(index: usize, op: &Op) -> Result<(), Invalid> {
    let (key, value) = match op.kind.as_ref().ok_or(Invalid::UnknownOperation(index))? {
        Kind::Get(get) => (&get.key, None),
        Kind::Put(put) => (&put.key, Some(&put.value)),
        Kind::Delete(delete) => (&delete.key, None),
        Kind::Add(add) => (&add.key, None),
        Kind::Expect(expect) => (&expect.key, expect.value.as_ref()),
        Kind::Scan(scan) => {
            // One byte more than a key, so that a scan can resume just after the longest key.
            let longest = scan.start.len().max(scan.end.len());
            return require(longest <= NAME_BYTES + 1, Invalid::Key(index));
        }
        Kind::Transact(_) | Kind::Statement(_) | Kind::GetAccount(_) => {
            return Err(Invalid::NotAlone(index));
        }
        Kind::OpenAccount(_) | Kind::SetRules(_) | Kind::Hold(_) | Kind::Release(_) => {
            return Err(Invalid::OnlyInLeg(index));
        }
        Kind::Load(_) | Kind::Step(_) => return Err(Invalid::UnknownOperation(index)),
    };
    require(is_name(key), Invalid::Key(index))?;
    require(value.is_none_or(|value| value.len() <= VALUE_BYTES), Invalid::Value(index))
}
