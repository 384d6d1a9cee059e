//! What a store node has done since it started.

use std::ops::AddAssign;

use coldq_profile::KeyClass;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

/// Declares a struct of counts that can be summed over nodes.
macro_rules! declare_counts {
    ($(#[$attribute:meta])* $name:ident<$type:ty> { $($(#[$field_attribute:meta])* $field:ident,)* }) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $name {
            $($(#[$field_attribute])* pub $field: $type,)*
        }

        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                $(self.$field += other.$field;)*
            }
        }
    };
}

declare_counts! {
    /// Authenticated S3 requests, whatever their result.
    RequestCounts<u64> {
        get_count,
        head_count,
        /// Includes copies, the steps of multipart uploads and bucket creation.
        put_count,
        list_count,
        /// A batch counts once.
        delete_count,
        /// Responses with 503 `SlowDown`.
        throttled_count,
        /// Responses with 500, and closed connections, that the profile caused.
        injected_error_count,
        /// Other responses with a 5xx status.
        server_error_count,
        bytes_downloaded,
        bytes_uploaded,
    }
}

declare_counts! {
    RequestCountsByClass<RequestCounts> {
        loader,
        client,
        /// Includes slow workers.
        worker,
    }
}

declare_counts! {
    BlockCounts<u64> {
        /// Reads and writes that were also sent to another node because the first was late.
        hedge_count,
        /// Disk reads that failed their checksum.
        corrupt_read_count,
        repaired_block_count,
        /// Files that running repairs have yet to restore or move.
        pending_repair_count,
        scrubbed_block_count,
        /// Unreferenced blocks that a sweep deleted.
        swept_block_count,
        disk_bytes_read,
        /// Computed from other shards.
        reconstructed_bytes,
        /// Read for a node that cannot reach their holder.
        relayed_bytes,
    }
}

#[derive(Serialize, Deserialize)]
pub struct NodeCounts {
    pub requests: RequestCountsByClass,
    pub blocks: BlockCounts,
}

#[derive(Default)]
pub struct Counters {
    requests: Mutex<RequestCountsByClass>,
    pub blocks: Mutex<BlockCounts>,
}

impl Counters {
    pub fn lock_request_counts(&self, class: KeyClass) -> MappedMutexGuard<'_, RequestCounts> {
        MutexGuard::map(self.requests.lock(), |counts| match class {
            KeyClass::Loader => &mut counts.loader,
            KeyClass::Client => &mut counts.client,
            KeyClass::Worker | KeyClass::SlowWorker => &mut counts.worker,
        })
    }

    pub fn get_counts(&self) -> NodeCounts {
        NodeCounts { requests: *self.requests.lock(), blocks: *self.blocks.lock() }
    }
}
