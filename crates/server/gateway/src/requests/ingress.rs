//! The checks that every request passes on its way in.

use crate::{
    Admitted, Backend, Ticket,
    admission::{Applicant, Grant, Legs, Refused},
    connection::caller::Caller,
    replies::ticket::{Destination, Open},
    requests::{deadline::CallDeadline, outline::Outline, service::LedgerService},
};
use quillmark_proto::{
    GetAccount, Op, Refusal, Request, group_of, limits, op::Kind, refusal::Reason,
};
use quillmark_recorder::Trace;
use quillmark_telemetry::Stage;
use smallvec::SmallVec;
use std::{fmt::Display, time::Instant};

const MAY_NOT_SET_RULES: &str = "this certificate may not open accounts or change their rules: \
    use an operator's, or one that was made with `quillmark certs --application NAME --set-rules`";

/// The requests of a light batch, without an allocation.
pub(crate) type Few<T> = SmallVec<[T; 16]>;

/// The time by which a request's deadline is judged.
#[derive(Clone, Copy)]
pub(crate) struct Now {
    pub(crate) unix_micros: u64,
    is_doubtful: bool,
}

impl Now {
    /// The doubt is read first, since the time may be corrected as it ends.
    pub(crate) fn of(backend: &impl Backend) -> Now {
        Now { is_doubtful: backend.doubts_clock(), unix_micros: backend.unix_micros() }
    }

    /// A client takes a `refusal` of its deadline as final, so none may rest on a doubtful clock.
    pub(crate) fn refuse(self, refusal: Refusal) -> Refusal {
        if !self.is_doubtful {
            return refusal;
        }
        let message =
            "too few clocks have agreed with this node's for it to judge the deadline".into();
        Refusal { message, ..Refusal::busy(100_000) }
    }
}

/// Decodes a request, checks it, and resolves its deadline, which must not have passed.
pub(crate) fn check(
    outline: &Outline<'_>,
    caller: &Caller,
    call: CallDeadline,
    now: Now,
    allows_writes_without_id: bool,
) -> Result<Request, Refusal> {
    let mut request = outline.decode().map_err(invalid)?;
    let claimed_caller = request.take_caller();
    limits::check(&request, now.unix_micros).map_err(|why| match why {
        limits::Invalid::DeadlineTooFar => now.refuse(invalid(why)),
        _ if request.ops.iter().any(|op| matches!(op.kind, Some(Kind::Step(_)))) => {
            caller.audit(format_args!("Step"), false);
            Refusal::new(Reason::Denied, "only nodes may send the steps of transactions")
        }
        _ => invalid(why),
    })?;
    // A key there stops backups, and can pass a live cluster off as one that is being restored.
    // A great epoch stops restores.
    let restores = request.names(limits::RESTORE_ACCOUNT.as_bytes()) || request.restore_epoch != 0;
    if restores && request.writes() && !may_restore(caller, &request) {
        return Err(Refusal::new(
            Reason::Denied,
            "restoring, and its account, need the admin role",
        ));
    }
    if restores
        && request.names(limits::RESTORE_ACCOUNT.as_bytes())
        && request.ops.iter().any(is_foreign_to_restores)
    {
        return Err(invalid(format_args!(
            "the account `{}` is reserved for restores",
            limits::RESTORE_ACCOUNT
        )));
    }
    caller.check_accounts(&request)?;
    if !caller.may_write() && request.writes() {
        return Err(Refusal::new(Reason::Denied, "this certificate is read-only"));
    }
    if request.sets_rules() && !caller.may_set_rules() {
        caller.audit(format_args!("SetRules"), false);
        return Err(Refusal::new(Reason::Denied, MAY_NOT_SET_RULES));
    }
    if let [Op { kind: Some(Kind::GetAccount(asked @ GetAccount { time: 0 })) }] =
        &mut request.ops[..]
    {
        asked.time = now.unix_micros.saturating_mul(1_000);
    }
    // Nothing would tell a proxy's second copy from a second write.
    if request.request_id.is_empty()
        && outline.writes
        && !allows_writes_without_id
        && !caller.cancellation_check.is_direct()
    {
        return Err(invalid(limits::Invalid::IndirectWithoutId));
    }
    request.deadline_unix_micros = call.resolve(request.deadline_unix_micros, now.unix_micros);
    if request.deadline_unix_micros <= now.unix_micros {
        return Err(now.refuse(expired()));
    }
    if let Some(holder) = caller.holder.as_ref().filter(|_| outline.writes) {
        request.set_caller(holder.caller_of(claimed_caller));
    }
    Ok(request)
}

/// Whether it stores what no restore keeps in its account. That would have no history, and be in no backup.
#[cold]
fn is_foreign_to_restores(op: &Op) -> bool {
    match &op.kind {
        Some(Kind::Put(put)) => !str::from_utf8(&put.key).is_ok_and(|key| {
            [limits::RESTORE_OWNER, limits::RESTORE_LEASE_END].contains(&key)
                || key.contains(limits::RESTORE_VERSION_MARK)
        }),
        Some(Kind::Delete(_) | Kind::Load(_)) => false,
        _ => op.writes(),
    }
}

/// Either way the audit log is told, but of no value, and of no application's account.
#[cold]
fn may_restore(caller: &Caller, request: &Request) -> bool {
    let (epoch, account) = (request.restore_epoch, limits::RESTORE_ACCOUNT);
    match epoch {
        0 => caller.may_give(format_args!("Write {{ account: {account:?} }}")),
        _ => caller.may_go_on_with(format_args!("Restore {{ restore_epoch: {epoch} }}")),
    }
}

pub(crate) fn invalid(why: impl Display) -> Refusal {
    Refusal::new(Reason::Invalid, why.to_string())
}

pub(crate) fn expired() -> Refusal {
    Refusal::new(Reason::Expired, "")
}

impl<B: Backend> LedgerService<B> {
    /// Takes credits for each of the requests that there is room for, under one lock.
    pub(crate) fn admit(
        &self,
        &Caller { connection, round_trip, .. }: &Caller,
        requests: &[Outline<'_>],
        now: Instant,
    ) -> Few<Result<Grant, Refused>> {
        let groups = self.backend.groups();
        let applicants =
            Few::from_iter(requests.iter().map(|request @ &Outline { account, .. }| Applicant {
                connection,
                group: group_of(account, groups),
                account,
                weight: request.weight(),
            }));
        let mut admission = self.shared.admission.lock();
        admission.expect(&applicants);
        let verdicts = Few::from_iter(applicants.iter().zip(requests).map(|(&it, request)| {
            let mut legs = Legs::default();
            request
                .visit_payees(|it| admission.count_leg(&mut legs, group_of(it, groups), it, now));
            admission.admit(it, legs, now)
        }));
        drop(admission);
        if verdicts.iter().flatten().any(|grant| !grant.hot) {
            self.backend.note_round_trip(round_trip);
        }
        self.shared
            .counters
            .shed(verdicts.iter().filter_map(|verdict| Some(verdict.as_ref().err()?.limit)));
        verdicts
    }

    /// Hands requests to the node, each with a ticket. They are all quiet, or all hot.
    pub(crate) fn submit(
        &self,
        requests: impl IntoIterator<Item = (Grant, Request)>,
        arrived: Instant,
        mut destination: impl FnMut() -> Destination,
    ) {
        let (mut batch, groups) = (Few::new(), self.backend.groups());
        let arrival = (self.shared.telemetry.recorder.unread_before(arrived), arrived);
        batch.extend(requests.into_iter().map(|(grant, request)| {
            let (group, tag, writes) = (grant.group, request.tag, request.writes());
            let trace = Trace::new(&request, (group, groups), grant.hot, arrival);
            let open = Open {
                grant,
                destination: destination(),
                tag,
                writes,
                is_timed: true,
                is_paced: false,
                trace,
            };
            Admitted { group, request, ticket: Ticket::new(open) }
        }));
        let Some(first) = batch.first() else { return };
        first.ticket.expect_replies(batch.len());
        let (hot, now) = (first.ticket.hot(), Instant::now());
        batch.iter_mut().for_each(|it| it.ticket.trace().note_submission(now));
        self.shared.counters.admitted.add(batch.len() as u64);
        self.backend.submit(batch.drain(..));
        self.shared.telemetry.record(Stage::Connection, hot, now - arrived);
        self.shared.telemetry.record(Stage::Admission, hot, now.elapsed());
    }
}
