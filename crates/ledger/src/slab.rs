//! An array of fixed length that lies in huge pages if it is large enough to fill one.
//!
//! With small pages, each read of a large hash index would first miss in the page tables.

use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::MmapMut;

const HUGE_PAGE_BYTES: usize = 2 << 20;

pub(crate) enum Slab<T> {
    Small(Vec<T>),
    Large(MmapMut),
}

impl<T: Pod> Slab<T> {
    pub fn filled(item: T, len: usize) -> Self {
        let size_bytes = len * size_of::<T>();
        if size_bytes < HUGE_PAGE_BYTES {
            return Self::Small(vec![item; len]);
        }
        let map = MmapMut::map_anon(size_bytes).expect("the ledger's tables need more memory");
        // It stays in small pages if the kernel has no huge ones.
        #[cfg(target_os = "linux")]
        drop(map.advise(memmap2::Advice::HugePage));
        let mut slab = Self::Large(map);
        slab.fill(item);
        slab
    }
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self::Small(Vec::new())
    }
}

impl<T: Pod> Clone for Slab<T> {
    fn clone(&self) -> Self {
        let mut copy = Self::filled(T::zeroed(), self.len());
        copy.copy_from_slice(self);
        copy
    }
}

impl<T: Pod> Deref for Slab<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match self {
            Self::Small(items) => items,
            Self::Large(map) => bytemuck::cast_slice(map),
        }
    }
}

impl<T: Pod> DerefMut for Slab<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::Small(items) => items,
            Self::Large(map) => bytemuck::cast_slice_mut(map),
        }
    }
}
