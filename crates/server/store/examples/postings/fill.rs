//! Loads full groups by the way that a move would bring them.

use crate::{
    ACCOUNTS, Arguments, CHUNK_BYTES, OPENING_BALANCE, account, flush, known_key, usage::Usage,
};
use bytes::Bytes;
use quillmark_ledger::{Batch, Cache, Ledger, MemoryData};
use quillmark_model::{Applied, Change, CopyId, Data, Membership, Position, ReplicaId};
use quillmark_proto::{Op, Request};
use quillmark_store::{ChunkBuilder, State};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::{iter, sync::mpsc, thread, time::Instant};

pub(crate) const REPLICA: ReplicaId = ReplicaId(1 << 20 | 1);
/// The key and value of the entry that stands for all those of an account.
const PLACEHOLDER: &[u8] = b"?";

pub(crate) fn fill(state: &State, arguments: &Arguments) {
    let (started, before) = (Instant::now(), Usage::now());
    let (sender, durable) = mpsc::channel();
    thread::scope(|scope| {
        for first in 0..arguments.threads {
            let sender = sender.clone();
            let groups = (first..arguments.groups).step_by(arguments.threads as usize);
            scope.spawn(move || groups.for_each(|group| load(state, group, arguments, &sender)));
        }
        drop(sender);
        durable.iter().for_each(|(group, applied)| state.install(group, &applied));
    });
    flush(state);
    let (used, keys) = (Usage::now().since(before), arguments.groups * arguments.entries);
    println!(
        "filled {keys} entries in {:.1?}: {:.2} µs of CPU and {:.0} bytes written for each",
        started.elapsed(),
        used.cpu.as_secs_f64() * 1e6 / keys as f64,
        used.written_bytes as f64 / keys as f64,
    );
}

fn load(state: &State, group: u64, arguments: &Arguments, done: &mpsc::Sender<(u64, Applied)>) {
    let (summary, outline) = outline(group);
    let mut random = SmallRng::seed_from_u64(group);
    let each = arguments.entries.div_ceil(ACCOUNTS) as usize;
    let mut pool = Vec::new();
    let mut places = Vec::new();
    for (key, value) in outline {
        let value = value.expect("nothing was deleted");
        if value != PLACEHOLDER {
            places.push((pool.len(), key.len(), value.len()));
            pool.extend(key.iter().chain(&value));
            continue;
        }
        let prefix = &key[..key.len() - PLACEHOLDER.len()];
        let mut heads: Vec<u64> = (0..each).map(|_| random.next_u64()).collect();
        heads.sort_unstable();
        for (number, head) in (0..).zip(heads) {
            places.push((pool.len(), prefix.len() + arguments.key_bytes, arguments.value_bytes));
            pool.extend_from_slice(prefix);
            let start = pool.len();
            pool.extend(head.to_be_bytes().iter().take(arguments.key_bytes));
            let rest = pool.len();
            pool.resize(start + arguments.key_bytes + arguments.value_bytes, 0);
            random.fill_bytes(&mut pool[rest..]);
            if arguments.overwrite {
                let key = known_key(group, number, arguments);
                pool[start..][..key.len()].copy_from_slice(&key);
            }
        }
    }
    let pair =
        |&(start, key, value): &(usize, _, usize)| pool[start..][..key + value].split_at(key);
    let mut pairs: Vec<_> = places.iter().map(pair).collect();
    pairs.sort_by_key(|&(key, _)| key);

    let mut pairs = pairs.into_iter().peekable();
    let chunks = iter::from_fn(|| {
        let mut chunk = ChunkBuilder::default();
        while pairs.next_if(|&pair| chunk.add(pair, CHUNK_BYTES)).is_some() {}
        chunk.finish()
    });
    let mut staging = state.stage(group);
    chunks.for_each(|chunk| staging.write_chunk(&chunk).expect("it is intact"));
    let (done, copy) = (done.clone(), staging.copy());
    staging.finish(move || {
        let (position, membership) =
            (Position::BOOTSTRAP, Membership::bootstrap([REPLICA; 3].into()));
        _ = done.send((group, Applied { replica: REPLICA, copy, position, membership, summary }));
    });
}

/// What the ledger makes of a group whose accounts each have a balance and one entry.
fn outline(group: u64) -> (Bytes, Vec<Change>) {
    let ops = vec![Op::put(PLACEHOLDER, PLACEHOLDER), Op::add("balance", OPENING_BALANCE, None)];
    let open = |number| Request {
        account: account(group, number),
        ops: ops.clone(),
        ..Request::default()
    };
    let (data, mut cache) = (MemoryData::default(), Cache::default());
    let mut ledger = Ledger::open(&data, group, CopyId::BOOTSTRAP, &[], &mut cache);
    ledger.apply(&Batch::new(0, (0..ACCOUNTS).map(open).collect()), drop);
    ledger.close()
}
