//! A backup holds exactly the writes up to its time, and so does what is restored from it, with their history.
//! An audit finds nothing, unless a recovery has lost entries, and then it accounts for all money that is missing.

use super::{
    Books, KEYS, MONEY,
    accounts::{Keys, number},
    replay::Replay,
};
use crate::{
    Counts,
    oracle::{Oracle, account, reference, reference::Reference},
    rng::Rng,
};
use bytes::Bytes;
use quillmark_ledger::{
    Audit, Batch, Command, ContentChecksum, CutReader, EntryHeader, Expiry, Head, HistoryRpc, Load,
    Remains, Thresholds,
};
use quillmark_model::{GroupId, Membership};
use quillmark_proto::{
    Change, Cut, Op, Reply, Request, Statement, group_of, op::Kind, reply::Outcome,
};
use std::collections::BTreeMap;

/// An account, a key and a value.
pub(crate) type Record = [Bytes; 3];

pub(super) struct Backup {
    time: u64,
    /// By group.
    readings: Vec<Option<Vec<Record>>>,
}

impl Books {
    pub(crate) fn begin_backup(&mut self, time: u64, groups: u64) -> usize {
        self.backups.push(Backup { time, readings: vec![None; groups as usize] });
        self.backups.len() - 1
    }

    /// Its time, and the groups that have yet to be read.
    pub(crate) fn backup_lacks(&self, number: usize) -> (u64, Vec<GroupId>) {
        let Backup { time, readings } = &self.backups[number];
        (*time, (0..).zip(readings).filter(|it| it.1.is_none()).map(|it| it.0).collect())
    }

    pub(crate) fn add_to_backup(
        &mut self,
        number: usize,
        group: GroupId,
        mut records: Vec<Record>,
    ) {
        // The account that takes deposits is in every group, as no real one can be.
        records.retain(|it| it[0] != account::NAME);
        self.backups[number].readings[group as usize] = Some(records);
    }

    /// The writes that restore it, in no particular order. Some come twice.
    #[cfg(test)]
    pub(crate) fn loads_of_backup(&self, number: usize, rng: &mut Rng) -> Vec<Request> {
        self.backups[number].loads(rng)
    }
}

impl Backup {
    pub(super) fn check(&self, replay: &Replay<'_>, accounts: &[Bytes], counts: &mut Counts) {
        for account in accounts {
            let group = group_of(account, self.readings.len() as u64) as usize;
            let found = self.readings[group].as_ref().map(|it| keys_of(account, it));
            let due = replay.as_of(account, self.time);
            assert!(
                found.as_ref().is_none_or(|it| *it == due),
                "a backup has {found:?} for {account:?}, not {due:?}"
            );
        }
        if self.readings.iter().all(Option::is_some) {
            assert!(money_in(self.records(), accounts) == 0, "a backup does not balance");
            self.check_restore(replay, accounts);
            counts.note("cuts: backups restored");
        }
    }

    fn records(&self) -> impl Iterator<Item = &Record> {
        self.readings.iter().flatten().flatten()
    }

    fn loads(&self, rng: &mut Rng) -> Vec<Request> {
        let (records, mut loads) = (Vec::from_iter(self.records()), Vec::new());
        for account in records.chunk_by(|one, next| one[0] == next[0]) {
            for run in account.chunks((account.len() / 4).min(200) + rng.within(1..8) as usize) {
                let load = self.load(run[0][0].clone(), run, false);
                loads.extend(rng.percent(30).then(|| load.clone()));
                loads.push(load);
            }
        }
        loads.sort_by_cached_key(|_| rng.any());
        loads
    }

    fn load(&self, account: Bytes, records: &[&Record], is_last: bool) -> Request {
        let records = records.iter().map(|[_, key, value]| (&key[..], &value[..])).collect();
        let ops = vec![Load { records, time: self.time, is_last }.to_op()];
        Request { account, ops, restore_epoch: 1, ..Request::default() }
    }

    /// Loads it into the ledgers of another number of groups, whose clocks are far behind, and which try to
    /// expire everything meanwhile.
    fn check_restore(&self, replay: &Replay<'_>, accounts: &[Bytes]) {
        let (time, rng) = (self.time, &mut Rng::new(self.time));
        let new = |group| Reference::new(group, Membership::bootstrap(<_>::default()), None);
        let count = rng.within(1..6);
        let mut groups = Vec::from_iter((0..count).map(new));
        for load in self.loads(rng) {
            let group = &mut groups[group_of(&load.account, count) as usize];
            run(group, load);
            if rng.percent(20) {
                run(
                    group,
                    HistoryRpc::Expire(Expiry::through(Thresholds { all: time, plain: time }))
                        .into_request(),
                );
            }
        }
        groups.iter_mut().for_each(|group| _ = run(group, self.load("any".into(), &[], true)));
        let restored =
            (0..).zip(&groups).flat_map(|(id, it)| cut(id, it, time, ContentChecksum::default()));
        assert!(restored.eq(self.records().cloned()), "what is restored is not the backup");
        for account in accounts {
            let (id, keys) = (group_of(account, count), KEYS.map(Bytes::from).into());
            let statement = Statement { through: time, limit: 1_000, keys, ..<_>::default() };
            let ask = |op| Request { account: account.clone(), ops: vec![op], ..<_>::default() };
            let group = &mut groups[id as usize];
            let reply =
                reference::read(id, &group.data, &ask(Kind::Statement(statement.clone()).into()));
            let Some(Outcome::Done(done)) = reply.outcome else {
                panic!("{account:?} has no statement after a restore: {reply:?}")
            };
            replay.check_statement(account, &statement, &done, reply.time);
            assert!(
                run(group, ask(Op::put("later", ""))).time > time,
                "a write after a restore falls within its cut"
            );
        }
    }
}

impl Oracle {
    /// Audits the committed logs, unless any has an intent left.
    pub(crate) fn check_audit(&mut self, accounts: &[Bytes], groups: u64, counts: &mut Counts) {
        let Some(Audited { after, incomplete, money }) = self.audit(accounts, groups) else {
            return;
        };
        assert!(
            incomplete.is_empty() || self.books.is_void,
            "an audit lists {incomplete:?}, though nothing was lost"
        );
        assert!(
            money == 0 || !incomplete.is_empty() || after > 0,
            "an audit finds nothing, though money sums to {money}"
        );
        counts.add("cuts: audits that found a lost leg", u64::from(!incomplete.is_empty()));
    }

    /// `None` if any of the committed logs has an intent left.
    pub(crate) fn audit(&mut self, accounts: &[Bytes], groups: u64) -> Option<Audited> {
        if self.maps.latest().is_none() || (0..groups).any(|group| self.has_unfinished(group)) {
            return None;
        }
        let (mut audit, mut money, mut incomplete) =
            (Audit::new(0, u64::MAX, usize::MAX), 0, BTreeMap::new());
        for (&id, group) in self.copies.references.range(..groups) {
            let head = Head::of(&group.applied).expect("it is never damaged");
            // Until it is adopted, a group's sums leave out just what it has inherited.
            let mut surplus = ContentChecksum::default();
            let heritage = self.copies.heritage.iter().filter(|_| !head.is_whole());
            heritage.flat_map(|it| &it.contents).for_each(|(key, value)| surplus.add(key, value));
            let records = cut(id, group, head.time, surplus);
            money += money_in(&records, accounts);
            for [account, _, value] in records.iter().filter(|it| it[1].is_empty()) {
                audit.add(account, value).expect("history is well formed");
            }
        }
        let after = audit.span().0;
        audit.finish(&mut incomplete);
        let changes_of = |(id, remains): ([u8; 16], Remains)| {
            let read = |(account, time): (Box<[u8]>, u64)| {
                let account = Bytes::from(account);
                let changes =
                    self.statement((group_of(&account, groups), &account), (time - 1, time));
                changes
                    .expect("the audit has read it")
                    .into_iter()
                    .filter(|it| it.request_id == id[..])
            };
            remains.changes.into_iter().flat_map(read).collect()
        };
        Some(Audited { after, incomplete: incomplete.into_iter().map(changes_of).collect(), money })
    }
}

/// What `quillmark audit` would find, and the sum of all money.
pub(crate) struct Audited {
    /// Transactions up to this time have expired.
    pub(crate) after: u64,
    pub(crate) incomplete: Vec<Vec<Change>>,
    pub(crate) money: i64,
}

/// As an entry of its own, with hardly any time. It must be done.
fn run(group: &mut Reference, request: Request) -> Reply {
    let heading = EntryHeader { time: 1, ..EntryHeader::default() };
    group.apply(&Command::Writes(Batch::new(1, vec![request])).to_entry(1, heading));
    let (request, reply) = group.replies.pop().expect("it has been answered");
    assert!(
        matches!(reply.outcome, Some(Outcome::Done(_))),
        "a restore gets {reply:?} for {request:?}"
    );
    reply
}

fn cut(id: GroupId, group: &Reference, time: u64, surplus: ContentChecksum) -> Vec<Record> {
    let mut head = Head::of(&group.applied).expect("it is never damaged");
    head.sums = head.sums.plus(surplus);
    let reader = CutReader::new(head, Cut { time, history_after: Some(0), ..Cut::default() });
    let records = reader
        .expect("the group has that time")
        .read_whole(&group.data.contents(id, group.applied.copy));
    records.expect("a sound copy's cut is proved")
}

fn keys_of(account: &Bytes, records: &[Record]) -> Keys {
    let own = records.iter().filter(|it| it[0] == account && !it[1].is_empty());
    own.map(|[_, key, value]| (key.clone(), value.clone())).collect()
}

fn money_in<'a>(records: impl IntoIterator<Item = &'a Record>, accounts: &[Bytes]) -> i64 {
    let is_money = |it: &&Record| accounts.contains(&it[0]) && MONEY.iter().any(|key| it[1] == key);
    records.into_iter().filter(is_money).filter_map(|it| number(Some(&it[2]))).sum()
}
