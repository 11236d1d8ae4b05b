//! The transaction RPCs, called steps: what nodes ask of a group for a transaction, and what it
//! answers.

use super::{
    Commit, Demand, Deposit, Encoded, Mark, OwedLeg, Payment, PrepareId, Reconcile,
    StandingPrepare, Survey, Terms, encoded, records::encode,
};
use crate::{Collection, HistoryRpc, LookupResult, OutcomeLookup};
use bytes::Bytes;
use prost::Message;
use quillmark_model::{GroupId, IncarnationId, NodeId};
use quillmark_proto::{Leg, Op, Reply, Request, Transact, limits::ID_BYTES, op::Kind, step_class};
use serde::{Deserialize, Serialize};

/// What a lock, or the framing of a stored key, takes at most beside the names in it.
const OVERHEAD_BYTES: usize = 64;

/// Names one try at a transaction. A request that is sent again is another.
#[derive(
    Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Attempt {
    /// The ledger time at which it was begun.
    pub born: u64,
    /// The request's.
    pub id: [u8; ID_BYTES],
    /// Stands for the process that began it, since two can take the same time.
    pub coordinator: u64,
}

/// Legs for one group to run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Work {
    /// What they are part of.
    pub attempt: Attempt,
    /// The request's. The earliest goes first.
    pub deadline: u64,
    /// The memo and the group's legs. At home it has all the others too. Elsewhere it may have
    /// [lookup accounts](Work::lookup_accounts), as legs without operations.
    pub transact: Encoded<Transact>,
    /// A bit for each of those legs that is this group's.
    pub own: u16,
    /// How many accounts the whole transaction changes.
    pub accounts: u32,
}

/// What a group is to a transaction.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Role {
    /// It has the first leg. Each of the other groups is named by an account.
    Home { others: Vec<Bytes> },
    /// Its vote has this `place` among all, of which that of the account `home` is first.
    Away { home: Bytes, place: u8 },
}

/// Asks a group for its vote.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Prepare {
    pub work: Work,
    pub role: Role,
}

/// How an attempt is to end.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// At the greatest of these votes.
    Commit(Vec<u64>),
    /// A condition has failed, and every copy of the request gets this reply.
    Fail(#[serde(with = "encoded")] Reply),
    /// The request may be tried again.
    GiveUp,
}

/// Tells a group that a transaction has committed at `time`, and which `vote` was taken for its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Counted {
    pub time: u64,
    pub vote: u64,
}

/// A request that only nodes send. All but `Run`, `Pay`, `Conclude` and a home's `Prepare` may arrive late, or many times.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Step {
    /// A whole transaction, whose legs are all in this group.
    Run(Work),
    /// It also brings decisions to forget.
    Prepare(Prepare, Vec<Attempt>),
    /// Asks what the group knows of an attempt, and bars it from being prepared afterwards.
    QueryStatus(Attempt),
    /// Ends the home's intent.
    Decide(Attempt, Verdict),
    /// Ends another group's, once the home has decided.
    Resolve(Attempt, Option<Counted>),
    /// Drops decisions that every group has followed. With none, it only raises the group's time.
    Forget(Vec<Attempt>),
    /// Reads some legs. With a `reader`, the leader holds writes back for it.
    Read {
        #[serde(with = "encoded")]
        legs: Transact,
        reader: Option<Attempt>,
    },
    /// That reader is done. This never reaches the ledger.
    Release(Attempt),
    /// Lists what is unfinished though it was voted on by `through`, beginning at an attempt.
    ScanOrphans { through: u64, from: Attempt },
    /// No part of a transaction.
    HistoryRpc(HistoryRpc),
    /// A home's `Prepare`, given the other groups' votes. If it passes, it is decided at once.
    Conclude(Prepare, Vec<Attempt>, Vec<u64>),
    /// Looks for a commit in history. Only [`Answer::Inherited`] leads to it.
    OutcomeLookup(OutcomeLookup),
    /// A `Read` that answers with the version that was `seen`, if its accounts have not changed
    /// since.
    ReadAgain {
        #[serde(with = "encoded")]
        legs: Transact,
        reader: Option<Attempt>,
        seen: Seen,
    },
    /// Takes back a home's vote, so that no commit is decided any more. The intent stays until an abort is.
    WithdrawVote(Attempt),
    /// Asks for a standing prepare, at this ledger time.
    Open(Box<StandingPrepare>, u64),
    /// A whole payment, whose other legs are credits under standing prepares, or have been voted for.
    Pay(Payment),
    /// Brings such credits to their account.
    Deposit(Deposit),
    /// Stops the renewals of a standing prepare.
    Seal(PrepareId),
    /// Finds its credits in a payer's group.
    Collect(Collection),
    /// Reads the terms of all standing prepares.
    ListStanding,
    /// Asks the `neighbour` of a sealed prepare in which groups its `holder` may have paid. This never reaches the ledger.
    ListPayers { holder: (NodeId, IncarnationId), neighbour: IncarnationId, terms: Terms },
    /// Asks a node whether its replica of this group has no copy. If so, it answers [`Answer::Ended`]. This never reaches the ledger either.
    CheckVacancy(GroupId),
    /// Reads which standing prepares an account has.
    Survey(Bytes),
    /// Asks the `holder` of one for its ledger time. With a `pause`, it first stops its payments under that prepare,
    /// and waits for those that are under way. This never reaches the ledger.
    AskHolder { holder: IncarnationId, id: PrepareId, pause: Option<u64> },
    /// Lets it go on. If it has been paused ever since it answered with that time, it deposits the mark. Nor does this.
    Resume { id: PrepareId, pause: u64, mark: Option<(u64, Mark)> },
    /// A client's plain read, as of a mark.
    ReadAtMark {
        #[serde(with = "encoded")]
        request: Request,
        mark: Mark,
        stamp: u64,
    },
    /// Asks a node which of these groups may have credits of a sealed prepare, as far as its stored copies show. Nor does this.
    FilterGroups(Terms, Vec<GroupId>),
    /// Sees to the legs of the transactions that a forced recovery has committed.
    Reconcile(Reconcile),
}

/// A group's version and time, as a read has found them.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Seen {
    pub version: u64,
    pub time: u64,
}

/// What a step finds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The group holds the intent.
    Vote(u64),
    /// It holds nothing of the attempt, and never will.
    Absent,
    /// The home has committed it, with these votes.
    Committed(Vec<u64>),
    /// It has done as it was told.
    Ended,
    /// A page of an orphan scan, and where the next begins.
    Orphans(Vec<Orphan>, Option<Attempt>),
    /// The same from a group that was revived under the second cluster version. Each intent that it held
    /// then comes with the outcome lookups that may tell how it ended.
    Inherited(Vec<(Orphan, Option<Vec<OutcomeLookup>>)>, Option<Attempt>),
    /// What an outcome lookup has found. If that is nothing, a group that holds the intent gives
    /// its vote instead.
    LookupResult(LookupResult),
    /// The group holds this standing prepare.
    Standing(Terms, Demand),
    /// The same, and it is sealed.
    Sealed(Terms, Box<StandingPrepare>),
    /// It holds these.
    AllStanding(Vec<Terms>),
    /// Some encoded credits that a collection has found, and its next step.
    Credits(Bytes, Option<Collection>),
    /// No other group that was asked about has, or will ever have, a credit that the prepare has yet to deposit.
    Payers(Vec<GroupId>),
    /// What a survey has found.
    Survey(Survey),
    /// A page of the legs that a reconciliation must look for, and where the next begins.
    OwedLegs(Vec<OwedLeg>, Option<Attempt>),
}

/// An intent or a decision that should have ended by now.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Orphan {
    pub attempt: Attempt,
    pub role: Role,
    /// The group's own alone, or all of them if it has committed. None if that is withdrawn.
    pub votes: Vec<u64>,
}

impl Work {
    /// The group's legs, each with its place in `transact`.
    pub fn legs(&self) -> impl Iterator<Item = (u32, &Leg)> {
        (0..u16::BITS).zip(&self.transact.legs).filter(|(place, _)| self.own >> place & 1 == 1)
    }

    /// An account in each other group that the transaction changes, where its end can be looked up after a loss.
    /// There are none at home, before the second cluster version, or if that would be just the first leg's.
    pub fn lookup_accounts(&self) -> impl Iterator<Item = &Bytes> {
        self.transact.legs.iter().filter(|it| it.ops.is_empty()).map(|it| &it.account)
    }

    /// Of two that conflict, the lower goes first.
    pub fn rank(&self) -> u128 {
        u128::from(self.deadline) << u32::BITS | u128::from(self.attempt.born as u32)
    }

    /// As its home commits it.
    pub(super) fn at(&self, time: u64) -> Commit<'_> {
        let legs = self.legs().map(|(_, leg)| leg).filter(|leg| leg.writes()).collect();
        let Work { attempt: Attempt { id, .. }, accounts, .. } = *self;
        let transact = &*self.transact;
        let first_account = transact.legs.first().map_or(&[][..], |it| &it.account);
        Commit { legs, time, id, transact, first_account, accounts, outbox: &[], owed: 0 }
    }

    /// Its locks, and then its values and their history.
    pub(super) fn room(&self) -> u32 {
        let of =
            |leg: &Leg| leg.encoded_len() + leg.ops.len() * (leg.account.len() + OVERHEAD_BYTES);
        self.legs().map(|(_, leg)| 2 * of(leg) + self.transact.memo.len()).sum::<usize>() as u32
    }
}

impl Prepare {
    /// As the group that it is for commits it.
    pub(super) fn at(&self, time: u64) -> Commit<'_> {
        match &self.role {
            Role::Home { .. } => self.work.at(time),
            Role::Away { home, .. } => Commit { first_account: home, ..self.work.at(time) },
        }
    }
}

impl Role {
    /// An account in each of the groups that it takes to end the intent.
    pub fn others(&self) -> &[Bytes] {
        match self {
            Role::Home { others } => others,
            Role::Away { home, .. } => std::slice::from_ref(home),
        }
    }
}

impl Counted {
    /// For the group at `place`, given all the votes.
    pub fn among(votes: &[u64], place: usize) -> Option<Counted> {
        Some(Counted { time: *votes.iter().max()?, vote: *votes.get(place)? })
    }
}

impl Step {
    /// A request without a deadline, for the group of `account`.
    pub fn to_request(&self, account: Bytes) -> Request {
        let (class, room) = match self {
            Step::OutcomeLookup(_) | Step::ReadAgain { .. } => (step_class::READS, 0),
            Step::ListStanding | Step::ListPayers { .. } => (step_class::READS, 0),
            Step::CheckVacancy(_) | Step::Survey(_) => (step_class::READS, 0),
            Step::AskHolder { .. } | Step::Resume { .. } => (step_class::READS, 0),
            Step::ReadAtMark { .. } | Step::FilterGroups(..) => (step_class::READS, 0),
            Step::Reconcile(Reconcile::Look(_)) => (step_class::READS, 0),
            Step::Open(..) => (step_class::JOINS, 0),
            Step::Prepare(Prepare { work, role: Role::Away { .. } }, _) => {
                (step_class::JOINS, work.room())
            }
            _ if let Some(work) = self.work() => (step_class::BEGINS, work.room()),
            Step::Read { .. } | Step::Release(_) | Step::ScanOrphans { .. } => {
                (step_class::READS, 0)
            }
            Step::HistoryRpc(HistoryRpc::Read(_)) => (step_class::READS, 0),
            Step::HistoryRpc(HistoryRpc::Promote(it)) => (step_class::BEGINS, it.room()),
            _ => (step_class::ENDS, 0),
        };
        let step = encode(&(class, room, self));
        Request { account, ops: vec![Kind::Step(step.into()).into()], ..Request::default() }
    }

    /// The reverse.
    pub fn of(request: &Request) -> Option<Step> {
        Step::decode(Step::bytes_in(request)?)
    }

    /// What the step in `request` may come to store beyond its size, by the time that its transaction ends.
    pub(crate) fn room_for(request: &Request) -> Option<u32> {
        let ((_class, room), _): ((u8, _), _) =
            postcard::take_from_bytes(Step::bytes_in(request)?).ok()?;
        Some(room)
    }

    /// Whether `request` holds a deposit.
    pub fn is_deposit(request: &Request) -> bool {
        request.ends_work() && matches!(Step::of(request), Some(Step::Deposit(_)))
    }

    /// Whether its entry can be both the home's vote and its decision, on which other groups' legs depend.
    pub fn may_commit_alone(&self) -> bool {
        matches!(self, Step::Pay(_) | Step::Conclude(..))
    }

    /// The legs that it begins, if any.
    pub fn work(&self) -> Option<&Work> {
        match self {
            Step::Run(work)
            | Step::Pay(Payment { work, .. })
            | Step::Prepare(Prepare { work, .. }, _)
            | Step::Conclude(Prepare { work, .. }, ..) => Some(work),
            _ => None,
        }
    }

    /// The greatest ledger time in it, which a leader must have heard before it proposes it.
    pub fn time(&self) -> u64 {
        match self {
            Step::Run(work) | Step::Prepare(Prepare { work, .. }, _) => work.attempt.born,
            Step::Decide(_, Verdict::Commit(votes)) | Step::Conclude(.., votes) => {
                votes.iter().copied().max().unwrap_or(0)
            }
            Step::Resolve(_, Some(counted)) => counted.time,
            Step::QueryStatus(attempt) => attempt.born,
            Step::Open(_, time) => *time,
            Step::Deposit(deposit) => deposit.clock.max(deposit.through),
            Step::Collect(collection) => collection.fence,
            Step::Reconcile(Reconcile::Complete { leg, .. }) => leg.time,
            _ => 0,
        }
    }

    pub(crate) fn bytes_in(request: &Request) -> Option<&Bytes> {
        match &request.ops[..] {
            [Op { kind: Some(Kind::Step(step)) }] => Some(step),
            _ => None,
        }
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Step> {
        postcard::from_bytes::<(u8, u32, Step)>(bytes).ok().map(|(.., step)| step)
    }
}

impl Answer {
    /// `None` for a refusal, and for the outcome of the client's request itself.
    pub fn of(reply: &Reply) -> Option<Answer> {
        HistoryRpc::result_in(reply)
    }

    /// The reverse, from a group whose time is `time`.
    pub fn at(&self, time: u64) -> Reply {
        HistoryRpc::reply(self, time)
    }
}
