//! Checks the invariants of dataset versions against models, over seeded random sequences.

mod copied_catalogs;
mod delayed_store;
mod expiry_and_restore;
mod fairness;
