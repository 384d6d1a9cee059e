//! Lists a large prefix as concurrent key ranges, because 200,000 keys take 200 round trips in sequence.

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::{CloudError, ObjectLocation, ObjectStore, ObjectSummary};

const CONCURRENT_PAGE_COUNT: usize = 32;

#[derive(Default)]
struct KeyRange {
    start_after: Option<String>,
    last_key: Option<String>,
}

impl KeyRange {
    fn ends_before(&self, key: &str) -> bool {
        self.last_key.as_deref().is_some_and(|last_key| last_key < key)
    }
}

/// Guesses ascending keys after a full page, each at least about a page from the next. They increment a digit that
/// the whole page shares: after `2026-01-05` to `2026-01-07` come `2026-01-1`, `2026-02`, `2026-1` and `2027`.
fn guess_boundaries<'a>(prefix: &str, first_key: &str, last_key: &'a str) -> impl Iterator<Item = String> + use<'a> {
    let shared_length = first_key.bytes().zip(last_key.bytes()).take_while(|(left, right)| left == right).count();
    let indices = (prefix.len()..shared_length).rev().filter(|&index| last_key.as_bytes()[index].is_ascii_digit());
    indices.map(|index| format!("{}{}", &last_key[..index], char::from(last_key.as_bytes()[index] + 1)))
}

/// Returns the result of [`ObjectStore::list_objects`].
pub async fn list_objects_concurrently(
    store: &dyn ObjectStore,
    prefix: &ObjectLocation,
) -> Result<Vec<ObjectSummary>, CloudError> {
    let list_range = |range: KeyRange| async move {
        store.list_page(prefix, range.start_after.as_deref(), 1000).await.map(|page| (range, page))
    };
    let (mut waiting_ranges, mut pages, mut objects) = (vec![KeyRange::default()], FuturesUnordered::new(), Vec::new());
    loop {
        while pages.len() < CONCURRENT_PAGE_COUNT
            && let Some(range) = waiting_ranges.pop()
        {
            pages.push(list_range(range));
        }
        let Some((range, page)) = pages.next().await.transpose()? else { break };
        if let (true, Some(last)) = (page.is_truncated, page.objects.last())
            && !range.ends_before(&last.key)
        {
            let boundaries = guess_boundaries(&prefix.key, &page.objects[0].key, &last.key);
            let mut start_after = Some(last.key.clone());
            for boundary in boundaries.take_while(|key| range.last_key.as_ref().is_none_or(|last_key| key < last_key)) {
                waiting_ranges
                    .push(KeyRange { start_after: start_after.replace(boundary.clone()), last_key: Some(boundary) });
            }
            waiting_ranges.push(KeyRange { start_after, last_key: range.last_key.clone() });
        }
        objects.extend(page.objects.into_iter().take_while(|object| !range.ends_before(&object.key)));
    }
    objects.sort_by(|left, right| left.key.cmp(&right.key));
    Ok(objects)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{InMemoryStore, MeteredStore, PutMode, RequestMeter};

    #[tokio::test]
    async fn every_key_is_listed_once_also_if_it_is_a_boundary() -> Result<(), CloudError> {
        let formats: [fn(u32) -> String; 3] = [
            |index| format!("t/{index}"),
            |index| format!("t/date=2026-{:02}-{:02}/é{index}", index / 7000, index / 350 % 20),
            |index| format!("t/{:08x}", index.wrapping_mul(0x9E37_79B9)),
        ];
        for format_key in formats {
            let (meter, prefix) = (Arc::new(RequestMeter::default()), ObjectLocation::new("b", "t/"));
            let store = MeteredStore::new(Arc::new(InMemoryStore::new()), meter.clone());
            for key in (0..30_000).map(format_key).chain(["t0".into()]) {
                store.put_object(&ObjectLocation::new("b", key), Vec::new(), PutMode::Overwrite).await?;
            }

            let objects = list_objects_concurrently(&store, &prefix).await?;

            let list_count = meter.get_counts().list_count;
            assert!(list_count <= 60, "list_count={list_count}");
            assert!(objects == store.list_objects(&prefix).await?, "keys like {}", format_key(0));
        }
        Ok(())
    }
}
