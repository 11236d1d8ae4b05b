//! What a worker asks of the store, and what bad memory can do to the answers.

use crate::fixture::*;
use bytes::Bytes;
use quillmark_model::*;
use quillmark_store::{Fault, Options};
use tempfile::tempdir;

const COPY: CopyId = CopyId::BOOTSTRAP;
const ENTRY: &[u8] = &[section::ENTRIES, 1];
const BALANCE: &[u8] = &[section::NUMBERS, 1];

fn posting(balance: u64) -> Vec<u8> {
    let mut packed = Vec::new();
    PackedChanges::push(&mut packed, ENTRY, Some(&payload(balance, 200)));
    PackedChanges::push(&mut packed, BALANCE, Some(balance.to_string().as_bytes()));
    packed
}

fn try_post(node: &Node, index: u64) -> bool {
    node.state.try_write(1, &applied(index), PackedChanges::new(&posting(index)))
}

fn text(number: u64) -> Option<Bytes> {
    Some(number.to_string().into())
}

#[test]
fn a_quiet_posting_neither_allocates_nor_waits() {
    const GROUPS: u64 = 100_000;
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let (head, packed, mut found) = (applied(2), posting(7), Vec::with_capacity(64));
    let (state, changes) = (&node.state, PackedChanges::new(&packed));
    (0..GROUPS).for_each(|group| state.write_packed(group, &head, changes));
    node.flush();
    let mut post = |group| {
        found.clear();
        assert!(!state.get_cached_into(group, COPY, &[section::ENTRIES, 2], &mut found)?);
        assert!(state.get_cached_into(group, COPY, BALANCE, &mut found)? && found == b"7");
        state.try_write(group, &head, changes).then_some(())
    };
    let mut served = 0;
    let allocated =
        allocation_counter::measure(|| served = (0..GROUPS).filter_map(&mut post).count());
    assert!(served as u64 > GROUPS / 100 * 99, "{served} were served");
    // Only new chunks and the lists of them are left.
    assert!(allocated.count_total < GROUPS / 10, "{allocated:?}");
}

#[test]
fn a_write_that_would_wait_for_room_is_refused_and_leaves_nothing() {
    let directory = tempdir().unwrap();
    let node = Node::open_with(&directory, Options { buffer_bytes: 16 << 10, ..small() }).unwrap();
    let mut index = 2;
    for _ in 0..10 {
        eventually(|| try_post(&node, index));
        while try_post(&node, index + 1) {
            index += 1;
            assert!(index < 1_000_000, "none is refused");
        }
        assert_eq!(node.state.applied(1), Some(applied(index)));
        assert_eq!(node.state.get(1, COPY, BALANCE), text(index));
    }
}

#[test]
fn a_wrong_balance_in_the_cache_shows_until_a_read_past_it_cures_it() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    eventually(|| try_post(&node, 100));
    node.state.inject(1, Fault::Miscache);
    eventually(|| node.state.get(1, COPY, BALANCE) == text(101));
    assert_eq!(node.state.get_uncached(1, COPY, BALANCE), text(100));
    assert_eq!(node.state.get(1, COPY, BALANCE), text(100));
}

#[test]
fn a_change_that_is_to_be_lost_is_not_saved_by_being_stored_on_a_worker() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    eventually(|| try_post(&node, 2));
    node.state.inject(1, Fault::Stale);
    assert!(!try_post(&node, 3));
    node.state.write_packed(1, &applied(3), PackedChanges::new(&posting(3)));
    assert_eq!(node.state.get_uncached(1, COPY, ENTRY), Some(payload(2, 200)));
    assert_eq!(node.state.get(1, COPY, BALANCE), text(3));
    eventually(|| try_post(&node, 4));
}

#[test]
fn keys_that_were_read_ahead_need_no_disk() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    node.fill(1, 20_000);
    node.flush();
    let keys = Vec::from_iter((0..20_000_u32).step_by(500).map(|it| it.to_be_bytes().to_vec()));
    let cached = || keys.iter().filter(|key| node.state.get_cached(1, COPY, key).is_some()).count();
    assert!(keys[..10].iter().all(|key| node.state.get(1, COPY, key).is_some()));
    assert!(node.state.has_waited() && cached() < keys.len() / 2);

    node.state.read_ahead(1, COPY, &keys);
    assert_eq!(cached(), keys.len());
    assert!(
        keys.iter().all(|key| node.state.get(1, COPY, key).is_some()) && !node.state.has_waited()
    );
}
