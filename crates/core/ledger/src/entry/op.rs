//! Operations as an entry holds them: just as prost encodes a list of them in a message's first field.
//!
//! A leader encodes them anew, so no trace of a client's encoder is left. Stored outcomes have digests
//! of these very bytes, which can therefore never change.

use crate::encoding::{Reader, Writer, framed, string_key, unzigzag, varint_key, zigzag};
use bytes::Bytes;
use prost::encoding::encoded_len_varint;
use quillmark_proto::{Expect, Hold, Op, OpenAccount, Release, Scan, SetRules, op::Kind};

const GET: u8 = string_key(1);
const PUT: u8 = string_key(2);
const DELETE: u8 = string_key(3);
const ADD: u8 = string_key(4);
const EXPECT: u8 = string_key(5);
const SCAN: u8 = string_key(6);
const LOAD: u8 = string_key(14);
const STEP: u8 = string_key(15);

/// An operation whose keys and values are borrowed.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum OpRef<'a> {
    Get {
        key: &'a [u8],
    },
    Put {
        key: &'a [u8],
        value: &'a [u8],
    },
    Delete {
        key: &'a [u8],
    },
    Add {
        key: &'a [u8],
        delta: i64,
        floor: Option<i64>,
    },
    Expect {
        key: &'a [u8],
        value: Option<&'a [u8]>,
    },
    Scan {
        start: &'a [u8],
        end: &'a [u8],
        limit: u32,
        reverse: bool,
    },
    Load(&'a [u8]),
    Step(&'a [u8]),
    /// These four are only ever in a leg, and so reach an entry within a step.
    OpenAccount(&'a OpenAccount),
    SetRules(&'a SetRules),
    Hold(&'a Hold),
    Release(&'a Release),
    /// One that no entry may hold.
    Malformed,
}

/// Encoded operations. A malformed one is the last.
#[derive(Clone, Copy)]
pub(crate) struct Ops<'a>(pub(super) Reader<'a>);

impl<'a> Iterator for Ops<'a> {
    type Item = OpRef<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<OpRef<'a>> {
        let key = self.0.byte()?;
        let op = self.0.string().filter(|_| key == string_key(1)).and_then(OpRef::parse);
        Some(op.unwrap_or_else(|| {
            self.0 = Reader(&[]);
            OpRef::Malformed
        }))
    }
}

impl<'a> From<&'a Op> for OpRef<'a> {
    #[inline]
    fn from(op: &'a Op) -> OpRef<'a> {
        match &op.kind {
            Some(Kind::Get(it)) => OpRef::Get { key: &it.key },
            Some(Kind::Put(it)) => OpRef::Put { key: &it.key, value: &it.value },
            Some(Kind::Delete(it)) => OpRef::Delete { key: &it.key },
            Some(Kind::Add(it)) => OpRef::Add { key: &it.key, delta: it.delta, floor: it.floor },
            Some(Kind::Expect(it)) => OpRef::Expect { key: &it.key, value: it.value.as_deref() },
            &Some(Kind::Scan(Scan { ref start, ref end, limit, reverse })) => {
                OpRef::Scan { start, end, limit, reverse }
            }
            Some(Kind::Load(load)) => OpRef::Load(load),
            Some(Kind::Step(step)) => OpRef::Step(step),
            Some(Kind::OpenAccount(it)) => OpRef::OpenAccount(it),
            Some(Kind::SetRules(it)) => OpRef::SetRules(it),
            Some(Kind::Hold(it)) => OpRef::Hold(it),
            Some(Kind::Release(it)) => OpRef::Release(it),
            Some(Kind::Transact(_) | Kind::Statement(_) | Kind::GetAccount(_)) | None => {
                OpRef::Malformed
            }
        }
    }
}

impl From<OpRef<'_>> for Op {
    fn from(op: OpRef<'_>) -> Op {
        let own = Bytes::copy_from_slice;
        match op {
            OpRef::Get { key } => Op::get(own(key)),
            OpRef::Put { key, value } => Op::put(own(key), own(value)),
            OpRef::Delete { key } => Op::delete(own(key)),
            OpRef::Add { key, delta, floor } => Op::add(own(key), delta, floor),
            OpRef::Expect { key, value } => {
                Kind::Expect(Expect { key: own(key), value: value.map(own) }).into()
            }
            OpRef::Scan { start, end, limit, reverse } => {
                Kind::Scan(Scan { start: own(start), end: own(end), limit, reverse }).into()
            }
            OpRef::Load(load) => Kind::Load(own(load)).into(),
            OpRef::Step(step) => Kind::Step(own(step)).into(),
            _ => Op::default(),
        }
    }
}

/// The fields of an operation that are encoded: strings in the first two, and numbers in the last three.
#[derive(Default)]
struct Fields<'a> {
    strings: [Option<&'a [u8]>; 2],
    numbers: [Option<u64>; 3],
}

impl<'a> OpRef<'a> {
    /// Whether it changes a key whatever that holds.
    #[inline]
    pub(crate) fn replaces(self) -> bool {
        matches!(self, OpRef::Put { .. } | OpRef::Delete { .. })
    }

    #[inline(always)]
    fn parse(encoded: &'a [u8]) -> Option<OpRef<'a>> {
        let mut op = Reader(encoded);
        let (kind, mut body) = (op.byte()?, Reader(op.string().filter(|_| op.0.is_empty())?));
        match kind {
            LOAD => return Some(OpRef::Load(body.0)),
            STEP => return Some(OpRef::Step(body.0)),
            _ => {}
        }
        let key = string_field(&mut body, 1)?.unwrap_or_default();
        let op = match kind {
            GET => OpRef::Get { key },
            PUT => OpRef::Put { key, value: string_field(&mut body, 2)?.unwrap_or_default() },
            DELETE => OpRef::Delete { key },
            ADD => OpRef::Add {
                key,
                delta: varint_field(&mut body, 2)?.map_or(0, unzigzag),
                floor: varint_field(&mut body, 3)?.map(unzigzag),
            },
            EXPECT => OpRef::Expect { key, value: string_field(&mut body, 2)? },
            SCAN => OpRef::Scan {
                start: key,
                end: string_field(&mut body, 2)?.unwrap_or_default(),
                limit: varint_field(&mut body, 3)?.unwrap_or(0).try_into().ok()?,
                reverse: varint_field(&mut body, 4)?.is_some_and(|it| it != 0),
            },
            _ => return None,
        };
        body.0.is_empty().then_some(op)
    }

    /// Appends it to a list.
    #[inline]
    pub(super) fn encode(self, out: &mut Vec<u8>) {
        let given = |string: &'a [u8]| (!string.is_empty()).then_some(string);
        let nonzero = |number: u64| (number != 0).then_some(number);
        let keyed = |key, value| Fields { strings: [given(key), value], ..Fields::default() };
        match self {
            OpRef::Get { key } => keyed(key, None).encode(GET, out),
            OpRef::Put { key, value } => keyed(key, given(value)).encode(PUT, out),
            OpRef::Delete { key } => keyed(key, None).encode(DELETE, out),
            OpRef::Add { key, delta, floor } => {
                let numbers = [nonzero(zigzag(delta)), floor.map(zigzag), None];
                Fields { numbers, ..keyed(key, None) }.encode(ADD, out);
            }
            OpRef::Expect { key, value } => keyed(key, value).encode(EXPECT, out),
            OpRef::Scan { start, end, limit, reverse } => {
                let numbers = [None, nonzero(limit.into()), nonzero(reverse.into())];
                Fields { numbers, ..keyed(start, given(end)) }.encode(SCAN, out);
            }
            OpRef::Load(bytes) | OpRef::Step(bytes) => {
                begin(if matches!(self, OpRef::Load(_)) { LOAD } else { STEP }, bytes.len(), out);
                out.extend_from_slice(bytes);
            }
            _ => out.extend_from_slice(&[string_key(1), 0]),
        }
    }

    /// Roughly its size when encoded, and seldom less.
    #[inline]
    pub(super) fn usual_bytes(self) -> usize {
        match self {
            OpRef::Get { key } | OpRef::Delete { key } | OpRef::Load(key) | OpRef::Step(key) => {
                9 + key.len()
            }
            OpRef::Put { key, value } => 15 + key.len() + value.len(),
            OpRef::Add { key, .. } => 31 + key.len(),
            OpRef::Expect { key, value } => 15 + key.len() + value.map_or(0, <[u8]>::len),
            OpRef::Scan { start, end, .. } => 20 + start.len() + end.len(),
            _ => 2,
        }
    }
}

impl Fields<'_> {
    #[inline(always)]
    fn encode(self, kind: u8, out: &mut Vec<u8>) {
        let strings = self.strings.map(|it| it.map_or(0, |it| framed(it.len())));
        let numbers = self.numbers.map(|it| it.map_or(0, |it| 1 + encoded_len_varint(it)));
        begin(kind, strings.iter().sum::<usize>() + numbers.iter().sum::<usize>(), out);
        for (field, string) in [1, 2].into_iter().zip(self.strings) {
            if let Some(string) = string {
                out.push(string_key(field));
                out.string(string);
            }
        }
        for (field, number) in [2, 3, 4].into_iter().zip(self.numbers) {
            if let Some(number) = number {
                out.push(varint_key(field));
                out.varint(number);
            }
        }
    }
}

#[inline]
fn begin(kind: u8, length: usize, out: &mut Vec<u8>) {
    out.push(string_key(1));
    out.varint(framed(length) as u64);
    out.push(kind);
    out.varint(length as u64);
}

#[inline(always)]
fn string_field<'a>(message: &mut Reader<'a>, field: u8) -> Option<Option<&'a [u8]>> {
    if message.skip(string_key(field)) { message.string().map(Some) } else { Some(None) }
}

#[inline]
fn varint_field(message: &mut Reader<'_>, field: u8) -> Option<Option<u64>> {
    if message.skip(varint_key(field)) { message.varint().map(Some) } else { Some(None) }
}
