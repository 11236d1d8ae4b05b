//! Drafts, sums, state hashes and proofs.

use super::*;
use crate::{Adoption, ContentChecksum, Draft, Head, Proof, prove, weight_of};
use proptest::{collection::vec, prelude::*};
use quillmark_model::{Entry, StateHash};

/// A copy that holds its drafts until it is told to store them.
struct Copy {
    data: MemoryData,
    drafts: Vec<crate::Pooled<Draft>>,
    cache: Cache,
}

impl Copy {
    fn new() -> Copy {
        let mut old = Group::default();
        old.apply_entry(Bytes::new());
        old.data.write(0, &Applied { summary: Bytes::new(), ..old.data.applied(0).unwrap() }, &[]);
        Copy::of(old)
    }

    fn of(group: Group) -> Copy {
        Copy { data: group.data, drafts: Vec::new(), cache: Cache::default() }
    }

    fn draft(&mut self, command: Command) -> (Option<StateHash>, Vec<Reply>) {
        self.try_draft(&command, true).unwrap()
    }

    fn try_draft(
        &mut self,
        command: &Command,
        may_wait: bool,
    ) -> Option<(Option<StateHash>, Vec<Reply>)> {
        let (stored, mut replies) = (self.data.applied(0).unwrap(), Vec::new());
        let (data, drafts) = (&self.data, &self.drafts[..]);
        let stack = Stack { data, group: 0, stored: &stored, drafts, is_careful: false };
        let (index, entry) =
            (stack.head().position.index + 1, command.to_entry(1, Default::default()));
        let mut context = stack.open(&mut self.cache);
        if !may_wait {
            context.stay_in_memory();
        }
        let (draft, findings) =
            context.draft(index, &entry, |_, it| replies.extend(it.map(EncodedReply::decode)))?;
        self.drafts.push(draft);
        Some((findings.state_hash, replies))
    }

    fn store(&mut self) {
        self.drafts.drain(..).for_each(|it| self.data.write_packed(0, &it.applied, it.changes()));
    }

    fn write(&mut self, ops: impl Into<Vec<Op>>) -> Option<StateHash> {
        let (state_hash, _) = self.draft(Command::Writes(Batch::new(1, vec![request(ops)])));
        self.store();
        state_hash
    }

    fn tamper(&self, key: &str, value: Option<&'static str>) {
        let change = (crate::entry_key(b"shop", key.as_bytes()), value.map(Bytes::from));
        self.data.write(0, &self.data.applied(0).unwrap(), &[change]);
    }

    fn prove(&self) -> Proof {
        let (contents, mut found) =
            (self.data.contents(0, CopyId::BOOTSTRAP), ContentChecksum::default());
        contents.iter().for_each(|(key, value)| found.add(key, value));
        prove(&self.data.applied(0).unwrap(), found)
    }
}

fn op() -> impl Strategy<Value = Op> {
    let key = || (b'a'..b'f').prop_map(|it| vec![it]);
    prop_oneof![
        (key(), 0..3u8).prop_map(|(key, value)| Op::put(key, value.to_string())),
        key().prop_map(Op::delete),
        key().prop_map(Op::get),
        key().prop_map(Op::expect_missing),
        (key(), -2..3i64).prop_map(|(key, delta)| Op::add(key, delta, Some(0))),
        (key(), key(), 0..4u32).prop_map(|(start, end, limit)| Op::scan(start, end, limit)),
        (key(), 0..4u32).prop_map(|(end, limit)| Op::scan_reverse("", end, limit)),
    ]
}

proptest! {
    #[test]
    fn stacked_drafts_work_out_what_stored_ones_do_and_always_add_up(
        entries in vec((vec((0..40u128, vec(op(), 1..4)), 0..8), any::<(bool, bool)>()), 1..25),
    ) {
        let (mut prompt, mut late) = (Copy::new(), Copy::new());
        for (time, (writes, (is_stored, is_evicted))) in (1..).zip(entries) {
            let write = |(id, ops)| Request { ops, ..deposit(id, time + id as u64 % 5) };
            let command = Command::Writes(Batch::new(time, writes.into_iter().map(write).collect()));
            prop_assert_eq!(prompt.draft(command.clone()), late.draft(command));
            prompt.store();
            prop_assert_eq!(prompt.prove(), Proof::Sound);
            if is_stored {
                late.store();
            }
            if is_evicted {
                late.cache = Cache::default();
            }
        }
        late.store();
        prop_assert_eq!(late.prove(), Proof::Sound);
    }

    #[test]
    fn a_draft_that_may_not_wait_works_out_the_same_or_has_no_effect(
        entries in vec((vec((0..60u128, vec(op(), 1..3)), 0..8), any::<(bool, bool)>()), 1..25),
    ) {
        let (mut patient, mut hasty) = (Copy::new(), Copy::new());
        for (time, (writes, (is_stored, is_cached))) in (1..).zip(entries) {
            let ahead = |id| if id % 20 == 0 { 100_000_000 } else { id as u64 % 5 };
            let write = |(id, ops)| Request { ops, ..deposit(id, time + ahead(id)) };
            let command = Command::Writes(Batch::new(time, writes.into_iter().map(write).collect()));
            hasty.data.set_cached(is_cached);
            let result = hasty.try_draft(&command, false).or_else(|| hasty.try_draft(&command, true));
            prop_assert_eq!(result, patient.try_draft(&command, true));
            if is_stored {
                hasty.store();
            }
        }
    }
}

#[test]
fn a_record_that_is_changed_lost_or_added_shows_even_once_it_is_written_over() {
    for (key, value) in [("key", Some("other")), ("key", None), ("new", Some("value"))] {
        let [mut sound, mut damaged] = [Copy::new(), Copy::new()];
        assert_eq!(
            sound.write([Op::put("key", "value")]),
            damaged.write([Op::put("key", "value")])
        );
        damaged.tamper(key, value);
        let proof = damaged.prove();
        assert!(matches!(proof, Proof::Damaged(_)));
        assert_eq!(sound.write([Op::put("far", "1")]), damaged.write([Op::put("far", "1")]));
        assert_ne!(sound.write([Op::put(key, "1")]), damaged.write([Op::put(key, "1")]));
        assert_eq!((sound.prove(), damaged.prove()), (Proof::Sound, proof));
    }
}

#[test]
fn a_miss_costs_a_busy_group_no_index() {
    let mut copy = Copy::new();
    let deposits = |time: u64| {
        let ids = (0..9).map(|it| u128::from(time * 10 + it));
        Command::Writes(Batch::new(time, ids.map(|id| deposit(id, time + 1)).collect()))
    };
    for time in 1..5 {
        assert!(copy.try_draft(&deposits(time), false).is_some());
        copy.store();
        copy.data.set_cached(false);
        assert!(copy.try_draft(&deposits(time + 1), false).is_none());
        copy.data.set_cached(true);
    }
}

#[test]
fn receipts_differ_if_only_the_replies_do() {
    let [sound, damaged] = [None, Some("other")].map(|damage| {
        let mut copy = Copy::new();
        copy.write([Op::put("key", "value")]);
        damage.inspect(|_| copy.tamper("key", damage));
        copy.write([Op::get("key"), Op::put("far", "1")])
    });
    assert_ne!(sound, damaged);
}

#[test]
fn no_changed_bit_of_a_head_passes_or_is_built_on() {
    let mut copy = Copy::new();
    copy.write([Op::add("balance", 100, None)]);
    let good = copy.data.applied(0).unwrap();
    let flipped = (0..good.summary.len() * 8).map(|bit| {
        let mut summary = good.summary.to_vec();
        summary[bit / 8] ^= 1 << (bit % 8);
        Applied { summary: summary.into(), ..good.clone() }
    });
    let moved = Applied { position: Position { term: 2, ..good.position }, ..good.clone() };
    let membership = Membership { epoch: 2, ..good.membership.clone() };
    for bad in flipped.chain([moved, Applied { membership, ..good.clone() }]) {
        let mut copy = Copy { data: copy.data.clone(), ..Copy::new() };
        copy.data.allow_malformed();
        copy.data.write(0, &bad, &[]);
        assert_eq!(copy.prove(), Proof::BadHead);
        copy.draft(Command::BeginTerm);
        assert!(copy.data.is_unreadable(0));
    }
}

#[test]
fn no_changed_bit_of_an_entry_passes() {
    let membership = Membership::bootstrap([ReplicaId::new(1, 1)][..].into());
    let agreed = Some(StateHash { position: Position::BOOTSTRAP, hash: 7 });
    let writes = Command::Writes(Batch::new(1, vec![deposit(1, 100)]));
    for command in [writes, Command::Prune(9), Command::Configure(membership)] {
        let good = command.to_entry(
            1,
            crate::EntryHeader {
                agreed,
                is_short: false,
                is_second: false,
                is_third: false,
                time: 5,
            },
        );
        assert_eq!(Command::decode(&good).unwrap().command, command);
        assert!(Command::is_intact(&good) && Command::agreed_in(&good) == agreed);
        for bit in 0..good.data.len() * 8 {
            let mut data = good.data.to_vec();
            data[bit / 8] ^= 1 << (bit % 8);
            let bad = Entry { data: data.into(), ..good.clone() };
            assert!(!Command::is_intact(&bad) && Command::decode(&bad).is_none(), "bit {bit}");
        }
    }
}

#[test]
fn an_older_copy_has_one_surplus_at_every_index_and_adds_up_once_that_is_adopted() {
    let mut old = Group { is_old: true, ..Group::default() };
    old.run([Op::put("key", "value"), Op::add("balance", 5, None)]);
    old.apply(1, (0..20).map(|id| deposit(id, 100)).collect());
    let mut copy = Copy::of(old);
    assert_eq!((copy.draft(Command::BeginTerm).0, copy.prove()), (None, Proof::Unadopted(None)));
    copy.write([Op::delete("key")]);
    let Proof::Unadopted(Some(adoption)) = copy.prove() else { panic!("{:?}", copy.prove()) };
    copy.draft(Command::Prune(200));
    copy.write([Op::add("balance", 1, None)]);
    assert_eq!(copy.prove(), Proof::Unadopted(Some(adoption)));
    for adoption in [adoption, adoption, Adoption { after: 7, ..adoption }] {
        copy.draft(Command::Adopt(adoption));
        copy.store();
        assert_eq!(copy.prove(), Proof::Sound);
    }
    let sums = Head::of(&copy.data.applied(0).unwrap()).unwrap().sums;
    assert_eq!(sums.contents(), weight_of(b"shop", b"balance", b"26"));
}

#[test]
fn two_reads_that_find_the_same_for_different_keys_have_different_checksums() {
    let mut copy = Copy::new();
    copy.write([Op::put("key", "value")]);
    let (data, stored) = (&copy.data, &copy.data.applied(0).unwrap());
    let mut context =
        Stack { data, group: 0, stored, drafts: &[], is_careful: false }.open(&mut copy.cache);
    let [one, other] = ["missing", "mossing"].map(|key| {
        context.read(&request([Op::get(key)])).map(|(it, sum)| (it.decode(), sum)).unwrap()
    });
    assert!(one.0 == other.0 && one.1 != other.1);
}

#[test]
fn no_entry_with_a_damaged_mark_passes_for_one_of_an_older_format() {
    use quillmark_model::{Membership, ReplicaId};
    let voters = [1, 2, 3].map(|node| ReplicaId::new(node, 1));
    for command in [Command::Configure(Membership::bootstrap(voters.into())), Command::Prune(1)] {
        let entry = command.to_entry(1, Default::default());
        for mark in (0..=u8::MAX).filter(|&it| it != entry.data[0]) {
            let data = [&[mark], &entry.data[1..]].concat().into();
            assert!(!Command::is_intact(&Entry { data, ..entry.clone() }), "{command:?} {mark}");
        }
    }
}
