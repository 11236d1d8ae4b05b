//! An object pool: buffers and records that each thread keeps for reuse, so that a write allocates
//! next to nothing.

use quillmark_model::Visit;
use std::{
    cell::Cell,
    hash::{Hash, Hasher},
    ops::{Deref, DerefMut},
    thread::LocalKey,
};

/// An entry of a hot group needs less. What a larger one has grown is given back.
pub(crate) const MAX_KEPT_BYTES: usize = 512 << 10;

/// Where a thread keeps its spares.
pub struct FreeList<T>(Cell<Option<Box<Spare<T>>>>);

#[derive(Default)]
struct Spare<T> {
    value: T,
    next: Option<Box<Spare<T>>>,
    /// How many follow it.
    depth: usize,
}

/// What can be [`Pooled`].
pub trait Reusable: Default + 'static {
    /// How many spares a thread keeps. One is enough for what is used only within a draft.
    const MAX_SPARES: usize = 1;
    /// One that holds more memory than this is freed.
    const MAX_BYTES: usize = MAX_KEPT_BYTES;

    /// Where this thread keeps them.
    fn free_list() -> &'static LocalKey<FreeList<Self>>;

    /// Makes it as good as a new one, and returns roughly the memory that it holds.
    fn clear(&mut self) -> usize;

    /// Shows `visit` the empty memory that it holds, as far as that is usually filled.
    fn visit_room(&self, _: &impl Visit) {}
}

/// An empty `T` on the heap, which goes to the free list of the thread that drops it.
pub struct Pooled<T: Reusable>(Option<Box<Spare<T>>>);

impl<T> FreeList<T> {
    /// One that holds nothing.
    pub const fn empty() -> FreeList<T> {
        FreeList(Cell::new(None))
    }
}

impl<T: Reusable> Pooled<T> {
    /// Shows `visit` the room in the next that this thread will take, and the one after that
    /// itself.
    #[inline]
    pub fn visit_next(visit: &impl Visit) {
        T::free_list().with(|FreeList(first)| {
            let Some(spare) = first.take() else { return };
            spare.value.visit_room(visit);
            spare.next.as_deref().inspect(|&next| visit.visit(next));
            first.set(Some(spare));
        });
    }
}

impl<T: Reusable> Default for Pooled<T> {
    #[inline]
    fn default() -> Self {
        #[cold]
        fn allocate<T: Default>() -> Box<Spare<T>> {
            Box::default()
        }
        let spare = T::free_list().with(|FreeList(first)| {
            let mut spare = first.take()?;
            first.set(spare.next.take());
            Some(spare)
        });
        Pooled(Some(spare.unwrap_or_else(allocate)))
    }
}

impl<T: Reusable> Drop for Pooled<T> {
    fn drop(&mut self) {
        let Some(mut spare) = self.0.take_if(|it| it.value.clear() <= T::MAX_BYTES) else { return };
        // A thread that is ending has no free list.
        _ = T::free_list().try_with(|FreeList(first)| {
            let next = first.take();
            spare.depth = next.as_ref().map_or(0, |it| it.depth + 1);
            if spare.depth >= T::MAX_SPARES {
                return first.set(next);
            }
            spare.next = next;
            first.set(Some(spare));
        });
    }
}

impl<T: Reusable> Deref for Pooled<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0.as_ref().expect("it is held until it is dropped").value
    }
}

impl<T: Reusable> DerefMut for Pooled<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0.as_mut().expect("it is held until it is dropped").value
    }
}

impl<T: Reusable + Hash> Hash for Pooled<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl Reusable for Vec<u8> {
    fn free_list() -> &'static LocalKey<FreeList<Self>> {
        thread_local!(static FREE_LIST: FreeList<Vec<u8>> = const { FreeList::empty() });
        &FREE_LIST
    }

    #[inline]
    fn clear(&mut self) -> usize {
        self.truncate(0);
        self.capacity()
    }
}
