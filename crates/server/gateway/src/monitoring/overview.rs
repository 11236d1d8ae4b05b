//! The whole cluster's figures, for the status page. The nodes are asked only while somebody looks.

use crate::monitoring::coalesce::Coalesced;
use bytes::Bytes;
use quillmark_proto::{Figures, HotSpot, shown};
use serde_json::{Value, json};
use std::{cmp::Reverse, collections::BTreeMap, time::Duration};
use tokio::task::spawn_blocking;

/// How many of the hottest accounts are named, and of the largest.
pub(crate) const NAMED_ACCOUNTS: usize = 10;
const MAX_AGE: Duration = Duration::from_secs(2);

/// A node, with its figures if it has answered.
pub(crate) struct Member {
    pub(crate) id: u32,
    pub(crate) zone: Option<String>,
    pub(crate) figures: Option<Figures>,
}

pub(crate) struct Overview(Coalesced<Option<Bytes>>);

impl Default for Overview {
    fn default() -> Overview {
        Overview(Coalesced::new(|took| took))
    }
}

impl Overview {
    /// It awaits `members` only if the last answer is too old.
    pub(super) async fn json(
        &self,
        members: impl Future<Output = Vec<Member>> + Send + 'static,
    ) -> Option<Bytes> {
        let work = async move {
            let members = members.await;
            spawn_blocking(move || report(&members).to_string().into()).await.ok()
        };
        self.0.get(MAX_AGE, work).await?
    }
}

fn report(members: &[Member]) -> Value {
    let backups = answers(members).filter_map(|(_, it)| it.last_backup.as_ref());
    let last_backup = backups.max_by_key(|it| it.unix_micros);
    json!({
        "nodes": Value::from_iter(members.iter().map(node)),
        "hottest": hottest(members),
        "largest": largest(members),
        "last_backup": last_backup.map(|it| json!({ "id": it.id, "unix_micros": it.unix_micros })),
    })
}

fn answers(members: &[Member]) -> impl Iterator<Item = (u32, &Figures)> {
    members.iter().filter_map(|it| Some((it.id, it.figures.as_ref()?)))
}

fn node(Member { id, zone, figures }: &Member) -> Value {
    let Some(figures) = figures else { return json!({ "id": id, "zone": zone, "health": "down" }) };
    json!({
        "id": id,
        "zone": zone,
        "health": figures.health,
        "disk_bytes": figures.disk_bytes,
        "disk_free_bytes": figures.disk_free_bytes,
        "disk_full": figures.disk_full,
        "data_bytes": figures.data_bytes,
        "replicas": figures.replicas,
        "leaders": figures.leaders,
    })
}

fn hottest(members: &[Member]) -> Value {
    let spots = answers(members).flat_map(|(node, it)| it.hottest.iter().map(move |it| (node, it)));
    let describe = |(node, spot)| {
        let mut described = hot_spot(&spot);
        described["node"] = json!(node);
        described
    };
    HotSpot::ranked(spots).into_iter().take(NAMED_ACCOUNTS).map(describe).collect()
}

pub(super) fn hot_spot(spot: &HotSpot) -> Value {
    json!({
        "group": spot.group,
        "account": shown(&spot.account),
        "requests_per_second": spot.requests_per_second,
    })
}

fn largest(members: &[Member]) -> Value {
    let copies =
        answers(members).flat_map(|(node, it)| it.largest.iter().map(move |it| (node, it)));
    let accounts = top(copies, |(_, it)| (it.account.clone(), it.bytes));
    Value::from_iter(accounts.map(|copies| {
        let mut nodes = Vec::from_iter(copies.iter().map(|&(node, _)| node));
        nodes.sort_unstable();
        let (account, bytes) = (shown(&copies[0].1.account), copies[0].1.bytes);
        json!({ "account": account, "bytes": bytes, "nodes": nodes })
    }))
}

/// Gathers `reports` by their subject, and gives those of the greatest few, the greatest first.
fn top<T, Subject: Ord>(
    reports: impl Iterator<Item = T>,
    measure: impl Fn(&T) -> (Subject, u64),
) -> impl Iterator<Item = Vec<T>> {
    let (mut reports, mut subjects) = (Vec::from_iter(reports), BTreeMap::<_, Vec<T>>::new());
    reports.sort_by_cached_key(|it| Reverse(measure(it).1));
    reports.into_iter().for_each(|it| subjects.entry(measure(&it).0).or_default().push(it));
    let mut ranked = Vec::from_iter(subjects.into_values());
    ranked.sort_by_cached_key(|it| Reverse(measure(&it[0]).1));
    ranked.into_iter().take(NAMED_ACCOUNTS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::{BackupNote, LargeAccount};

    #[test]
    fn an_account_is_named_once_however_many_nodes_report_it() {
        let member = |id: u32| {
            let (subject, size) = (u64::from(id / 3), u64::from(id));
            let account = Bytes::from(subject.to_string());
            let figures = Figures {
                largest: vec![LargeAccount { account: account.clone(), bytes: size }],
                hottest: vec![HotSpot {
                    group: subject,
                    account,
                    requests_per_second: size,
                    legs_per_second: 0,
                }],
                last_backup: Some(BackupNote { id: id.to_string(), unix_micros: size % 40 }),
                ..Figures::default()
            };
            Member { id, zone: None, figures: (id != 60).then_some(figures) }
        };
        let report = report(&Vec::from_iter((1..=60).map(member)));
        assert_eq!(
            report["largest"][0],
            json!({"account": "19", "bytes": 59, "nodes": [57, 58, 59]})
        );
        let second = json!({"account": "18", "group": 18, "requests_per_second": 56, "node": 56});
        assert_eq!((&report["hottest"][1], &report["hottest"][10]), (&second, &Value::Null));
        assert_eq!(report["last_backup"]["id"], "39");
        assert_eq!(report["nodes"][59]["health"], "down");
    }
}
