//! An open store with small files, and ways to tamper with a closed one.

use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::*;
use quillmark_store::{Job, Log, OpenError, Options, Recovered, Sink, State, Store, Write};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    fs,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

const SECTOR: usize = 512;
pub(crate) const PAGE: usize = 4096;
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const REPLICA: ReplicaId = ReplicaId(1 << 20 | 1);
pub(crate) const SUCCESSOR: ReplicaId = ReplicaId(2 << 20 | 1);

pub(crate) struct Node {
    pub(crate) state: State,
    pub(crate) log: Log<u64>,
    pub(crate) recovered: Recovered,
    pub(crate) done: mpsc::Receiver<u64>,
    /// While this is locked, no commit can finish.
    pub(crate) finishing: Arc<Mutex<()>>,
    pub(crate) store: Store,
}

struct Channel {
    done: mpsc::Sender<u64>,
    finishing: Arc<Mutex<()>>,
}

impl Sink<u64> for Channel {
    fn synced(&self, done: &mut Vec<u64>) {
        drop(self.finishing.lock());
        done.drain(..).for_each(|job| _ = self.done.send(job));
    }
}

pub(crate) fn small() -> Options {
    Options { log_file_bytes: 256 << 10, checkpoint_bytes: 512 << 10, ..Options::new(1) }
}

impl Node {
    pub(crate) fn open(path: impl AsRef<Path>) -> Node {
        Node::open_with(path, small()).unwrap()
    }

    pub(crate) fn open_with(path: impl AsRef<Path>, options: Options) -> Result<Node, OpenError> {
        let (store, recovered) = Store::open(path, options, Arc::default())?;
        let (sender, done) = mpsc::channel();
        let finishing = Arc::default();
        let log = store.start_log(Channel { done: sender, finishing: Arc::clone(&finishing) });
        Ok(Node { state: store.state(), log, recovered, done, finishing, store })
    }

    pub(crate) fn sync(&self, write: Write) {
        self.log.submit(vec![Job { write, urgency: Urgency::Quiet, then: 0 }]);
        self.done.recv_timeout(TIMEOUT).unwrap();
    }

    /// Logs entry `index` of `group`.
    pub(crate) fn append(&self, group: GroupId, index: u64, bytes: usize) {
        self.sync(Write::Record(group, LogRecord::Tail(tail(index, bytes))));
    }

    /// Gives `group` a bootstrap copy that holds `keys` incompressible values.
    pub(crate) fn fill(&self, group: GroupId, keys: u32) {
        let value = || Some((0..100).map(|_| rand::random::<u8>()).collect());
        let changes: Vec<_> = (0..keys).map(|key| (key.to_be_bytes().to_vec(), value())).collect();
        self.state.write(group, &applied(2), &changes);
    }

    pub(crate) fn contents(&self, group: GroupId, copy: CopyId) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut pairs = Vec::new();
        self.state.scan(group, copy, &[], &[0xff; 8], &mut |key, value| {
            pairs.push((key.to_vec(), value.to_vec()));
            true
        });
        pairs
    }

    /// Stages the current copy of `from` as a copy of `to`, durably.
    pub(crate) fn stage(&self, from: GroupId, to: GroupId) -> Applied {
        let (mut reader, mut staging) = (self.state.snapshot(from).unwrap(), self.state.stage(to));
        while let Some(chunk) = reader.next_chunk(64 << 10).unwrap() {
            staging.write_chunk(&chunk).unwrap();
        }
        let staged = Applied { copy: staging.copy(), ..reader.applied().clone() };
        let (sender, durable) = mpsc::channel();
        staging.finish(move || sender.send(()).unwrap());
        durable.recv_timeout(TIMEOUT).unwrap();
        staged
    }

    /// The same, and logs it, so that a restart keeps it until it is installed.
    pub(crate) fn stage_for_good(&self, from: GroupId, to: GroupId) -> Applied {
        let staged = self.stage(from, to);
        let restore = Some(Box::new(staged.clone()));
        let record = Tail { restore, entries: <_>::default(), ..tail(3, 0) };
        self.sync(Write::Record(to, LogRecord::Tail(record)));
        staged
    }

    /// Makes the state store durable.
    pub(crate) fn flush(&self) {
        let (sender, flushed) = mpsc::channel();
        self.state.engine().after_flush(Duration::ZERO, move || sender.send(()).unwrap());
        flushed.recv_timeout(TIMEOUT).unwrap();
    }

    /// Overwrites all of group 1 with the values of the next round, durably. Returns that round.
    pub(crate) fn overwrite(&self) -> u64 {
        let round = self.round() + 1;
        let changes = values_of(round).into_iter().map(|(key, value)| (key, Some(value.into())));
        self.state.write(1, &applied(round), &Vec::from_iter(changes));
        self.flush();
        round
    }

    /// The round that group 1 holds, which must be whole.
    pub(crate) fn checked_round(&self) -> u64 {
        assert!(self.contents(1, CopyId::BOOTSTRAP) == values_of(self.round()));
        assert_eq!(self.state.tables().damaged_files(), 0);
        self.round()
    }

    fn round(&self) -> u64 {
        self.state.applied(1).map_or(0, |it| it.position.index)
    }

    pub(crate) fn recovered_tail(&self, group: GroupId) -> &Tail {
        match &self.recovered.groups[&group].record {
            Some(LogRecord::Tail(tail)) => tail,
            other => panic!("group {group} has {other:?}"),
        }
    }
}

/// They cannot be compressed. Their size differs between rounds, so that tables outgrow some spares and fall short of others.
pub(crate) fn values_of(round: u64) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut random = StdRng::seed_from_u64(round);
    let bytes = random.random_range(400..600);
    let pair =
        |key: u32| (key.to_be_bytes().to_vec(), (0..bytes).map(|_| random.random()).collect());
    (0..if round == 0 { 0 } else { 2_000 }).map(pair).collect()
}

/// Small tables, whose spares are never freed for their age.
pub(crate) fn keeping_spares() -> Options {
    Options { state_file_bytes: Some(256 << 10), idle_spare_lifetime: Duration::MAX, ..small() }
}

/// The files of deleted tables in the store at `directory`.
pub(crate) fn spares(directory: impl AsRef<Path>) -> Vec<PathBuf> {
    let is_spare = |it: &PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("SPARE-");
    files(directory.as_ref().join("state"), "").into_iter().filter(is_spare).collect()
}

pub(crate) fn payload(index: u64, bytes: usize) -> Bytes {
    format!("entry {index:08};").bytes().chain(std::iter::repeat(b'.')).take(bytes).collect()
}

pub(crate) fn tail(index: u64, bytes: usize) -> Tail {
    Tail {
        replica: REPLICA,
        hard_state: HardState { term: 1, vote: None, commit: index - 1 },
        restore: None,
        first_index: index,
        entries: vec![Entry { term: 1, kind: EntryKind::Requests, data: payload(index, bytes) }]
            .into(),
    }
}

pub(crate) fn applied(index: u64) -> Applied {
    Applied {
        replica: REPLICA,
        copy: CopyId::BOOTSTRAP,
        position: Position { index, term: 1 },
        membership: Membership::bootstrap([REPLICA].into_iter().collect()),
        summary: Bytes::new(),
    }
}

#[track_caller]
pub(crate) fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "the condition never held");
        thread::sleep(Duration::from_millis(5));
    }
}

/// The files in `directory` that end in `extension`, in order.
pub(crate) fn files(directory: impl AsRef<Path>, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> =
        paths.filter(|path| path.to_string_lossy().ends_with(extension)).collect();
    paths.sort();
    paths
}

pub(crate) fn size(directory: impl AsRef<Path>, extension: &str) -> u64 {
    files(directory, extension).iter().flat_map(fs::metadata).map(|file| file.len()).sum()
}

/// Replaces `to` with a copy of the tree `from`.
pub(crate) fn copy_tree(from: impl AsRef<Path>, to: impl AsRef<Path>) {
    let _ = fs::remove_dir_all(&to);
    fs::create_dir_all(&to).unwrap();
    for path in files(from, "") {
        let target = to.as_ref().join(path.file_name().unwrap());
        if path.is_dir() { copy_tree(path, target) } else { _ = fs::copy(path, target).unwrap() }
    }
}

/// Gives the store in `directory` another format, and leaves out the checksum.
pub(crate) fn set_format(directory: impl AsRef<Path>, format: u32) {
    let path = directory.as_ref().join("identity");
    let text = fs::read_to_string(&path).unwrap();
    let fields = text.split_once('\n').unwrap().1.split_once("checksum").unwrap().0;
    fs::write(path, format!("quillmark {format}\n{fields}")).unwrap();
}

pub(crate) fn format_of(directory: impl AsRef<Path>) -> u32 {
    let text = fs::read_to_string(directory.as_ref().join("identity")).unwrap();
    text.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// Where in a file of the log the commit lies that ends with `data`, and has little else.
pub(crate) fn commit_around(contents: &[u8], data: &[u8]) -> Option<Range<usize>> {
    memchr::memmem::find(contents, data).map(|start| start / PAGE * PAGE..start + data.len())
}

pub(crate) fn flip_byte(path: &Path, offset: usize) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[!byte[0]], offset as u64).unwrap();
}

/// Puts some sectors of `file` back as they were. Returns whether that changed more than the zeros
/// that pad a commit to the end of its page.
pub(crate) fn tear(file: &Path, mut before: Vec<u8>, random: &mut StdRng) -> bool {
    let after = fs::read(file).unwrap();
    before.resize(after.len(), 0);
    let sectors = before.chunks(SECTOR).zip(after.chunks(SECTOR));
    let mixed: Vec<_> = sectors.map(|(old, new)| if random.random() { old } else { new }).collect();
    fs::write(file, mixed.concat()).unwrap();
    mixed.concat().iter().zip(&after).any(|(mixed, &written)| written != 0 && *mixed != written)
}

#[track_caller]
pub(crate) fn assert_incomplete(directory: impl AsRef<Path>) {
    for _ in 0..2 {
        let error = Node::open_with(&directory, small()).err();
        assert!(matches!(error, Some(OpenError::Incomplete { .. })), "{error:?}");
    }
}

#[track_caller]
pub(crate) fn assert_damaged(directory: impl AsRef<Path>) {
    for _ in 0..2 {
        let error = Node::open_with(&directory, small()).err();
        assert!(matches!(error, Some(OpenError::Damaged(_))), "{error:?}");
    }
}

/// One of the kernel's counts of this thread's reads and writes.
pub(crate) fn thread_io(name: &str) -> u64 {
    let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
    counters.lines().find_map(|line| line.strip_prefix(name)).unwrap()[2..].parse().unwrap()
}
