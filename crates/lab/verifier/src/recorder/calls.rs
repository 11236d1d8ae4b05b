//! Sends a request as a careless but correct client might: to any node, and more often than needed.

use super::{Recorder, link::Link, load::FILLER_BYTES, now, wire};
use crate::api::{self, reply};
use crate::record::{Attempt, Audit, Call, Event, Outcome, SECOND, Work};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::{sleep, timeout};

const MAX_ATTEMPTS: usize = 6;
/// How long after its deadline an answer is still awaited, since a late one must be right too.
const LATE_ANSWER_TIMEOUT: u64 = SECOND;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Pipeline,
    Execute,
    /// With a gRPC timeout in place of the deadline.
    ExecuteWithTimeout,
}

impl Recorder {
    /// Sends copies of one request until one is answered, records them, and returns the version if
    /// it was done. A write without an id is sent again only after a refusal.
    pub(super) async fn call(&self, account: usize, work: Work, deadline: u64) -> Option<u64> {
        let request = self.request(account, work, deadline);
        let may_repeat = !matches!(work, Work::Post(posting) if !posting.has_id);
        let is_relative = !may_repeat && self.sends_timeouts.load(Relaxed) && rand::random();
        let attempt = || {
            let (link, direct) = self.route(account);
            let way = match (is_relative, direct) {
                (true, _) => Way::ExecuteWithTimeout,
                (false, true) => Way::Pipeline,
                (false, false) => Way::Execute,
            };
            self.attempt(account, work, &request, (link, way))
        };
        let mut attempts = Vec::new();
        while attempts.len() < MAX_ATTEMPTS {
            if may_repeat && rand::random_bool(0.05) {
                attempts.extend(<[_; 2]>::from(tokio::join!(attempt(), attempt())));
            } else {
                attempts.push(attempt().await);
            }
            let again = match &attempts[attempts.len() - 1].outcome {
                Outcome::Refused(reason) => reason == "NOT_LEADER",
                Outcome::Unknown => may_repeat,
                _ => may_repeat && rand::random_bool(0.1),
            };
            if !again || now() > deadline {
                break;
            }
            let pause = rand::random_range(0..10 << attempts.len());
            sleep(Duration::from_millis(pause)).await;
        }
        let version = attempts.iter().find_map(|attempt| match attempt.outcome {
            Outcome::Done { version, .. } => Some(version),
            _ => None,
        });
        if let (Some(_), Work::Post(posting)) = (version, work) {
            self.accounts[account].acknowledged.lock().push(posting.token);
            if posting.size < FILLER_BYTES {
                self.accounts[account].deletable.lock().push(posting.token);
            }
        }
        self.log(&Event::Call(Call { account, work, deadline, is_relative, attempts }));
        version
    }

    /// Makes new calls until one is done, or until the time `until`.
    pub(super) async fn insist(
        &self,
        account: usize,
        work: impl Fn() -> Work,
        until: u64,
    ) -> Option<u64> {
        while now() < until {
            if let Some(version) = self.call(account, work(), now() + SECOND).await {
                return Some(version);
            }
            sleep(Duration::from_millis(20)).await;
        }
        None
    }

    /// Asks one node for data of its own.
    pub(super) async fn read_from(&self, account: usize, link: &Link) {
        let (work, deadline) = (Work::READ, now() + SECOND);
        let request = self.request(account, work, deadline);
        let attempts = vec![self.attempt(account, work, &request, (link, Way::Pipeline)).await];
        self.log(&Event::Call(Call { account, work, deadline, is_relative: false, attempts }));
    }

    /// Records all of an account, and returns its version. The checker takes a missing audit for a
    /// broken promise.
    pub(super) async fn audit(&self, account: usize) -> Option<u64> {
        let until = now() + self.options.settle_timeout.as_micros() as u64;
        let (mut audit, mut start) = (Audit { account, ..Audit::default() }, Vec::new());
        while now() < until {
            let Some((version, page)) = self.scan(account, start.clone()).await else {
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            if !start.is_empty() && version != audit.version {
                (audit, start) = (Audit { account, ..Audit::default() }, Vec::new());
                continue;
            }
            audit.version = version;
            if page.entries.is_empty() && (page.more || !start.is_empty()) {
                audit.strays.push("(a scan said that there was more, and gave none)".into());
            }
            for entry in &page.entries {
                if entry.key < start || wire::audit_entry(&mut audit, entry).is_none() {
                    audit.strays.push(entry.key.escape_ascii().to_string());
                }
                start = [&entry.key[..], &[0]].concat();
            }
            if !page.more {
                self.log(&Event::Audit(audit));
                return Some(version);
            }
        }
        None
    }

    async fn scan(&self, account: usize, start: Vec<u8>) -> Option<(u64, api::OpResult)> {
        let scan = api::Scan { start, limit: 1000, ..Default::default() };
        let request = api::Request {
            account: self.accounts[account].name.clone().into(),
            ops: vec![api::Op { kind: Some(api::op::Kind::Scan(scan)) }],
            ..Default::default()
        };
        let reply = timeout(Duration::from_secs(6), self.route(account).0.execute(request))
            .await
            .ok()??;
        let reply::Outcome::Done(mut done) = reply.outcome? else { return None };
        Some((reply.version, done.results.pop()?))
    }

    fn request(&self, account: usize, work: Work, deadline: u64) -> api::Request {
        let has_id = matches!(work, Work::Post(posting) if posting.has_id);
        api::Request {
            account: self.accounts[account].name.clone().into(),
            ops: wire::operations(work),
            deadline_unix_micros: deadline,
            request_id: if has_id { rand::random::<[u8; 16]>().into() } else { Vec::new() },
            ..Default::default()
        }
    }

    /// Mostly the supposed leader, but any node must give a right answer or none.
    fn route(&self, account: usize) -> (&Link, bool) {
        if rand::random_bool(0.7) {
            return (&self.all_links[self.accounts[account].leader.load(Relaxed) as usize], true);
        }
        (self.any_link(), rand::random())
    }

    async fn attempt(
        &self,
        account: usize,
        work: Work,
        request: &api::Request,
        (link, way): (&Link, Way),
    ) -> Attempt {
        let (sent, direct) = (now(), way == Way::Pipeline);
        let left = request.deadline_unix_micros.saturating_sub(sent);
        let mut wait = left + LATE_ANSWER_TIMEOUT;
        if !request.request_id.is_empty() && rand::random() {
            wait = wait.min(SECOND / 2); // Leaves time to resend it while this copy is in doubt.
        }
        let send = async {
            match way {
                Way::Pipeline => link.pipeline(request.clone()).await,
                Way::ExecuteWithTimeout if left > 0 => {
                    let bare = api::Request { deadline_unix_micros: 0, ..request.clone() };
                    let mut call = tonic::Request::new(bare);
                    call.set_timeout(Duration::from_micros(left));
                    link.execute(call).await
                }
                _ => link.execute(request.clone()).await,
            }
        };
        let reply = timeout(Duration::from_micros(wait), send).await.ok().flatten();
        let received = now();
        let leader = match reply.as_ref().and_then(|reply| reply.outcome.as_ref()) {
            Some(reply::Outcome::Refusal(refusal))
                if refusal.reason() == api::refusal::Reason::NotLeader =>
            {
                refusal.leader
            }
            Some(_) => link.id,
            None => 0,
        };
        if direct {
            let known = self.links().iter().position(|link| link.id == leader);
            let next = known.unwrap_or_else(|| rand::random_range(0..self.links().len()));
            self.accounts[account].leader.store(next as u32, Relaxed);
        }
        Attempt { node: link.id, direct, sent, received, outcome: wire::outcome(work, reply) }
    }
}
