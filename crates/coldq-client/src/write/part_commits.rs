//! Commits the parts of concurrent steps of `table optimize` together, since each commit rewrites the table's state.
//!
//! Invariant: a step learns the outcome of every commit that had its part, so it deletes no file that a version may name.

use std::cell::RefCell;

use coldq_aws::ObjectLocation;
use coldq_catalog::{CatalogError, Part, TableChange, TableRecord};
use futures::channel::oneshot;
use futures::future::{Either, select};
use futures::lock::Mutex;
use itertools::Itertools;

use super::Write;
use crate::{ClientError, Result};

type PendingPart = (Part, ObjectLocation, oneshot::Sender<Result<u64>>);

#[derive(Default)]
pub struct PartCommitter {
    pending_parts: RefCell<Vec<PendingPart>>,
    commit_lock: Mutex<()>,
}

impl PartCommitter {
    /// Returns the number of the version that adds `part`, which has the files of `write`, to `table`.
    pub(super) async fn commit_part(&self, write: &Write, table: (&str, &TableRecord), part: Part) -> Result<u64> {
        write.check_table_columns(table.1)?;
        let commit_parts = async |parts, directories| {
            let base = write.get_catalog().load_version(None).await?;
            write.commit_change(base, table, &TableChange::AddParts { parts, directories }).await
        };
        let (sender, mut receiver) = oneshot::channel();
        self.pending_parts.borrow_mut().push((part.clone(), write.directory.clone(), sender));
        // The lock is not fair, so a step whose part another has committed must not wait for it.
        let _guard = match select(&mut receiver, self.commit_lock.lock()).await {
            Either::Left((Ok(commit), _)) => return commit,
            Either::Left((Err(_), lock)) => lock.await,
            Either::Right((guard, _)) => guard,
        };
        let mut received = receiver.try_recv();
        if matches!(received, Ok(None)) {
            let (parts, directories, senders): (_, _, Vec<_>) = self.pending_parts.take().into_iter().multiunzip();
            let commit = commit_parts(parts, directories).await;
            if senders.len() == 1 {
                return commit;
            }
            for sender in senders {
                let _ = match &commit {
                    Ok(number) => sender.send(Ok(*number)),
                    Err(ClientError::Catalog(CatalogError::CommitUnknown { number, cause })) => {
                        sender.send(Err(CatalogError::CommitUnknown { number: *number, cause: cause.clone() }.into()))
                    }
                    Err(_) => Ok(()),
                };
            }
            received = receiver.try_recv();
        }
        match received {
            Ok(Some(commit)) => commit,
            // Nothing was committed, perhaps because of another part's conflict or another step's timeout.
            _ => commit_parts(vec![part], vec![write.directory.clone()]).await,
        }
    }
}
