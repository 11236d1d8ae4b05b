//! Runs one request. Its reply is left in [`Ledger::encoded`].

use super::{ENTRY, Ledger};
use crate::{
    EncodedReply, Oversized, Step, Write,
    dedup::{Identity, Recall},
    draft::chain,
    entry::OpRef,
    format::SIGNED_VERSION,
    history::{self, Label, Parties},
    keys::Account,
    numbers::NumberNames,
    operations::{self, Context, Ending},
    overlay::Savepoint,
    reply, transactions,
};
use prost::Message;
use quillmark_model::METADATA_GROUP;
use quillmark_proto::{
    Op, Refusal, Reply, Request, limits::REQUEST_BYTES, op::Kind, refusal::Reason,
};

/// How much a write may replace, and so move to history, without being proposed twice.
pub(super) const USUAL_REPLACED_BYTES: usize = 512;
const REUSED_ID: &str =
    "this request id was used for a write with another account, deadline or operations";

impl Ledger<'_> {
    /// Answers a request that does not write.
    pub fn read(&mut self, request: &Request) -> Reply {
        self.read_encoded(request);
        EncodedReply(&self.encoded).decode()
    }

    pub(crate) fn read_encoded(&mut self, request: &Request) {
        if let Some(step) = Step::bytes_in(request) {
            let reply = transactions::read(step, &{ self.summary.tally }, self);
            return reply::replace(&mut self.encoded, reply);
        }
        if let [Op { kind: Some(Kind::Statement(asked)) }] = &request.ops[..] {
            let account = Account::new(&request.account);
            let reply = history::answer(account, asked, &self.summary, &mut self.overlay);
            return reply::replace(&mut self.encoded, reply);
        }
        let (account, ops) = (Account::new(&request.account), request.ops.iter().map(OpRef::from));
        if let [Op { kind: Some(Kind::GetAccount(asked)) }] = &request.ops[..] {
            let (time, names) = (asked.time.max(self.summary.time), self.summary.numbers);
            let outcome = operations::summarize(account, time, &mut self.overlay, names);
            self.encoded.clear();
            outcome.encode(&mut *self.encoded);
        } else {
            let ending = self.run_operations((account, Context::default()), ops, None);
            assert!(ending != Ending::Changed, "a write must go through the log");
        }
        if !(self.summary.tally.has_intents() && self.is_held(request, &[])) {
            reply::finish(&mut self.encoded, self.summary.version, reply::told(self.summary.time));
        }
    }

    pub(super) fn run_once(&mut self, write: &Write<'_>) -> Result<(), Oversized> {
        if let Some(step) = write.step() {
            return self.run_step(step, write.allowance);
        }
        let is_superseded = (1..self.summary.restore_epoch).contains(&write.restore_epoch);
        self.summary.restore_epoch = self.summary.restore_epoch.max(write.restore_epoch);
        let account = Account::new(write.account);
        let is_strong = self.header.is_second;
        let other = &|| Identity::of(write, account, !is_strong);
        let identity = Identity::of(write, account, is_strong);
        if identity.as_ref().is_some_and(|identity| self.has_run(identity, other)) {
            return Ok(());
        }
        if is_superseded {
            reply::replace(&mut self.encoded, Refusal::superseded(self.summary.restore_epoch));
            return Ok(());
        }
        if let Some(load) = write.load() {
            self.load(account, load);
            identity.inspect(|identity| self.keep_outcome(identity));
            return Ok(());
        }
        self.run(write, account, identity.as_ref())
    }

    /// Whether a write must not run, since it has run or may have. It then has its reply.
    pub(super) fn has_run(
        &mut self,
        write: &Identity,
        other: &dyn Fn() -> Option<Identity>,
    ) -> bool {
        let out = &mut *self.encoded;
        match self.summary.outcomes.recall((write, other), self.index, &self.overlay) {
            Recall::New => return false,
            Recall::Seen(reply) => out.clone_from(&reply),
            // An earlier format has no place for the epoch.
            Recall::Forgotten if self.format == SIGNED_VERSION => {
                reply::replace(out, Refusal::forgotten(&self.summary.outcomes.issue_id(write)));
            }
            Recall::Forgotten => reply::replace(out, Refusal::new(Reason::Expired, "")),
            Recall::Reused => reply::replace(out, Refusal::new(Reason::Invalid, REUSED_ID)),
        }
        true
    }

    /// A write that changed nothing tells its group's time as a read does. The reply is stored, so an older entry keeps its rule.
    #[inline(never)]
    fn told(&self, time: u64, ending: Ending) -> u64 {
        if ending != Ending::Changed && self.header.is_third { reply::told(time) } else { time }
    }

    /// Keeps the last reply as the outcome of a write.
    pub(super) fn keep_outcome(&mut self, write: &Identity) {
        let until = &mut self.summary.resendable_until_unix_micros;
        *until = write.deadline.max(*until);
        self.summary.outcomes.remember(write, &self.encoded, self.index, &mut self.overlay);
    }

    /// The time of the next write. It is 0 until an entry has had one.
    pub(crate) fn next_time(&self) -> u64 {
        let last = self.summary.time;
        self.header.time.max(last.saturating_add(u64::from(last != 0)))
    }

    pub(super) fn savepoint(&self) -> (Savepoint, NumberNames) {
        (self.overlay.edits.savepoint(), self.summary.numbers)
    }

    /// Undoes the operations that have run since a savepoint.
    pub(super) fn roll_back(&mut self, (savepoint, numbers): (Savepoint, NumberNames)) {
        self.overlay.edits.roll_back(savepoint);
        self.summary.numbers = numbers;
    }

    /// See [`operations::run`]. They note their changed keys if they are given a limit for those.
    pub(crate) fn run_operations<'b>(
        &mut self,
        account: (Account<'b>, Context<'b>),
        ops: impl Iterator<Item = OpRef<'b>>,
        max_replaced_bytes: Option<usize>,
    ) -> Ending {
        let Ledger { overlay, summary, encoded, recorder, header, .. } = self;
        let changed_keys = max_replaced_bytes.map(|most| {
            let changed_keys = &mut recorder.get_or_insert_default().changed_keys;
            changed_keys.begin(most);
            changed_keys.sums_adds = header.is_third;
            changed_keys
        });
        operations::run(
            account,
            ops,
            overlay,
            (&mut summary.numbers, header.is_third),
            changed_keys,
            encoded,
        )
    }

    /// See [`operations::dry_run`].
    pub(super) fn dry_run<'b>(
        &mut self,
        account: (Account<'b>, Context<'b>),
        ops: impl Iterator<Item = OpRef<'b>>,
    ) -> Result<Ending, Ending> {
        let Ledger { overlay, summary, encoded, .. } = self;
        operations::dry_run(account, ops, overlay, summary.numbers, encoded)
    }

    /// Only a write that succeeds is paced by what it replaces, so one that fails must not read that.
    #[inline]
    fn foresee_failure<'b>(&mut self, account: Account<'b>, write: &Write<'b>) -> Option<Ending> {
        if self.overlay.stays_in_memory() || !operations::may_replace_in_vain(write.ops()) {
            return None;
        }
        self.dry_run((account, Context::default()), write.ops()).err()
    }

    fn run(
        &mut self,
        write: &Write<'_>,
        account: Account<'_>,
        identity: Option<&Identity>,
    ) -> Result<(), Oversized> {
        let (start, is_kept) = (self.savepoint(), self.keeps_history(account));
        // It is more than could fit, however the request is encoded.
        let most = write.allowance as usize + write.encoded_ops.len() + REQUEST_BYTES;
        let ending = self.foresee_failure(account, write).unwrap_or_else(|| {
            self.run_operations((account, Context::default()), write.ops(), is_kept.then_some(most))
        });
        self.overlay.demand(ENTRY, (ending != Ending::Malformed).then_some(()));
        let id = write.id.map_or(&[][..], |id| id);
        if self.summary.tally.has_intents() && self.is_held(&write.to_request(), id) {
            self.roll_back(start);
            return Ok(());
        }
        let (version, time) = match (ending, write.restore_epoch) {
            // It makes copies alike again, of which one may have counted a write that the others aborted.
            (Ending::Changed, epoch @ 1..) if self.overlay.group() == METADATA_GROUP => {
                (epoch, self.next_time())
            }
            (Ending::Changed, _) => (self.summary.version + 1, self.next_time()),
            _ => (self.summary.version, self.summary.time),
        };
        let told = self.told(time, ending);
        reply::finish(&mut self.encoded, version, told);
        let recorder = self.recorder.as_ref().filter(|_| is_kept && ending == Ending::Changed);
        let replaced = recorder.map_or(0, |it| it.changed_keys.replaced_bytes());
        let stored = write.id.map_or(0, |_| self.encoded.len());
        let reply_bytes = stored + replaced.saturating_sub(USUAL_REPLACED_BYTES);
        let fits = |bytes: usize| {
            let excess = bytes.saturating_sub(write.allowance as usize);
            excess == 0 || excess <= write.to_request().encoded_len()
        };
        let is_forgone = !fits(reply_bytes);
        if is_forgone && !(fits(stored) && self.may_forgo()) {
            // Two copies that are wrong in different ways may agree on the reply's size.
            if self.header.is_third {
                self.note_ground(|| chain(0, Ok(EncodedReply(&self.encoded))));
            }
            self.roll_back(start);
            return Err(Oversized { reply_bytes, only_moves: fits(stored) });
        }
        (self.summary.version, self.summary.time) = (version, time);
        if is_forgone {
            let (recorder, mut group) = self.history();
            recorder.forgo(account, time, &mut group);
        } else if ending == Ending::Changed && is_kept {
            let parties = Parties { caller: write.caller, ..Parties::default() };
            let label = Label {
                time,
                id,
                accounts: 1,
                memo: &[],
                is_transaction: false,
                outbox: &[],
                parties,
            };
            self.record(account, label, self.must_defer());
        } else if ending == Ending::Changed {
            self.end_pages();
        }
        identity.inspect(|identity| self.keep_outcome(identity));
        Ok(())
    }
}
