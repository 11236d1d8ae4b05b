//! Buffers that each thread keeps from one draft to the next, so that working one out allocates nothing.

use std::{
    cell::Cell,
    ops::{Deref, DerefMut},
    thread::LocalKey,
};

/// An entry of a hot group needs less. What a larger one has grown is given back.
pub(crate) const MAX_KEPT_BYTES: usize = 512 << 10;

/// Where a thread keeps its spare.
pub(crate) type Shelf<T> = Cell<Option<Box<T>>>;

pub(crate) trait Reusable: Default + 'static {
    fn shelf() -> &'static LocalKey<Shelf<Self>>;

    /// Makes it equal to a new one, and returns roughly the memory that it holds.
    fn clear(&mut self) -> usize;
}

/// An empty `T`, which returns to its thread's shelf.
pub(crate) struct Lease<T: Reusable>(Option<Box<T>>);

impl<T: Reusable> Default for Lease<T> {
    fn default() -> Self {
        Lease(Some(T::shelf().take().unwrap_or_default()))
    }
}

impl<T: Reusable> Drop for Lease<T> {
    fn drop(&mut self) {
        T::shelf().set(self.0.take_if(|it| it.clear() <= MAX_KEPT_BYTES));
    }
}

impl<T: Reusable> Deref for Lease<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("it is held until it is dropped")
    }
}

impl<T: Reusable> DerefMut for Lease<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect("it is held until it is dropped")
    }
}

impl Reusable for Vec<u8> {
    fn shelf() -> &'static LocalKey<Shelf<Self>> {
        thread_local!(static SHELF: Shelf<Vec<u8>> = const { Shelf::new(None) });
        &SHELF
    }

    fn clear(&mut self) -> usize {
        self.truncate(0);
        self.capacity()
    }
}
