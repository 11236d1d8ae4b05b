//! What `quillmark cluster recover` says of transactions.

use crate::data::{change, transact};
use quillmark_proto::{Intent, Leg, Survivor, Survivors};
use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

pub(super) const AUDIT: &str = "A transaction that was under way, or among the lost writes, may have lost a leg. \
                                Run `quillmark audit`, which lists any such, and with --repair balances the books.";

const UNDECIDED: &str =
    "Their copies hold these undecided transactions, which will be finished or undone:";
const UNCONFIRMED: &str = "Their copies hold these transactions, which may never have committed. Their legs there will be made, \
                          and any other that is missing will follow, at a later time:";

/// Prints the intents of these groups' surviving copies, and the payments at the ends of their logs.
pub(super) fn print(answers: &[Survivors], groups: &BTreeSet<u64>) {
    print!("{}", listing(answers, groups));
}

fn listing(answers: &[Survivors], groups: &BTreeSet<u64>) -> String {
    let survivors =
        || answers.iter().flat_map(|it| &it.survivors).filter(|it| groups.contains(&it.group));
    let section = |heading: &str, of: fn(&Survivor) -> &Vec<Intent>| {
        let all = survivors()
            .flat_map(|it| of(it).iter().map(|intent| ((it.group, intent.vote), intent)));
        let lines = BTreeMap::from_iter(all)
            .into_iter()
            .map(|((group, _), it)| format!("  {}\n", line(group, it)));
        let lines = String::from_iter(lines);
        if lines.is_empty() { lines } else { format!("{heading}\n{lines}") }
    };
    let text = section(UNDECIDED, |it| &it.intents) + &section(UNCONFIRMED, |it| &it.payments);
    match survivors().map(|it| it.intents_left_out).sum::<u32>() {
        0 => text,
        more => format!("{text}  and {more} more\n"),
    }
}

pub(super) fn line(group: u64, Intent { request_id, vote, transact, home, .. }: &Intent) -> String {
    let legs = words(transact.as_ref().map_or(&[], |it| &it.legs));
    let rest = if home.is_empty() {
        String::new()
    } else {
        format!(", begun on {}", word(home, !is_plain(home)))
    };
    format!("group {group}, time {vote}, id {}{rest}:{legs}", change::hex(request_id))
}

/// What the legs would change, as arguments for `quillmark transact` in a shell.
fn words(legs: &[Leg]) -> String {
    let spell = |word: &dyn Fn(&[u8]) -> String| {
        let leg = |it: &Leg| {
            let ops = String::from_iter(it.ops.iter().map(|op| transact::spell(op, word)));
            let verb = if it.currency.is_empty() { "" } else { " currency " };
            format!(" on {}{verb}{}{ops}", word(&it.account), it.currency)
        };
        legs.iter().filter(|it| it.writes()).map(leg).collect::<String>()
    };
    let are_plain = Cell::new(true);
    let plain = spell(&|bytes| {
        are_plain.set(are_plain.get() && is_plain(bytes));
        word(bytes, false)
    });
    if are_plain.get() { plain } else { format!(" --escaped{}", spell(&|bytes| word(bytes, true))) }
}

/// Whether it is text that can be shown as it is, and would not be taken for a flag.
fn is_plain(bytes: &[u8]) -> bool {
    str::from_utf8(bytes)
        .is_ok_and(|it| crate::support::names::flaw(it).is_none() && !it.starts_with('-'))
}

fn word(bytes: &[u8], is_escaped: bool) -> String {
    let text = match bytes {
        _ if !is_escaped => String::from_utf8_lossy(bytes).into(),
        [b'-', rest @ ..] => format!(r"\x2d{}", rest.escape_ascii()),
        _ => bytes.escape_ascii().to_string(),
    };
    format!("'{}'", text.replace('\'', r"'\''"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;
    use quillmark_proto::Op;

    #[derive(Parser)]
    struct Transact {
        #[command(flatten)]
        arguments: crate::data::transact::Arguments,
    }

    #[test]
    fn a_payment_at_the_end_of_a_survivors_log_is_listed_with_all_its_legs() {
        let leg = |account, delta| Leg::new(account, [Op::add("balance", delta, None)]);
        let legs = vec![leg("payer", -7), leg("shop", 7)];
        let transact = Some(quillmark_proto::Transact { legs, ..<_>::default() });
        let payments =
            vec![Intent { request_id: vec![10].into(), vote: 9, transact, ..<_>::default() }];
        let survivors = vec![Survivor { group: 3, payments, ..<_>::default() }];
        let answers = [Survivors { survivors, ..<_>::default() }];
        let line = "group 3, time 9, id 0a: on 'payer' add 'balance' -7 on 'shop' add 'balance' 7";
        assert_eq!(listing(&answers, &[3].into()), format!("{UNCONFIRMED}\n  {line}\n"));
        assert_eq!(listing(&answers, &[4].into()), "");
    }

    #[test]
    fn a_printed_leg_that_is_pasted_into_a_shell_is_the_same_leg() {
        let texts = [r"CORP\alice", r#"it's "$HOME" `é`"#, "--memo", "-", "on", "a\n\t\r\\n'\""];
        for name in texts.map(str::as_bytes).into_iter().chain([&b"\0\xff\\x41"[..]]) {
            let legs = [
                Leg::new(name, [Op::put(name, name)]),
                Leg::new(r"b\n", [Op::add(name, -5, None)]),
            ];
            let script = format!(r"printf '%s\0' transact{}", words(&legs));
            let output = std::process::Command::new("sh").args(["-c", &script]).output().unwrap();
            let pasted = Transact::try_parse_from(
                str::from_utf8(&output.stdout).unwrap().split_terminator('\0'),
            );
            assert_eq!(pasted.unwrap().arguments.legs().unwrap(), legs, "{script}");
        }
    }
}
