//! The executable that Lambda runs. `coldq worker` is the same program, for local clouds.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<()> {
    coldq_worker::run_worker()
}
