//! The source of every stored ID.
//!
//! A forked process inherits the state of each generator in its memory, including `rand`'s thread-local one. The children
//! of one Python process would then draw the same IDs, and take each other's objects for their own.

use rand::RngExt;
use rand::distr::{Distribution, StandardUniform};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

/// The operating system's generator, which has no state in this process.
pub const SYSTEM_RNG: UnwrapErr<SysRng> = UnwrapErr(SysRng);

pub fn draw_system_random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    { SYSTEM_RNG }.random()
}
