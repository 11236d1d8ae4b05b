//! When a node may tell a backup that a group is as an earlier backup has it.

use futures::TryStreamExt;
use quillmark_backup::{Leader, Server, Source};
use quillmark_model::section::ENTRIES;
use quillmark_proto::{
    Credentials, ReadGroupsRequest, Revision, WantedGroup, account_hash, piece::Kind,
};
use std::{io, sync::Arc};
use tokio::runtime::Handle;

/// A node whose copy has one key. Its version is the same whatever that holds.
#[derive(Clone, Copy)]
struct Node {
    copy: u64,
    balance: &'static str,
}

impl Source for Node {
    type Copy = Node;

    fn freeze(&self, _: u64) -> Option<Node> {
        Some(*self)
    }

    async fn confirm_membership(&self, _: u64) -> Option<Leader> {
        Some(Leader::default())
    }

    fn applied(&self, _: u64) -> Option<u64> {
        Some(1)
    }

    fn index(_: &Node) -> u64 {
        1
    }

    fn may_serve(&self, _: u64, _: &Node) -> bool {
        true
    }

    fn id(copy: &Node) -> u64 {
        copy.copy
    }

    fn summary(_: &Node) -> &[u8] {
        &[]
    }

    fn scan(
        copy: &Node,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        let hash = account_hash(b"alice").to_be_bytes();
        let key = [&[ENTRIES][..], &hash, b"\0\x05alice\0balance"].concat();
        if (start..end).contains(&&key[..]) {
            visit(&key, copy.balance.as_bytes());
        }
        Ok(())
    }

    async fn pace(&self, _: usize) {}

    fn clock(&self) -> impl Fn() -> u64 + Send + Sync + 'static {
        quillmark_proto::unix_micros
    }

    fn own_port(&self) -> (Option<String>, Option<Credentials>) {
        (None, None)
    }
}

/// The last piece that `node` sends.
async fn read(server: &Server, node: Node, known: Option<Revision>) -> Kind {
    let groups = vec![WantedGroup { group: 0, min_version: 0, known }];
    let request = ReadGroupsRequest { groups, ..<_>::default() };
    let pieces = server.read_groups(Arc::new(node), request, Arc::new(|_| Some(Box::new(()))));
    let pieces: Vec<_> = pieces.unwrap().try_collect().await.unwrap();
    pieces.into_iter().filter_map(|piece| piece.kind).next_back().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_damaged_copy_sent_is_not_kept_once_a_repair_or_a_restart_has_mended_it() {
    let (server, restarted) = (Server::new(Handle::current()), Server::new(Handle::current()));
    let Kind::End(damaged) = read(&server, Node { copy: 0, balance: "900" }, None).await else {
        panic!("it was not sent")
    };
    for (server, copy) in [(&server, 1), (&restarted, 0)] {
        let last = read(server, Node { copy, balance: "100" }, Some(damaged)).await;
        assert!(matches!(last, Kind::End(_)), "{last:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_copy_with_the_same_contents_is_not_sent_and_is_read_only_once() {
    let (server, other) = (Server::new(Handle::current()), Server::new(Handle::current()));
    let node = Node { copy: 0, balance: "100" };
    let Kind::End(first) = read(&server, node, None).await else { panic!("it was not sent") };
    let Kind::Unchanged(second) = read(&other, node, Some(first)).await else {
        panic!("it was sent")
    };
    let unread = Node { balance: "would differ", ..node };
    assert_eq!(read(&other, unread, Some(second)).await, Kind::Unchanged(second));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_read_from_damaged_memory_is_not_kept_once_that_damage_has_gone() {
    let server = Server::new(Handle::current());
    let mut known = None;
    // The same node agrees with itself for as long as the damage lasts, which proves nothing.
    for _ in 0..3 {
        let last = read(&server, Node { copy: 0, balance: "900" }, known).await;
        let (Kind::End(revision) | Kind::Unchanged(revision)) = last else { panic!("{last:?}") };
        known = Some(revision);
    }
    let last = read(&server, Node { copy: 0, balance: "100" }, known).await;
    assert!(matches!(last, Kind::End(_)), "{last:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_of_two_copies_that_have_agreed_is_read_again() {
    let (server, other) = (Server::new(Handle::current()), Server::new(Handle::current()));
    let node = Node { copy: 0, balance: "100" };
    let Kind::End(first) = read(&server, node, None).await else { panic!("it was not sent") };
    let Kind::Unchanged(second) = read(&other, node, Some(first)).await else {
        panic!("it was sent")
    };
    let unread = Node { balance: "would differ", ..node };
    assert_eq!(read(&server, unread, Some(second)).await, Kind::Unchanged(second));
}
