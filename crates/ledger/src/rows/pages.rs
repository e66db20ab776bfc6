//! An array that grows without moving, takes memory only where it is written, and lies in huge pages.
//!
//! With small pages, each read of a table of gigabytes would first miss in the page tables.

use std::marker::PhantomData;
use std::ops::{Index, IndexMut};

use bytemuck::Pod;
use memmap2::MmapMut;

/// Items in one mapping. Any even size of item then fills whole huge pages.
const EXTENT_ITEMS: usize = 1 << 20;

pub(super) struct Pages<T> {
    /// `None` once it has been released.
    extents: Vec<Option<MmapMut>>,
    len: usize,
    items: PhantomData<T>,
}

impl<T: Pod> Pages<T> {
    pub fn zeroed(len: usize) -> Self {
        let extents = (0..len.div_ceil(EXTENT_ITEMS)).map(Self::map).map(Some).collect();
        Self { extents, len, items: PhantomData }
    }

    fn map(extent: usize) -> MmapMut {
        let size_bytes = EXTENT_ITEMS * size_of::<T>();
        let map = MmapMut::map_anon(size_bytes).expect("the ledger's tables need more memory");
        #[cfg(target_os = "linux")]
        {
            // A small array stays in small pages. So does any if the kernel has no huge ones.
            let start = if extent == 0 { 2 << 20 } else { 0 };
            _ = map.advise_range(memmap2::Advice::HugePage, start, size_bytes - start);
        }
        map
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        let index = self.len;
        if index == self.extents.len() * EXTENT_ITEMS {
            self.extents.push(Some(Self::map(self.extents.len())));
        }
        self.len += 1;
        self[index] = item;
    }

    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    /// Frees memory that holds only items before `index`. They must never be read again.
    pub fn release_before(&mut self, index: usize) {
        self.extents[..index / EXTENT_ITEMS].fill_with(|| None);
    }

    /// All items, in runs of `count` but for the last. That must be a power of two, up to 2^20.
    pub fn runs_mut(&mut self, count: usize) -> impl Iterator<Item = &mut [T]> {
        let len = self.len;
        self.extents.iter_mut().zip((0..len).step_by(EXTENT_ITEMS)).flat_map(move |(map, first)| {
            let items = bytemuck::cast_slice_mut(map.as_mut().expect("none was released"));
            items[..EXTENT_ITEMS.min(len - first)].chunks_mut(count)
        })
    }
}

impl<T: Pod> Index<usize> for Pages<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        debug_assert!(index < self.len);
        let map = self.extents[index / EXTENT_ITEMS].as_ref().expect("it was not released");
        bytemuck::from_bytes(&map[index % EXTENT_ITEMS * size_of::<T>()..][..size_of::<T>()])
    }
}

impl<T: Pod> IndexMut<usize> for Pages<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        debug_assert!(index < self.len);
        let map = self.extents[index / EXTENT_ITEMS].as_mut().expect("it was not released");
        let start = index % EXTENT_ITEMS * size_of::<T>();
        bytemuck::from_bytes_mut(&mut map[start..][..size_of::<T>()])
    }
}

impl<T: Pod> Clone for Pages<T> {
    fn clone(&self) -> Self {
        let copy = |(extent, map): (usize, &Option<MmapMut>)| {
            let items = self.len.saturating_sub(extent * EXTENT_ITEMS).min(EXTENT_ITEMS);
            let (used, mut copy) = (&map.as_ref()?[..items * size_of::<T>()], Self::map(extent));
            copy[..used.len()].copy_from_slice(used);
            Some(copy)
        };
        Self { extents: self.extents.iter().enumerate().map(copy).collect(), ..*self }
    }
}
