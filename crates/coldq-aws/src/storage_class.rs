//! S3's storage classes, grouped by what a read costs.

use serde::{Deserialize, Serialize};

const BYTES_PER_GIB: f64 = (1_u64 << 30) as f64;

/// Manifests store the index of the variant.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageClass {
    /// Any class without retrieval fees, including Intelligent-Tiering and the restored copy of an archived object.
    #[default]
    Standard,
    /// Standard-IA and One Zone-IA.
    InfrequentAccess,
    GlacierInstantRetrieval,
    /// Glacier Flexible Retrieval or Deep Archive. A GET fails until the object is restored.
    Archived,
}

impl StorageClass {
    /// `name` is a listing's `StorageClass`, or the header `x-amz-storage-class`.
    pub(crate) fn from_name(name: &str, is_restored: bool) -> Self {
        match name {
            "STANDARD_IA" | "ONEZONE_IA" => Self::InfrequentAccess,
            "GLACIER_IR" => Self::GlacierInstantRetrieval,
            "GLACIER" | "DEEP_ARCHIVE" if !is_restored => Self::Archived,
            _ => Self::Standard,
        }
    }

    /// Returns what GET requests cost in addition to their price in S3 Standard, at the list prices of us-east-1.
    pub fn compute_retrieval_dollars(self, request_count: u64, byte_count: u64) -> f64 {
        let (dollars_per_request, dollars_per_gib) = match self {
            Self::Standard | Self::Archived => return 0.0,
            Self::InfrequentAccess => (0.6e-6, 0.01),
            Self::GlacierInstantRetrieval => (9.6e-6, 0.03),
        };
        request_count as f64 * dollars_per_request + byte_count as f64 / BYTES_PER_GIB * dollars_per_gib
    }
}
