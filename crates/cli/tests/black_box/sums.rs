//! Trial balances by currency and by prefix.

use crate::harness::Cluster;
use futures::future::try_join_all;
use quillmark_client::Op;
use quillmark_proto::SumRequest;

#[tokio::test]
async fn a_trial_balance_never_adds_one_currency_to_another() {
    let cluster = Cluster::start(3).await;
    let sum = async |words: &str| cluster.shell(&format!("trial-balance {words}")).await;
    cluster.shell("transfer usd/alice jpy/bob 100 --no-floor").await.succeeds();
    let before = cluster.client.now().await.unwrap().time;
    for line in [
        "usd/alice --currency USD",
        "jpy/bob --currency JPY",
        "eur/bank --currency EUR --no-floor",
        "eur/carol --currency EUR",
    ] {
        cluster.shell(&format!("account open {line}")).await.succeeds();
    }
    cluster.shell("transfer eur/bank eur/carol 7 --currency EUR").await.succeeds();
    // A survey skips a group of this size once it must read the entries, as it must for such a balance.
    for is_large in [false, true] {
        assert_eq!(sum("").await.succeeds(), "100 JPY\n-100 USD\n");
        sum("--check").await.exits_with(1, "out by 100 JPY, and by -100 USD");
        assert_eq!(sum("--currency USD").await.succeeds(), "-100\n");
        assert_eq!(sum("--currency EUR --check").await.succeeds(), "0\n");
        assert_eq!(sum("--prefix eur/c").await.succeeds(), "7\n");
        assert_eq!(sum(&format!("--check --at {before}")).await.succeeds(), "0\n");
        let sums = cluster
            .client
            .sum(SumRequest { prefix: "usd/".into(), ..<_>::default() })
            .await
            .unwrap()
            .sums;
        assert_eq!(
            Vec::from_iter(sums.iter().map(|it| (&*it.currency, &*it.sum, it.accounts))),
            [("USD", "-100", 1)]
        );
        if !is_large {
            let group = cluster.client.map().group_of(b"usd/alice");
            let filler = crate::harness::account_in(group, "filler");
            for keys in Vec::from_iter(0..75).chunks(15) {
                let put =
                    |key| cluster.client.put(filler.clone(), format!("{key}"), vec![0; 60_000]);
                try_join_all(keys.iter().map(put)).await.unwrap();
            }
            cluster.client.execute(filler, [Op::put("balance", "00")]).await.unwrap();
        }
    }
    cluster.shell("add stray balance 5").await.succeeds();
    sum("--prefix stray --check").await.exits_with(1, "out by 5 (no currency)");
    sum("points --currency EUR").await.exits_with(2, "only the key `balance`");
    cluster.shell("put stray balance much").await.succeeds();
    sum("").await.fails_with("`stray` does not hold a number");
    assert_eq!(sum("--currency USD").await.succeeds(), "-100\n");
}
