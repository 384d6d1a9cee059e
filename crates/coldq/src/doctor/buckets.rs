//! Checks of the buckets, and of the caller's permissions on them.

use std::time::SystemTime;

use coldq_aws::{CloudError, GetOptions, ObjectLocation, ObjectStore, convert_to_unix_ms, draw_system_random};
use coldq_protocol::{Deployment, QueryId};

use super::finding::{CheckResult, Problem, combine_checks};

const MAIN_BUCKET_FIX: &str = "set COLDQ_URL to the stack's output ColdqUrl";

pub(super) async fn check_main_bucket(store: &dyn ObjectStore, deployment: &Deployment) -> CheckResult {
    let page = store.list_page(&deployment.root, None, 1).await;
    page.map_err(|error| Problem::from_cloud_error(error, MAIN_BUCKET_FIX))?;
    Ok(format!("`{}` exists and accepts the credentials", deployment.root.bucket))
}

pub(super) async fn check_scratch_buckets(store: &dyn ObjectStore, deployment: &Deployment) -> CheckResult {
    let check_bucket = async |bucket_index| {
        let prefix = deployment.locate_scratch_prefix(bucket_index);
        match probe_conditional_create(store, &prefix).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(Problem::new(
                format!("`{}` overwrote an object despite `If-None-Match: *`", prefix.bucket),
                "use a store that supports conditional writes, without which results can be wrong",
            )),
            Err(error) => {
                Err(Problem::from_cloud_error(error, "create the bucket, or lower COLDQ_SCRATCH_BUCKET_COUNT"))
            }
        }
    };
    combine_checks((0..deployment.scratch_bucket_count).map(check_bucket)).await?;
    Ok(format!("all {} allow conditional writes, reads and deletions", deployment.scratch_bucket_count))
}

pub(super) async fn check_catalog_writes(store: &dyn ObjectStore, catalog_root: &ObjectLocation) -> CheckResult {
    match probe_conditional_create(store, &catalog_root.join("manifests/")).await {
        Ok(_) => Ok("this identity can change tables".to_owned()),
        Err(error) if error.is_access_denied() => {
            let fix = "attach the stack's CatalogWriterPolicyArn if it needs to. Queries do not";
            Err(Problem::new("this identity cannot change tables or run `coldq gc`", fix).into_warning())
        }
        Err(error) => Err(Problem::from_cloud_error(error, MAIN_BUCKET_FIX)),
    }
}

/// Creates a new key twice, reads it and deletes it. Returns true if the first value was kept.
async fn probe_conditional_create(store: &dyn ObjectStore, prefix: &ObjectLocation) -> Result<bool, CloudError> {
    // `gc` dates a scratch object by the query ID in its name.
    let location =
        prefix.join(&format!("{}.doctor", QueryId::new(convert_to_unix_ms(SystemTime::now()), draw_system_random())));
    store.create_unique_object(&location, vec!["first".into()]).await?;
    let read_after_second_create = async {
        store.create_unique_object(&location, vec!["second".into()]).await?;
        store.get_object(&location, GetOptions::default()).await
    };
    let stored = read_after_second_create.await;
    store.delete_objects(&location.bucket, &[location.key]).await?;
    Ok(stored?.body == "first")
}
