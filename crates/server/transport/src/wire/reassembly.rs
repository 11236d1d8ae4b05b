//! Joins the pieces in a link's frames back into control messages and Raft messages.

use super::{
    ITEM_LIMIT, Violation,
    class::{Class, PREFIX},
    record,
};
use bytes::Bytes;
use quillmark_model::{Envelope, IncarnationStamp};
use std::{borrow::Cow, mem, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A link keeps room for so many messages between its frames.
const KEPT_MESSAGES: usize = 256;

/// The items that one frame completed. None of them shares memory with the frame.
#[derive(Debug)]
pub(crate) struct Delivery {
    pub(crate) stamp: IncarnationStamp,
    pub(crate) control_messages: Vec<Bytes>,
    pub(crate) messages: Vec<Envelope>,
}

/// The receiving end of one link.
pub(crate) struct Reassembly {
    /// The start of each class's unfinished item, with its prefix.
    unfinished: [Vec<u8>; Class::ALL.len()],
    /// A permit for each of those bytes, from a budget that all links share.
    held: OwnedSemaphorePermit,
    /// Empty room for the next frame's messages.
    spare: Vec<Envelope>,
}

impl Reassembly {
    pub(crate) fn new(budget: Arc<Semaphore>) -> Reassembly {
        let held = budget.try_acquire_many_owned(0).expect("the budget is never closed");
        Reassembly { unfinished: Default::default(), held, spare: Vec::new() }
    }

    /// Takes in the next frame. After an error the link is of no further use.
    pub(crate) fn accept(&mut self, payload: &[u8]) -> Result<Delivery, Violation> {
        let (pieces, stamp) = split(payload)?;
        let messages = mem::take(&mut self.spare);
        let mut delivery = Delivery { stamp, control_messages: Vec::new(), messages };
        for (class, mut piece) in Class::ALL.into_iter().zip(pieces) {
            while let Some(item) = next_item(&mut self.unfinished[class as usize], &mut piece)? {
                if class.carries_control() {
                    delivery.control_messages.push(Bytes::from(item.into_owned()).slice(PREFIX..));
                } else {
                    delivery.messages.push(record::decode(&item[PREFIX..])?);
                }
            }
        }
        self.settle_budget()?;
        Ok(delivery)
    }

    /// Takes back the vector of a [`Delivery`], for the next.
    pub(crate) fn reuse(&mut self, mut messages: Vec<Envelope>) {
        messages.clear();
        messages.shrink_to(KEPT_MESSAGES);
        self.spare = messages;
    }

    fn settle_budget(&mut self) -> Result<(), Violation> {
        let needed: usize = self.unfinished.iter().map(Vec::len).sum();
        let held = self.held.num_permits();
        if needed < held {
            drop(self.held.split(held - needed));
        } else if needed > held {
            let more = self.held.semaphore().clone().try_acquire_many_owned((needed - held) as u32);
            self.held.merge(more.map_err(|_| Violation::OverBudget)?);
        }
        Ok(())
    }
}

fn split(mut payload: &[u8]) -> Result<([&[u8]; Class::ALL.len()], IncarnationStamp), Violation> {
    let mut pieces = [&[][..]; _];
    for piece in &mut pieces {
        let (length, rest) = payload.split_first_chunk().ok_or(Violation::Malformed)?;
        let length = u16::from_le_bytes(*length).into();
        (*piece, payload) = rest.split_at_checked(length).ok_or(Violation::Malformed)?;
    }
    Ok((pieces, whole(postcard::take_from_bytes(payload))?))
}

/// A decoded value, if it used up its bytes exactly.
fn whole<T>(decoded: postcard::Result<(T, &[u8])>) -> Result<T, Violation> {
    match decoded {
        Ok((value, [])) => Ok(value),
        _ => Err(Violation::Malformed),
    }
}

/// The next item with its prefix, or `None` once the rest of `piece` has gone into `unfinished`.
fn next_item<'a>(
    unfinished: &mut Vec<u8>,
    piece: &mut &'a [u8],
) -> Result<Option<Cow<'a, [u8]>>, Violation> {
    if unfinished.is_empty()
        && let Some(item) = piece.split_off(..known_size(piece)?)
    {
        return Ok(Some(Cow::Borrowed(item)));
    }
    loop {
        let missing = known_size(unfinished)? - unfinished.len();
        if missing == 0 {
            return Ok(Some(Cow::Owned(mem::take(unfinished))));
        }
        if piece.is_empty() {
            return Ok(None);
        }
        let (taken, rest) = piece.split_at(missing.min(piece.len()));
        unfinished.extend_from_slice(taken);
        *piece = rest;
    }
}

/// The size of the item that begins with `start`, or of just its prefix while that is incomplete.
fn known_size(start: &[u8]) -> Result<usize, Violation> {
    let length = start.first_chunk().map_or(0, |prefix| u32::from_le_bytes(*prefix) as usize);
    if length > ITEM_LIMIT {
        return Err(Violation::TooLong(length));
    }
    Ok(PREFIX + length)
}
