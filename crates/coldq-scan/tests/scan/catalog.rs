//! Versions, incremental indexing and concurrent writers.

use anyhow::Result;
use coldq_aws::StorageClass;
use coldq_catalog::{Granularity, TableRecord, index_objects};
use futures::future::try_join_all;

use crate::fixture::{BUCKET, Fixture, encode_id_file, list_ids, plan_scan, run_query};

async fn read_ids(fixture: &Fixture, version: Option<u64>) -> Result<Vec<i64>> {
    Ok(list_ids(&run_query(&fixture.open_session(version, 8192).await?, "SELECT id FROM t").await?))
}

#[tokio::test]
async fn adding_again_reads_only_new_footers_and_keeps_old_versions() -> Result<()> {
    let (fixture, _) = Fixture::load_files([encode_id_file(0..2, 10), encode_id_file(2..4, 10)]).await?;
    fixture.put_file("t/000002.parquet", encode_id_file(4..6, 10)).await;
    assert_eq!(read_ids(&fixture, None).await?, [0, 1, 2, 3]);

    let added = fixture.add_table("t").await?;
    assert_eq!((added.version_number, added.read_footer_count), (2, 1));
    assert_eq!(read_ids(&fixture, None).await?, [0, 1, 2, 3, 4, 5]);
    assert_eq!(read_ids(&fixture, Some(1)).await?, [0, 1, 2, 3]);

    fixture.store.delete_objects(BUCKET, &["t/000000.parquet".into()]).await?;
    fixture.put_file("t/000001.parquet", encode_id_file(7..8, 10)).await;
    assert_eq!(fixture.add_table("t").await?.read_footer_count, 1);
    assert_eq!(read_ids(&fixture, None).await?, [7, 4, 5]);
    assert_eq!(read_ids(&fixture, Some(4)).await.unwrap_err().to_string(), "dataset version 4 does not exist");
    Ok(())
}

#[tokio::test]
async fn manifests_that_workers_store_equal_those_of_the_client() -> Result<()> {
    // Among 5,000 files, the index of one with 250 row groups is too large to return to the client.
    let (small_file, large_file) = (encode_id_file(0..1, 1), encode_id_file(100..350, 1));
    let files = (0..5000).map(|index| if [7, 2500, 4999].contains(&index) { &large_file } else { &small_file }.clone());
    let (fixture, session) = Fixture::load_files(files).await?;
    let get_count = fixture.meter.get_counts().get_count;
    let (other_fixture, _) = Fixture::load_files(vec![small_file; 5000]).await?;
    assert_eq!(get_count - other_fixture.meter.get_counts().get_count, 3, "each large footer is read twice");

    let url = coldq_aws::ObjectLocation::new(BUCKET, "t/");
    let objects = fixture.store.list_objects(&url).await?;
    let expected = index_objects(fixture.store.as_ref(), &url, objects, &Default::default()).await?;
    let describe_table = async |table: &TableRecord| {
        let mut text = format!("{:?}", (&table.columns, &table.sort_hint, table.describe_manifests(&[0, 1])?));
        for manifest in &table.manifests {
            text +=
                &format!("{:?}", manifest.read_contents(fixture.store.as_ref(), Granularity::RowGroup, &[0, 1]).await?);
        }
        anyhow::Ok(text)
    };
    let actual = &fixture.catalog.load_version(None).await?.tables["t"];
    assert!(describe_table(actual).await? == describe_table(&expected).await?);
    assert_eq!(list_ids(&run_query(&session, "SELECT id FROM t WHERE id = 250").await?), [250; 3]);

    fixture.store.delete_objects(BUCKET, &["t/000000.parquet".into()]).await?;
    assert_eq!(fixture.add_table("t").await?.read_footer_count, 0);
    assert_eq!(read_ids(&fixture, None).await?.len(), 4996 + 750);
    Ok(())
}

#[tokio::test]
async fn concurrent_writers_lose_no_table_and_no_file() -> Result<()> {
    let fixture = Fixture::new();
    let add_file = async |id: i64| {
        let name = if id < 6 { "t".to_owned() } else { format!("other{id}") };
        fixture.put_file(&format!("{name}/{id}.parquet"), encode_id_file(id..id + 1, 10)).await;
        fixture.add_table(&name).await.map(|added| added.version_number)
    };
    let mut version_numbers = try_join_all((0..10).map(add_file)).await?;
    version_numbers.sort_unstable();
    assert_eq!(version_numbers, (1..=10).collect::<Vec<_>>());
    assert_eq!(fixture.catalog.load_version(None).await?.tables.len(), 5);
    assert_eq!(read_ids(&fixture, None).await?, [0, 1, 2, 3, 4, 5]);
    Ok(())
}

#[tokio::test]
async fn a_stale_copy_of_the_latest_version_is_ignored() -> Result<()> {
    let (fixture, _) = Fixture::load_files([encode_id_file(0..1, 10)]).await?;
    let location = coldq_aws::ObjectLocation::new(BUCKET, "coldq/catalog/latest");
    let stale_copy = fixture.store.get_object(&location, Default::default()).await?.body;
    fixture.add_table("t").await?;
    fixture.put_file(&location.key, stale_copy).await;
    assert_eq!(fixture.catalog.load_version(None).await?.number, 2);
    Ok(())
}

#[tokio::test]
async fn an_unknown_format_version_is_refused() -> Result<()> {
    let fixture = Fixture::new();
    fixture.put_file(&format!("coldq/catalog/versions/{:020}", u64::MAX - 1), vec![9, 0, 0, 0].into()).await;
    let error = fixture.catalog.load_version(None).await.unwrap_err().to_string();
    assert!(error.contains("format version 9"), "{error}");
    Ok(())
}

#[tokio::test]
async fn an_apparent_sort_order_becomes_a_hint() -> Result<()> {
    let (fixture, _) = Fixture::load_files([encode_id_file(0..100, 10)]).await?;
    assert_eq!(fixture.catalog.load_version(None).await?.tables["t"].sort_hint, [0]);
    Ok(())
}

#[tokio::test]
async fn reused_manifests_equal_rebuilt_ones() -> Result<()> {
    let encode_numbered_file = |index: i64| encode_id_file(index * 1500..(index + 1) * 1500, 1);
    let (fixture, _) = Fixture::load_files((0..10).map(encode_numbered_file)).await?;
    let first_record = fixture.catalog.load_version(None).await?.tables["t"].clone();
    fixture.put_file("t/000007.parquet", encode_numbered_file(20)).await;
    fixture.put_file("t/000010.parquet", encode_numbered_file(10)).await;
    fixture.add_table("t").await?;
    let record = fixture.catalog.load_version(None).await?.tables["t"].clone();
    assert_eq!(record.manifests[..3], first_record.manifests[..3]);

    let (rebuilt, _) = Fixture::load_files([0, 1, 2, 3, 4, 5, 6, 20, 8, 9, 10].map(encode_numbered_file)).await?;
    assert_eq!(record.manifests, rebuilt.catalog.load_version(None).await?.tables["t"].manifests);
    let session = fixture.open_session(None, 8192).await?;
    let rows = run_query(&session, "SELECT id FROM t WHERE id IN (1, 5000, 11000, 16000, 30000)").await?;
    assert_eq!(list_ids(&rows), [1, 5000, 30_000, 16_000]);
    Ok(())
}

#[tokio::test]
async fn a_changed_storage_class_is_priced_without_reading_footers() -> Result<()> {
    let (fixture, _) = Fixture::load_files([encode_id_file(0..10, 10), encode_id_file(10..20, 10)]).await?;
    fixture.set_storage_class("t/000000.parquet", StorageClass::GlacierInstantRetrieval);
    assert_eq!(fixture.add_table("t").await?.read_footer_count, 0);

    let session = fixture.open_session(None, 8192).await?;
    let scan = plan_scan(&session, "SELECT id FROM t WHERE id < 5").await?;
    assert_eq!(scan.estimate_retrieval_dollars(), 9.6e-6 + scan.get_byte_count() as f64 / 1024_f64.powi(3) * 0.03);
    assert_eq!(plan_scan(&session, "SELECT id FROM t WHERE id > 15").await?.estimate_retrieval_dollars(), 0.0);
    Ok(())
}

#[tokio::test]
async fn new_archived_files_are_counted_and_refused() -> Result<()> {
    let fixture = Fixture::new();
    for key in ["t/a.parquet", "t/b.parquet"] {
        fixture.put_file(key, vec![0; 50].into()).await;
        fixture.set_storage_class(key, StorageClass::Archived);
    }
    let error = fixture.add_table("t").await.unwrap_err().to_string();
    assert!(error.contains("file_count=2, byte_count=100, the first is `s3://bucket/t/a.parquet`"), "{error}");
    Ok(())
}
