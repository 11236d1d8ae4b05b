//! A balance is stored among the numbers however it was written.

use super::*;
use crate::{ColdNumbers, ContentChecksum, Head, HistoryRpc, Load, keys};
use quillmark_model::section::{ENTRIES, NUMBERS};
use std::cell::RefCell;

fn current() -> Group {
    let header = EntryHeader { is_second: true, is_third: true, ..EntryHeader::default() };
    Group { header, ..Group::default() }
}

impl Group {
    /// The names of the keys in a section, once the copy has been seen to add up.
    fn keys_in(&self, section: u8) -> Vec<String> {
        let (contents, mut sums) =
            (self.data.contents(0, CopyId::BOOTSTRAP), ContentChecksum::default());
        contents.iter().for_each(|(key, value)| sums.add(key, value));
        assert_eq!(Head::of(&self.head()).unwrap().sums, sums);
        let keys = contents.keys().filter(|key| key[0] == section);
        keys.map(|key| String::from_utf8(keys::split(key).unwrap().1.into()).unwrap()).collect()
    }

    fn promotions(&self) -> Vec<Request> {
        let mut cold = ColdNumbers::of(&self.head());
        self.data.contents(0, CopyId::BOOTSTRAP).iter().for_each(|(key, it)| cold.add(key, it));
        cold.into_history_rpcs().map(HistoryRpc::into_request).collect()
    }
}

#[test]
fn only_an_integer_as_an_add_would_write_it_is_put_among_the_numbers() {
    let mut group = current();
    for (value, section) in [
        ("-7", NUMBERS),
        ("07", ENTRIES),
        ("0", NUMBERS),
        ("+1", ENTRIES),
        ("5", NUMBERS),
        ("", ENTRIES),
    ] {
        group.run([Op::put("balance", value)]);
        assert_eq!(
            [ENTRIES, NUMBERS].map(|it| group.keys_in(it).len()),
            [ENTRIES, NUMBERS].map(|it| usize::from(it == section))
        );
        assert_eq!(last_result(group.run([Op::get("balance")])).value, Some(value.into()));
    }
}

#[test]
fn another_name_counts_once_it_has_been_added_to_unless_there_are_many() {
    let mut group = current();
    group.run([Op::put("credit", "1"), Op::put("note", "1")]);
    assert!(group.keys_in(NUMBERS).is_empty());
    group.run([Op::add("credit", 1, None), Op::put("credit", "9"), Op::put("note", "2")]);
    assert_eq!(group.keys_in(NUMBERS), ["credit"]);

    group.run(Vec::from_iter((0..200).map(|it| Op::add(format!("day {it}"), 1, None))));
    group.run([Op::put("note", "3"), Op::put("balance", "3")]);
    assert_eq!(group.keys_in(ENTRIES), ["note"]);
}

#[test]
fn a_restored_balance_is_among_the_numbers_and_its_load_can_be_repeated() {
    let records: Vec<(&[u8], &[u8])> = vec![(b"balance", b"5"), (b"note", b"5")];
    let load =
        Request { restore_epoch: 1, ..request([Load { records, time: 9, is_last: true }.to_op()]) };
    let mut group = current();
    group.apply(0, vec![load.clone(), load]).into_iter().for_each(|it| _ = last_result(it));
    assert_eq!([ENTRIES, NUMBERS].map(|it| group.keys_in(it)), [["note"], ["balance"]]);
}

#[test]
fn an_old_entry_leaves_a_balance_cold_until_a_promotion_that_no_client_sees() {
    let mut group = Group::default();
    let of = |account: usize, op| Request { account: account.to_string().into(), ..request([op]) };
    group.apply(0, (0..100).map(|it| of(it, Op::put("balance", it.to_string()))).collect());
    assert!(group.keys_in(NUMBERS).is_empty());

    // What is written after the scrubber has looked must stay.
    let promotions = group.promotions();
    let later = [Op::delete("balance"), Op::put("balance", "text"), Op::add("balance", 1, None)];
    group.apply(0, later.into_iter().enumerate().map(|(it, op)| of(it, op)).collect());
    let seen = |group: &mut Group| {
        let replies = group.apply(0, (0..100).map(|it| of(it, Op::scan("", "", 9))).collect());
        Vec::from_iter(replies.into_iter().map(|it| (it.version, it.outcome)))
    };
    let before = seen(&mut group);
    assert_eq!(promotions.len(), 2);
    group.apply(0, [promotions.clone(), promotions].concat());
    assert_eq!([ENTRIES, NUMBERS].map(|it| group.keys_in(it).len()), [1, 98]);
    assert!(seen(&mut group) == before && group.promotions().is_empty());
}

/// Every lookup waits for the disk, unless it was read ahead.
#[derive(Default)]
struct Cold {
    ahead: RefCell<Vec<Vec<u8>>>,
    waits: RefCell<(usize, bool)>,
}

impl Data for Cold {
    fn applied(&self, _: u64) -> Option<Applied> {
        None
    }

    fn get(&self, _: u64, _: CopyId, key: &[u8]) -> Option<Bytes> {
        if !self.ahead.borrow().iter().any(|it| it == key) {
            self.waits.replace_with(|it| (it.0 + 1, true));
        }
        None
    }

    fn has_waited(&self) -> bool {
        std::mem::take(&mut self.waits.borrow_mut().1)
    }

    fn read_ahead(&self, _: u64, _: CopyId, keys: &[Vec<u8>]) {
        self.ahead.borrow_mut().extend_from_slice(keys);
    }

    fn scan(&self, _: u64, _: CopyId, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
    }

    fn is_unreadable(&self, _: u64) -> bool {
        false
    }

    fn set_unreadable(&self, _: u64, _: bool) {}

    fn write_packed(&self, _: u64, _: &Applied, _: quillmark_model::PackedChanges<'_>) {}

    fn install(&self, _: u64, _: &Applied) {}

    fn destroy(&self, _: u64) {}
}

#[test]
fn cold_reads_and_writes_wait_for_the_disk_once_for_many_keys() {
    let requests = |op: fn(String) -> Op| {
        Vec::from_iter((0..100).map(|it| request([op(format!("key {it}"))])))
    };
    let (stored, mut cache) = (&Group::default().head(), Cache::default());
    let [reading, writing] = &[(); 2].map(|()| Cold::default());
    let stack = Stack { data: reading, group: 0, stored, drafts: &[], is_careful: false };

    let (mut context, reads) = (stack.open(&mut cache), requests(Op::get));
    for place in 0..reads.len() {
        context.read_ahead(&reads[place..]);
        context.read(&reads[place]).unwrap();
    }
    drop(context);
    let entry = with_data(encode(Batch::new(0, requests(|key| Op::put(key, "value")))));
    let context = Stack { data: writing, ..stack }.open(&mut cache);
    context.draft(stored.position.index + 1, &entry, |_, _| ()).unwrap();
    assert_eq!([reading, writing].map(|it| it.waits.borrow().0), [2, 2]);
}
