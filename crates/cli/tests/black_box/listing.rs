//! Listing accounts, exporting them, and scanning in reverse.

use crate::harness::{Cluster, TIMEOUT, account_in};
use crate::transactions::post;
use bytes::Bytes;
use futures::future::try_join_all;
use quillmark_backup::{Reader, export_copy, list_accounts_until};
use quillmark_client::{Error, Op};
use quillmark_proto::account_hash;
use std::time::Instant;

#[tokio::test]
async fn a_listing_has_every_account_once_even_with_a_node_down() {
    let mut cluster = Cluster::launch(4, |options| options.groups = 2_000).await;
    let client = cluster.client.clone();
    let mut names: Vec<String> = (0..500).map(|number| format!("account-{number}")).collect();
    let ops = |number| match number % 3 {
        0 => vec![Op::put("a", "1"), Op::put("b", "2")],
        1 => vec![Op::add("balance", 1, None)],
        _ => vec![Op::put("a", "1"), Op::add("balance", 1, None)],
    };
    let writes = names.iter().zip(0..).map(|(name, it)| client.execute(name.clone(), ops(it)));
    try_join_all(writes).await.unwrap();
    client.execute("emptied", [Op::put("a", "1")]).await.unwrap();
    client.execute("emptied", [Op::delete("a")]).await.unwrap();
    names.sort_by_key(|name| account_hash(name.as_bytes()));
    cluster.kill(1).await;

    let (mut listed, mut token) = (Vec::new(), Some(Bytes::new()));
    while let Some(start) = token {
        let page = client.list_accounts(start, 70).await.unwrap();
        assert!(page.accounts.len() <= 70);
        listed.extend(page.accounts);
        token = Some(page.next_page_token).filter(|next| !next.is_empty());
    }
    assert_eq!(listed, names);
    assert_eq!(cluster.shell("accounts").await.succeeds(), names.join("\n") + "\n");
    assert!(matches!(client.list_accounts("token", 0).await, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn a_listing_whose_pages_are_all_late_still_has_every_account_once() {
    let cluster = Cluster::launch(3, |options| options.groups = 1_200).await;
    let mut names: Vec<String> = (0..100).map(|number| format!("account-{number}")).collect();
    try_join_all(names.iter().map(|it| cluster.client.put(it.clone(), "a", "1"))).await.unwrap();
    names.sort_by_key(|name| account_hash(name.as_bytes()));

    let reader = Reader::new(cluster.client.clone(), TIMEOUT);
    let (mut listed, mut next) = (Vec::new(), Some(0));
    // Some pages end at their limit, within a group, and others for lack of time.
    for limit in [10, 100].into_iter().cycle() {
        let Some(start) = next else { break };
        let page;
        (page, next) = list_accounts_until(&reader, &<_>::default(), start, limit, Instant::now())
            .await
            .unwrap();
        assert!(next.is_none_or(|next| next > start), "{next:?} follows {start}");
        listed.extend(page);
    }
    assert_eq!(listed, names);
}

/// A payment is acknowledged two syncs before its legs are stored. Each is its group's first write.
#[tokio::test]
async fn a_listing_and_the_export_of_a_copy_have_a_payment_that_was_just_acknowledged() {
    let cluster = Cluster::start_with(3, &["--inject-fsync-delay=100ms"]).await;
    let reader = Reader::new(cluster.client.clone(), TIMEOUT);
    for group in 1..=6 {
        let (payer, payee) = (account_in(0, "payer"), account_in(group, "payee"));
        cluster.client.transact([post(&payer, -5, None), post(&payee, 5, None)], "").await.unwrap();
        if group % 2 == 0 {
            let listed = cluster.client.list_accounts("", 0).await.unwrap().accounts;
            assert!(listed.contains(&payee.into()), "{listed:?}");
        } else {
            let (mut exported, node) = (Vec::new(), 1 + group as u32 % 3);
            export_copy(&reader, group, node, 0, &mut exported).await.unwrap();
            let line = format!(r#"{{"account":"{payee}","key":"balance","value":"5"}}"#);
            assert_eq!(str::from_utf8(&exported).unwrap().trim(), line);
        }
    }
}

#[tokio::test]
async fn an_export_gives_text_as_text_and_other_bytes_in_base64() {
    let cluster = Cluster::start(3).await;
    assert_eq!(cluster.shell("export").await.succeeds(), "");
    let ops =
        [Op::put("a\n\"é", ""), Op::add("balance", -5, None), Op::put(vec![255], vec![0, 128])];
    cluster.client.execute("shop", ops).await.unwrap();
    let expected = r#"{"account":"shop","key":"a\n\"é","value":""}
{"account":"shop","key":"balance","value":"-5"}
{"account":"shop","key_base64":"/w==","value_base64":"AIA="}
"#;
    assert_eq!(cluster.shell("export").await.succeeds(), expected);
}

#[tokio::test]
async fn a_reverse_scan_pages_from_the_last_key_to_the_first() {
    let (cluster, account) = (Cluster::start(3).await, account_in(7, "shop"));
    let op = |number: u32| match number % 2 {
        0 => Op::put(format!("{number:04}"), "1"),
        _ => Op::add(format!("{number:04}"), 1, None),
    };
    for first in (0..2_500).step_by(250) {
        cluster.client.execute(account.clone(), (first..first + 250).map(op)).await.unwrap();
    }
    let expected: String = (3..2_400).rev().map(|number| format!("{number:04}\t1\n")).collect();
    let scan = format!("scan {account} --reverse --start 0003 --end 2400");
    assert_eq!(cluster.shell(&scan).await.succeeds(), expected);
    let latest = format!("scan {account} --reverse --limit 1");
    assert_eq!(cluster.shell(&latest).await.succeeds(), "2499\t1\n");
}

#[tokio::test]
async fn accounts_of_one_hash_are_listed_in_pages_of_bounded_size() {
    let cluster = Cluster::start(3).await;
    // The hash ignores the eight bytes that follow these.
    let front = b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe";
    let name =
        |number| Bytes::from([front, format!("{number:08}").as_bytes(), &[b'x'; 224]].concat());
    let names = Vec::from_iter((0..3_100).map(name));
    assert!(names.iter().all(|it| account_hash(it) == account_hash(&names[0])));
    for some in names.chunks(100) {
        try_join_all(some.iter().map(|it| cluster.client.put(it.clone(), "a", "1"))).await.unwrap();
    }
    let (mut listed, mut token) = (Vec::new(), Some(Bytes::new()));
    while let Some(start) = token {
        let page = cluster.client.list_accounts(start, 0).await.unwrap();
        assert!(page.accounts.len() <= 3_000);
        listed.extend(page.accounts);
        token = Some(page.next_page_token).filter(|next| !next.is_empty());
    }
    assert!(listed == names);
}
