//! The executable that Lambda runs. `coldq worker` is the same program, for local clouds.

#[global_allocator]
static ALLOCATOR: coldq_worker::CachingAllocator = coldq_worker::CachingAllocator;

fn main() -> anyhow::Result<()> {
    coldq_worker::run_worker()
}
