//! mimalloc, behind a cache from which a thread reuses the block that it freed last.
//!
//! mimalloc hands out the other free blocks of a page before one that was just freed. Each operator allocates its arrays
//! anew for each batch, so it would write nearly all of them to memory that has left the processor's cache.
//!
//! Invariant: a block of up to [`MAX_CACHED_BLOCK_BYTES`] has the full size of its class, whichever thread allocated it.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::RefCell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

const MAX_CACHED_BLOCK_BYTES: usize = 1 << 20;
const CLASS_COUNT: usize = compute_class(MAX_CACHED_BLOCK_BYTES).0 + 1;
const BLOCKS_PER_CLASS: usize = 32;
/// The blocks that a larger cache would add have left the processor's cache too.
const MAX_CACHED_BYTES: usize = 4 << 20;
/// The cache takes at most one part in this many of a worker's memory.
const MEMORY_DIVISOR: usize = 256;

/// Returns the index and the size of the class of `byte_count`, which is positive. The sizes are the multiples of 16 up
/// to 128, and then four for each doubling.
const fn compute_class(byte_count: usize) -> (usize, usize) {
    let shift = ((byte_count - 1) | 64).ilog2() as usize - 2;
    let step_index = (byte_count - 1) >> shift;
    (4 * (shift - 4) + step_index, (step_index + 1) << shift)
}

/// Returns the index of the class of `layout`, and the layout of its blocks.
#[inline(always)]
fn find_class(layout: Layout) -> Option<(usize, Layout)> {
    let (class_index, block_bytes) = (layout.size() <= MAX_CACHED_BLOCK_BYTES).then(|| compute_class(layout.size()))?;
    Some((class_index, Layout::from_size_align(block_bytes, layout.align()).ok()?))
}

/// A ring of the free blocks of one class, from the oldest to the newest.
struct FreeBlocks {
    oldest_index: usize,
    block_count: usize,
    block_bytes: usize,
    blocks: [*mut u8; BLOCKS_PER_CLASS],
}

struct BlockCache {
    byte_count: usize,
    max_bytes: usize,
    /// Blocks are evicted from each class in turn, so that the sizes of a finished operator leave the cache.
    evicted_class_index: usize,
    classes: [FreeBlocks; CLASS_COUNT],
}

thread_local! {
    static CACHE: RefCell<BlockCache> = const { RefCell::new(BlockCache::EMPTY) };
}

/// Starts to cache the blocks that the calling thread frees. They would be lost if it ended before the process.
pub(crate) fn enable_block_cache(memory_bytes: usize) {
    CACHE.with_borrow_mut(|cache| cache.max_bytes = MAX_CACHED_BYTES.min(memory_bytes / MEMORY_DIVISOR));
}

impl BlockCache {
    const EMPTY: Self = Self {
        byte_count: 0,
        max_bytes: 0,
        evicted_class_index: 0,
        classes: [const {
            FreeBlocks { oldest_index: 0, block_count: 0, block_bytes: 0, blocks: [null_mut(); BLOCKS_PER_CLASS] }
        }; CLASS_COUNT],
    };

    /// Returns the newest block of a class, if it has `alignment`.
    #[inline(always)]
    fn pop_block(&mut self, class_index: usize, alignment: usize) -> Option<*mut u8> {
        let class = &mut self.classes[class_index];
        let block = class.blocks[(class.oldest_index + class.block_count.checked_sub(1)?) % BLOCKS_PER_CLASS];
        (block.addr() & (alignment - 1) == 0).then(|| {
            class.block_count -= 1;
            self.byte_count -= class.block_bytes;
            block
        })
    }

    /// Takes `block`, which is mimalloc's and has `block_bytes`, unless it exceeds the cache.
    #[inline(always)]
    fn push_block(&mut self, class_index: usize, block: *mut u8, block_bytes: usize) -> bool {
        if block_bytes > self.max_bytes {
            return false;
        }
        if self.classes[class_index].block_count == BLOCKS_PER_CLASS {
            self.evict_block(class_index);
        }
        while self.byte_count + block_bytes > self.max_bytes {
            self.evicted_class_index = (self.evicted_class_index + 1) % CLASS_COUNT;
            self.evict_block(self.evicted_class_index);
        }
        let class = &mut self.classes[class_index];
        class.blocks[(class.oldest_index + class.block_count) % BLOCKS_PER_CLASS] = block;
        (class.block_count, class.block_bytes) = (class.block_count + 1, block_bytes);
        self.byte_count += block_bytes;
        true
    }

    /// Frees the oldest block of a class, if it has one.
    fn evict_block(&mut self, class_index: usize) {
        let class = &mut self.classes[class_index];
        if class.block_count > 0 {
            // SAFETY: the block is mimalloc's, and only the cache refers to it.
            unsafe { mimalloc::sys::mi_free(class.blocks[class.oldest_index].cast()) };
            class.oldest_index = (class.oldest_index + 1) % BLOCKS_PER_CLASS;
            class.block_count -= 1;
            self.byte_count -= class.block_bytes;
        }
    }
}

/// The global allocator of a program that runs workers.
pub struct CachingAllocator;

// SAFETY: each block is mimalloc's and at least as large and as aligned as its layout. It is either in use or in one cache.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = find_class(layout);
        let cached = class.and_then(|(index, _)| CACHE.with_borrow_mut(|cache| cache.pop_block(index, layout.align())));
        // SAFETY: the size is not zero.
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, |(_, layout)| layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = find_class(layout);
        let push_block = |(index, layout): (usize, Layout)| {
            CACHE.with_borrow_mut(|cache| cache.push_block(index, block, layout.size()))
        };
        if !class.is_some_and(push_block) {
            // SAFETY: mimalloc allocated `block` with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, |(_, layout)| layout)) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero, and the new block has that size.
        unsafe {
            if find_class(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` is valid with its alignment.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_class(layout), find_class(new_layout)) {
                (None, None) => return MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => return block,
                _ => {}
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    #[test]
    fn each_class_has_one_size_that_holds_its_requests() {
        let mut previous_class = compute_class(1);
        for byte_count in 1..=MAX_CACHED_BLOCK_BYTES {
            let class @ (class_index, block_bytes) = compute_class(byte_count);
            assert!((byte_count..=byte_count * 5 / 4 + 15).contains(&block_bytes), "byte_count={byte_count}");
            assert!(class == previous_class || class_index == previous_class.0 + 1, "byte_count={byte_count}");
            previous_class = class;
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_reused_and_zeroed() {
        enable_block_cache(1 << 30);
        let (older, newer) = (vec![1_u8; 60_000], vec![2_u8; 60_000]);
        let expected_address = newer.as_ptr();
        drop((older, newer));
        let zeros = vec![0_u8; 65_000];
        assert_eq!((zeros.as_ptr(), zeros.iter().max()), (expected_address, Some(&0)));
    }

    #[test]
    fn resized_blocks_keep_their_values_and_alignment_within_the_limit_of_the_cache() {
        #[derive(Clone)]
        #[repr(align(128))]
        struct AlignedValue(usize);

        enable_block_cache(256 << 20);
        let mut vectors: Vec<(Vec<usize>, Vec<AlignedValue>)> = vec![Default::default(); 50];
        for step in 0..3000_usize {
            let (index, length) = (step * step % 50, (step * 7919 % 20_000) >> (step % 13));
            let (values, aligned_values) = &mut vectors[index];
            values.resize(16 * length, index);
            values.shrink_to_fit();
            aligned_values.resize(length, AlignedValue(index));
            aligned_values.shrink_to_fit();
            assert!(values.iter().all(|&value| value == index), "step={step}");
            assert!(aligned_values.iter().all(|value| value.0 == index), "step={step}");
            assert!(aligned_values.as_ptr().is_aligned(), "step={step}");
            assert!(CACHE.with_borrow(|cache| cache.byte_count) <= 1 << 20, "step={step}");
        }
    }
}
