//! Counter-based random numbers.
//!
//! Every value is a pure function of the seed and a path of indexes, so any row can be computed without the rows
//! before it. That is what lets two layouts, and any number of machines, produce the same rows.

/// A node in the tree of random values: 64 uniform bits, and the parent of further keys.
#[derive(Debug, Clone, Copy)]
pub struct RandomKey(u64);

impl RandomKey {
    pub fn from_seed(seed: u64) -> Self {
        Self(seed).derive(0)
    }

    /// Returns output number `index` of the SplitMix64 stream that starts at this key.
    #[inline]
    pub fn derive(self, index: u64) -> Self {
        let mut bits = self.0.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(bits ^ (bits >> 31))
    }

    /// Eight independent uniform bytes.
    #[inline]
    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    /// Uniform in [0, 1).
    #[inline]
    pub fn to_fraction(self) -> f64 {
        (self.0 >> 11) as i64 as f64 / (1u64 << 53) as f64
    }

    /// Uniform in [0, `bound`), or 0 if `bound` is 0.
    #[inline]
    pub fn to_index(self, bound: u64) -> u64 {
        ((u128::from(self.0) * u128::from(bound)) >> 64) as u64
    }

    /// Rounds up or down at random, so that the mean equals `expected_count`.
    #[inline]
    pub fn round_count(self, expected_count: f64) -> u32 {
        (expected_count + self.to_fraction()) as u32
    }
}
