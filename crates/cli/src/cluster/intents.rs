//! What `quillmark cluster recover` says of transactions.

use crate::change;
use quillmark_proto::{Intent, Leg, Op, Survivors, op::Kind};
use std::collections::{BTreeMap, BTreeSet};

pub(super) const AUDIT: &str = "A transaction that was under way, or among the lost writes, may have lost a leg. \
                                Run `quillmark audit`, which lists any such.";

/// Prints the intents of these groups' surviving copies.
pub(super) fn print(answers: &[Survivors], groups: &BTreeSet<u64>) {
    let survivors =
        || answers.iter().flat_map(|it| &it.survivors).filter(|it| groups.contains(&it.group));
    let intents = survivors()
        .flat_map(|it| it.intents.iter().map(|intent| ((it.group, intent.vote), intent)));
    let intents = BTreeMap::from_iter(intents);
    if !intents.is_empty() {
        println!(
            "Their copies hold these undecided transactions, which will be finished or undone:"
        );
    }
    for ((group, vote), Intent { request_id, transact, home, .. }) in intents {
        let legs: String = transact.iter().flat_map(|it| &it.legs).map(leg).collect();
        let rest =
            if home.is_empty() { String::new() } else { format!(", begun on {}", word(home)) };
        println!("  group {group}, time {vote}, id {}{rest}:{legs}", change::hex(request_id));
    }
    if let more @ 1.. = survivors().map(|it| it.intents_left_out).sum::<u32>() {
        println!("  and {more} more");
    }
}

/// What it would change, in the words of `quillmark transact`.
fn leg(Leg { account, ops }: &Leg) -> String {
    let words = |op: &Op| match &op.kind {
        Some(Kind::Put(it)) => format!(" put {} {}", word(&it.key), word(&it.value)),
        Some(Kind::Delete(it)) => format!(" delete {}", word(&it.key)),
        Some(Kind::Add(it)) => format!(" add {} {}", word(&it.key), it.delta),
        _ => String::new(),
    };
    format!(" on {}{}", word(account), ops.iter().map(words).collect::<String>())
}

/// It stays text if it is pasted into a shell.
fn word(bytes: &[u8]) -> String {
    format!("'{}'", crate::output::shown(bytes).replace('\'', r"'\''"))
}
