//! A statement's pages may end between changes of one time. No real cluster can be made to give so many.

use super::{
    drivers,
    retries::{
        connected_to_three,
        fake::{Act, FakeCluster},
    },
};
use crate::harness::TIMEOUT;
use futures::future::join_all;
use quillmark_proto::{Change, OpResult, Request, Statement, StatementResult, op::Kind};
use serde_json::json;

const TIME: u64 = 1_769_817_600_000_000_000;
/// The times and ids of an account's changes. One was a write without an id.
const CHANGES: [(u64, &str); 5] =
    [(TIME, "z"), (TIME + 1, ""), (TIME + 1, "a"), (TIME + 1, "b"), (TIME + 2, "a")];

/// A page of one change, whose memo is its place.
fn page(request: &Request) -> Act {
    let Some(Kind::Statement(asked)) = &request.ops[0].kind else { return Act::Commit };
    let &Statement { after, through, reverse, may_split, .. } = asked;
    assert!(may_split);
    let through = if through == 0 { TIME + 2 } else { through };
    let is_left = |&(_, (time, id)): &(usize, (u64, &str))| match asked.after_request_id.as_deref()
    {
        Some(last) if reverse && time == through => id.as_bytes() < last,
        Some(last) if !reverse && time == after => id.as_bytes() > last,
        _ => after < time && time <= through,
    };
    let mut left = Vec::from_iter(CHANGES.into_iter().enumerate().filter(is_left));
    if reverse {
        left.reverse();
    }
    let (place, (time, id)) = left[0];
    let change =
        Change { time, request_id: id.into(), memo: place.to_string().into(), ..<_>::default() };
    let (more, is_split) = (left.len() > 1, left.get(1).is_some_and(|it| it.1.0 == time));
    let page = StatementResult {
        after,
        through,
        changes: vec![change],
        more,
        is_split,
        values: Vec::new(),
    };
    Act::Answer(OpResult { statement: Some(page.into()), ..<_>::default() })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_goes_on_within_one_time_in_either_direction() {
    join_all(drivers().map(async |it| {
        let cluster = FakeCluster::start(|_, request| page(request));
        let it = connected_to_three(it, &cluster, TIMEOUT).await;
        for (reverse, expected) in [(false, "01234"), (true, "43210")] {
            let lines = it.ok(json!(["statement", "shop", null, null, reverse])).await;
            let memos = lines.as_array().unwrap().iter().map(|line| line[2].as_str().unwrap());
            assert_eq!(String::from_iter(memos), expected, "{it}");
        }
    }))
    .await;
}
