//! A symbol's mid price as a function of time.

use crate::random::RandomKey;
use crate::symbols::Symbol;

/// The mid price is a sum of piecewise linear noise at these (log2 of the period in ns, relative amplitude).
/// Amplitudes grow with the square root of the period, as in a random walk: 0.01% at 2 s, 2.5% at 39 hours.
const OCTAVES: [(u32, f64); 6] = [(31, 0.0001), (35, 0.0004), (39, 0.0016), (43, 0.0064), (47, 0.025), (52, 0.14)];
/// The octaves from this index on have periods of minutes or more.
const FIRST_SLOW_OCTAVE: usize = 2;

/// Keeps the linear segments around the last time, because consecutive bursts mostly fall in the same ones.
#[derive(Debug)]
pub struct PriceCurve {
    key: RandomKey,
    base_price_cents: f64,
    segments_unix_ns: i64,
    /// For each octave, the noise at the start of the segment and its change until the end.
    segments: [(f64, f64); OCTAVES.len()],
}

impl PriceCurve {
    pub fn new(symbol: &Symbol) -> Self {
        let (key, base_price_cents) = (symbol.tick_key.derive(1), symbol.base_price_cents);
        Self { key, base_price_cents, segments_unix_ns: i64::MIN, segments: Default::default() }
    }

    #[inline(always)]
    pub fn compute_price_cents(&mut self, unix_ns: i64) -> f64 {
        let changed_bits = unix_ns ^ self.segments_unix_ns;
        if changed_bits >> OCTAVES[0].0 != 0 {
            self.segments_unix_ns = unix_ns;
            (0..FIRST_SLOW_OCTAVE).for_each(|octave_index| self.load_segment(octave_index));
            if changed_bits >> OCTAVES[FIRST_SLOW_OCTAVE].0 != 0 {
                (FIRST_SLOW_OCTAVE..OCTAVES.len()).for_each(|octave_index| self.load_segment(octave_index));
            }
        }
        let mut relative_price = 1.0;
        for (&(period_bits, amplitude), (start, change)) in OCTAVES.iter().zip(&self.segments) {
            let position = (unix_ns & ((1 << period_bits) - 1)) as f64 / (1i64 << period_bits) as f64;
            relative_price += amplitude * (2.0 * (start + change * position) - 1.0);
        }
        self.base_price_cents * relative_price
    }

    #[inline(always)]
    fn load_segment(&mut self, octave_index: usize) {
        // Knot indexes of different octaves differ by at least a factor of 16, so they can share one stream.
        let knot_index = (self.segments_unix_ns >> OCTAVES[octave_index].0) as u64;
        let (start, end) = (self.key.derive(knot_index).to_fraction(), self.key.derive(knot_index + 1).to_fraction());
        self.segments[octave_index] = (start, end - start);
    }
}
