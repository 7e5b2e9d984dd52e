//! Without a sanitizer, libFuzzer sees only memory that is touched. This sees what is asked for.

use std::alloc::{GlobalAlloc, Layout, System};

/// No input is longer than 64 KiB, and nothing that the grid sends or stores in one piece is longer than this.
const MAX_BYTES: usize = 512 << 20;

struct Bounded;

#[global_allocator]
static ALLOCATOR: Bounded = Bounded;

// SAFETY: every call goes to the system's allocator, but for those that fail, as any may.
unsafe impl GlobalAlloc for Bounded {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_BYTES { std::ptr::null_mut() } else { unsafe { System.alloc(layout) } }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}
