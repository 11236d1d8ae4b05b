//! The checks that every request passes on its way in.

use crate::{
    Admitted, Backend, Ticket,
    admission::{Applicant, Grant, Refused},
    connection::caller::Caller,
    replies::ticket::Destination,
    requests::{deadline::CallDeadline, outline::Outline, service::LedgerService},
};
use quillmark_proto::{Refusal, Request, group_of, limits, refusal::Reason};
use quillmark_telemetry::Stage;
use std::{fmt::Display, time::Instant};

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
        let message = "this node has yet to compare its clock with the others'".into();
        Refusal { message, ..Refusal::busy(100_000) }
    }
}

/// Decodes a request, checks it, and resolves its deadline, which must not have passed.
pub(crate) fn check(
    outline: &Outline<'_>,
    caller: &Caller,
    call: CallDeadline,
    now: Now,
) -> Result<Request, Refusal> {
    let mut request = outline.decode().map_err(invalid)?;
    limits::check(&request, now.unix_micros).map_err(|why| match why {
        limits::Invalid::DeadlineTooFar => now.refuse(invalid(why)),
        _ => invalid(why),
    })?;
    if !caller.may_write() && request.writes() {
        return Err(Refusal::new(Reason::Denied, "this certificate is read-only"));
    }
    // A key there stops backups, and can pass a live cluster off as one that is being restored.
    // A great epoch stops restores.
    let restores = request.account == limits::RESTORE_ACCOUNT || request.restore_epoch != 0;
    if restores && request.writes() && !caller.is_admin() {
        return Err(Refusal::new(
            Reason::Denied,
            "restoring, and its account, need the admin role",
        ));
    }
    request.deadline_unix_micros = call.resolve(request.deadline_unix_micros, now.unix_micros);
    if request.deadline_unix_micros <= now.unix_micros {
        return Err(now.refuse(expired()));
    }
    Ok(request)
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
    ) -> Vec<Result<Grant, Refused>> {
        let (groups, now) = (self.backend.groups(), Instant::now());
        let mut verdicts = Vec::with_capacity(requests.len());
        let mut admission = self.shared.admission.lock();
        for request @ &Outline { account, .. } in requests {
            let (group, weight) = (group_of(account, groups), request.weight());
            verdicts.push(admission.admit(Applicant { connection, group, account, weight }, now));
        }
        drop(admission);
        if verdicts.iter().flatten().any(|grant| !grant.hot) {
            self.backend.note_round_trip(round_trip);
        }
        self.shared
            .tally
            .shed(verdicts.iter().filter_map(|verdict| Some(verdict.as_ref().err()?.limit)));
        verdicts
    }

    /// Hands requests to the node, each with a ticket. They are all quiet, or all hot.
    pub(crate) fn submit(
        &self,
        requests: Vec<(Grant, Request)>,
        arrived: Instant,
        mut destination: impl FnMut() -> Destination,
    ) {
        let Some((Grant { hot, .. }, _)) = requests.first() else { return };
        let (hot, now) = (*hot, Instant::now());
        self.shared.tally.admitted.add(requests.len() as u64);
        let with_ticket = |(grant, request): (Grant, Request)| Admitted {
            group: grant.group,
            ticket: Ticket::new(self.shared.clone(), grant, &request, arrived, destination()),
            request,
        };
        self.backend.submit(requests.into_iter().map(with_ticket).collect());
        self.shared.telemetry.record(Stage::Connection, hot, now - arrived);
        self.shared.telemetry.record(Stage::Admission, hot, now.elapsed());
    }
}
