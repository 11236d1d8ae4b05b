//! What an import makes of its lines, with no cluster.

use super::*;
use quillmark_proto::KeyChange;

const TIME: u64 = 1_700_000_000_000_000_000;

/// The bank pays the shop 5, three times.
fn payments() -> Vec<Change> {
    let change = |number: i64, account: &'static str, delta: i64| Change {
        account: account.into(),
        time: TIME + number as u64,
        request_id: vec![number as u8; 16].into(),
        accounts: 2,
        keys: vec![KeyChange {
            key: "balance".into(),
            value: Some((number * delta).to_string().into()),
            delta: Some(delta),
            delta_sum: None,
        }],
        ..Change::default()
    };
    (1..=3).flat_map(|number| [change(number, "bank", -5), change(number, "shop", 5)]).collect()
}

/// The name of the restore, which stands for all that it would write, and the number of changes.
async fn import(changes: Vec<Change>, through: Option<u64>) -> Result<(String, u64)> {
    let mut replay = Replay::new(None, through, TIME + 100)?;
    replay.begin_file("lines".into());
    (1..).zip(changes).try_for_each(|(line, change)| replay.add(line, change))?;
    replay.verify(&Tally::default()).await.map(|(verified, count)| (verified.name, count))
}

#[tokio::test]
async fn neither_order_nor_repeats_nor_later_lines_change_the_result() {
    let mut twice = [payments(), payments()].concat();
    twice.reverse();
    let whole = import(payments(), None).await.unwrap();
    assert_eq!((import(twice, None).await.unwrap(), whole.1), (whole.clone(), 6));
    let earlier = import(payments()[..4].into(), None).await.unwrap();
    assert_eq!(import(payments()[..5].into(), Some(TIME + 2)).await.unwrap(), earlier);
    assert_ne!(earlier.0, whole.0);
}

#[tokio::test]
async fn the_earliest_fault_is_named_by_its_line() {
    type Fault = fn(&mut Vec<Change>);
    let faults: [(Fault, &str); 10] = [
        (
            |it| _ = it.remove(3),
            "line 3: its write changed 2 accounts, but the files have the lines of 1",
        ),
        (
            |it| _ = it.drain(2..4),
            "line 3: in the account `bank`, the key `balance` held -5, so adding -5 cannot leave -15",
        ),
        (|it| _ = it.drain(..2), "line 1: in the account `bank`, the key `balance` held nothing"),
        (
            |it| it[5].keys[0].value = None,
            "line 6: in the account `shop`, the key `balance` held 10, so adding 5 cannot leave nothing",
        ),
        (
            |it| it.push(Change { memo: "other".into(), ..it[1].clone() }),
            "line 7: in the account `shop`, lines, line 2 has the same time",
        ),
        (|it| it[4].time += 1_000, "line 5: its time is yet to come"),
        (|it| it[1].time = 1_700_000_000, "line 2: its time must be in nanoseconds"),
        (|it| it[0].request_id.clear(), "line 1: `request_id` must be 16 bytes"),
        (
            |it| it[0].keys[0].key = "quillmark/rules".into(),
            "line 1: the key `quillmark/rules` does not hold",
        ),
        (
            |it| {
                (it[2].time, it[3].time) = (TIME + 1, TIME + 1);
                it[3].keys[0].delta = None;
            },
            "line 4: in the account `shop`, another change of the key `balance` has the same time",
        ),
    ];
    for (fault, words) in faults {
        let mut changes = payments();
        fault(&mut changes);
        let error = import(changes, None).await.unwrap_err().to_string();
        assert!(error.starts_with(&format!("lines, {words}")), "{error}");
    }
    assert!(import(Vec::new(), None).await.is_err());
}

#[tokio::test]
async fn rules_and_holds_that_the_servers_could_not_have_left_are_refused() {
    const DUE: &str = "quillmark/due/00000000000000000077/stay";
    let sound = [
        ("balance", "100"),
        ("quillmark/rules", "EUR open 0"),
        ("quillmark/hold/stay", "open 50 10 77"),
        (DUE, "40"),
        ("quillmark/held", "40"),
    ];
    let line = |step: u64, keys: &[(&'static str, Option<&'static str>)]| Change {
        account: "alice".into(),
        time: TIME + step,
        accounts: 1,
        keys: Vec::from_iter(keys.iter().map(|&(key, value)| KeyChange {
            key: key.into(),
            value: value.map(Into::into),
            ..KeyChange::default()
        })),
        ..Change::default()
    };
    let then = async |keys: &[_]| {
        let first = line(1, &sound.map(|(key, value)| (key, Some(value))));
        import(vec![first, line(2, keys)], None).await
    };
    let voided = ("quillmark/hold/stay", Some("voided 50 10 77"));
    then(&[voided, (DUE, None), ("quillmark/held", Some("0"))]).await.unwrap();
    for (key, words) in [
        (("balance", Some("1.50")), "must be a whole number"),
        ((DUE, None), "an open hold needs the key"),
        ((DUE, Some("50")), "to hold 40"),
        (voided, "is left of no open hold"),
        (("quillmark/held", Some("much")), "must hold 40"),
        (("quillmark/held", None), "must hold 40"),
        (("quillmark/rules", None), "it has no rules"),
    ] {
        let error = then(&[key]).await.unwrap_err().to_string();
        assert!(error.starts_with("lines, line 2: ") && error.contains(words), "{error}");
    }
}
