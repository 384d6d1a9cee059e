//! The S3 client against responses that AWS sends and the stand-in store does not.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coldq_aws::{
    Cloud, CloudConfig, CloudErrorKind, DiscardedRanges, GetOptions, ObjectLocation, ObjectStore, PutMode, RetryPolicy,
    RetryingStore, S3Client, StorageClass,
};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// The status, further header lines, and the body.
type Response = (u16, &'static str, String);

/// Starts a server that sends `responses` in order. Returns its configuration and the heads of its requests.
async fn start_server(responses: Vec<Response>) -> Result<(CloudConfig, Arc<Mutex<Vec<String>>>)> {
    start_server_with_payer(responses, "owner").await
}

async fn start_server_with_payer(
    responses: Vec<Response>,
    payer: &str,
) -> Result<(CloudConfig, Arc<Mutex<Vec<String>>>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    let requests = Arc::new(Mutex::new(Vec::new()));
    let received = Arc::clone(&requests);
    tokio::spawn(async move {
        for (status, headers, body) in responses {
            let (mut stream, mut head) = (BufReader::new(listener.accept().await?.0), String::new());
            while stream.read_line(&mut head).await? > 2 {}
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            stream.read_exact(&mut vec![0; length.unwrap_or(0)]).await?;
            received.lock().push(head);
            let headers = format!("{headers}etag: \"1\"\r\nconnection: close\r\ncontent-length: {}", body.len());
            stream.write_all(format!("HTTP/1.1 {status} \r\n{headers}\r\n\r\n{body}").as_bytes()).await?;
        }
        std::io::Result::Ok(())
    });
    let variables = HashMap::from([
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_REQUEST_PAYER", payer),
        ("AWS_ENDPOINT_URL", &endpoint),
        ("AWS_ENDPOINT_URL_STS", &endpoint),
    ]);
    Ok((CloudConfig::from_variables(&|name| variables.get(name).map(ToString::to_string))?, requests))
}

fn create_listing(is_truncated: bool, elements: &str) -> Response {
    (200, "", format!("<ListBucketResult><IsTruncated>{is_truncated}</IsTruncated>{elements}</ListBucketResult>"))
}

fn format_entry(elements: &str) -> String {
    let required = "<Key>k</Key><Size>1</Size><ETag>e</ETag><LastModified>2026-01-05T00:00:00Z</LastModified>";
    format!("<Contents>{required}{elements}</Contents>")
}

fn format_error(code: &str) -> String {
    format!("<Error><Key>k</Key><Code>{code}</Code></Error>")
}

fn locate_object(bucket: &str) -> ObjectLocation {
    ObjectLocation::new(bucket, "k")
}

#[tokio::test]
async fn an_empty_truncated_page_is_continued_only_with_a_new_token() -> Result<()> {
    let empty_page = create_listing(true, "<NextContinuationToken>a/b=</NextContinuationToken>");
    let responses = vec![empty_page.clone(), create_listing(false, &format_entry("")), empty_page.clone(), empty_page];
    let (config, requests) = start_server(responses).await?;
    let client = S3Client::new(&config);
    assert_eq!(client.list_page(&locate_object("b"), None, 1).await?.objects.len(), 1);
    assert!(requests.lock()[1].contains("&continuation-token=a%2Fb%3D "));
    assert_eq!(client.list_objects(&locate_object("b")).await.unwrap_err().kind, CloudErrorKind::Rejected);
    Ok(())
}

#[tokio::test]
async fn an_object_is_archived_until_its_restore_has_finished() -> Result<()> {
    let format_restore =
        |is_running| format!("<RestoreStatus><IsRestoreInProgress>{is_running}</IsRestoreInProgress></RestoreStatus>");
    for (name, restore_status, expected) in [
        ("INTELLIGENT_TIERING", String::new(), StorageClass::Standard),
        ("ONEZONE_IA", String::new(), StorageClass::InfrequentAccess),
        ("GLACIER", String::new(), StorageClass::Archived),
        ("DEEP_ARCHIVE", format_restore(true), StorageClass::Archived),
        ("DEEP_ARCHIVE", format_restore(false), StorageClass::Standard),
    ] {
        let entry = format_entry(&format!("<StorageClass>{name}</StorageClass>{restore_status}"));
        let (config, _) = start_server(vec![create_listing(false, &entry)]).await?;
        assert_eq!(
            S3Client::new(&config).list_objects(&locate_object("b")).await?[0].storage_class,
            expected,
            "{entry}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_read_survives_kms_throttling_and_is_metered_by_its_storage_class() -> Result<()> {
    let object = (200, "x-amz-storage-class: GLACIER_IR\r\n", "x".repeat(1 << 20));
    let (config, _) = start_server(vec![(400, "", format_error("KMS.ThrottlingException")), object]).await?;
    let cloud = Cloud::new(&config);
    cloud.store.get_object(&locate_object("b"), GetOptions::default()).await?;
    assert_eq!(cloud.meter.get_counts().retrieval_dollars, 9.6e-6 + 0.03 / 1024.0);
    Ok(())
}

#[tokio::test]
async fn a_deletion_that_fails_with_status_200_is_retryable() -> Result<()> {
    let key_errors = [format_error("AccessDenied"), format_error("InternalError")].concat();
    for body in [format_error("InternalError"), format!("<DeleteResult>{key_errors}</DeleteResult>")] {
        let (config, _) = start_server(vec![(200, "", body)]).await?;
        let error = S3Client::new(&config).delete_objects("b", &["k".into()]).await.unwrap_err();
        assert!(error.is_retryable() && error.message.contains("InternalError"), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn only_uploads_to_owned_buckets_name_the_callers_account() -> Result<()> {
    let identity =
        "<Response><GetCallerIdentityResult><Account>012345678901</Account></GetCallerIdentityResult></Response>";
    let responses = ["", identity, "", ""].map(|body| (200, "", body.to_owned()));
    let (mut config, requests) = start_server(responses.to_vec()).await?;
    config.owned_bucket_prefix = Some("main-scratch-".into());
    let client = S3Client::new(&config);
    for bucket in ["exports", "main-scratch-00", "main-scratch-01"] {
        client.put_object(&locate_object(bucket), Vec::new(), PutMode::Overwrite).await?;
    }
    let names_account = |head: &String| head.contains("x-amz-expected-bucket-owner: 012345678901\r\n");
    assert_eq!(Vec::from_iter(requests.lock().iter().map(names_account)), [false, false, true, true]);
    Ok(())
}

#[tokio::test]
async fn requests_accept_charges_in_a_signed_header_only_if_the_requester_pays() -> Result<()> {
    for (payer, is_expected) in [("requester", true), ("owner", false)] {
        let deletion = (200, "", "<DeleteResult></DeleteResult>".into());
        let responses = vec![create_listing(false, ""), (200, "", "x".into()), (200, "", String::new()), deletion];
        let (config, requests) = start_server_with_payer(responses, payer).await?;
        let (client, location) = (S3Client::new(&config), locate_object("vendor"));

        client.list_objects(&location).await?;
        client.get_object(&location, GetOptions::default()).await?;
        client.put_object(&location, Vec::new(), PutMode::Overwrite).await?;
        client.delete_objects("vendor", &["k".into()]).await?;

        assert_eq!(requests.lock().len(), 4);
        for head in requests.lock().iter() {
            let authorization = head.lines().find(|line| line.starts_with("authorization: ")).unwrap();
            assert_eq!(head.contains("x-amz-request-payer: requester\r\n"), is_expected, "{head}");
            assert_eq!(authorization.contains(";x-amz-request-payer"), is_expected, "{head}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn discarded_ranges_are_metered_and_do_not_apply_to_an_error_document() -> Result<()> {
    let object = (206, "content-range: bytes 10-19/99\r\n", "ab----cd-e".into());
    let (config, _) = start_server(vec![(400, "", format_error("KMS.ThrottlingException")), object]).await?;
    let cloud = Cloud::new(&config);
    let options = GetOptions { discarded_ranges: DiscardedRanges(vec![2..6, 8..9]), ..GetOptions::from_range(10..20) };
    assert_eq!(cloud.store.get_object(&locate_object("b"), options).await?.body, "abcde");
    assert_eq!(cloud.meter.get_counts().bytes_read, 10);
    Ok(())
}

fn create_version_listing() -> Response {
    let version = "<Version><Key>k</Key><VersionId>v1</VersionId><ETag>\"1\"</ETag></Version>";
    (200, "", format!("<ListVersionsResult>{version}</ListVersionsResult>"))
}

#[tokio::test]
async fn a_read_of_a_replaced_object_finds_its_version_and_meters_every_request() -> Result<()> {
    // The range is checked before the ETag, so an overwrite by a shorter object can give 416.
    for (status, code) in [(404, "NoSuchKey"), (412, "PreconditionFailed"), (416, "InvalidRange")] {
        let object = (206, "content-range: bytes 0-1/9\r\n", "ab".into());
        let (config, requests) =
            start_server(vec![(status, "", format_error(code)), create_version_listing(), object]).await?;
        let cloud = Cloud::new(&config);
        let options = GetOptions { if_match: Some("\"1\"".into()), ..GetOptions::from_range(0..2) };
        assert_eq!(cloud.store.get_object(&locate_object("b"), options).await?.body, "ab");
        assert!(requests.lock().iter().any(|head| head.contains("?versionId=v1 ")));
        let counts = cloud.meter.get_counts();
        assert_eq!((counts.get_count - counts.hedge_count, counts.list_count), (2, 1), "status={status}");
    }
    Ok(())
}

#[tokio::test]
async fn every_empty_page_of_a_listing_is_metered() -> Result<()> {
    let empty_page = create_listing(true, "<NextContinuationToken>a</NextContinuationToken>");
    let (config, _) = start_server(vec![empty_page, create_listing(false, &format_entry(""))]).await?;
    let cloud = Cloud::new(&config);
    cloud.store.list_page(&locate_object("b"), None, 1).await?;
    let counts = cloud.meter.get_counts();
    assert_eq!(counts.list_count - counts.hedge_count, 2);
    Ok(())
}

#[tokio::test]
async fn a_repeated_deletion_names_only_the_keys_that_failed() -> Result<()> {
    let create_result = |errors| (200, "", format!("<DeleteResult>{errors}</DeleteResult>"));
    let responses =
        [format_error("InternalError"), String::new(), String::new()].into_iter().map(create_result).collect();
    let (config, requests) = start_server(responses).await?;
    let store = Cloud::new(&config).store;
    store.delete_objects("b", &["other".into(), "k".into()]).await?;
    store.delete_objects("b", &["k".into()]).await?;
    let find_digest = |head: &String| head.lines().find(|line| line.starts_with("content-md5")).map(str::to_owned);
    let digests = Vec::from_iter(requests.lock().iter().map(find_digest));
    assert!(digests[0] != digests[1] && digests[1] == digests[2], "digests={digests:?}");
    Ok(())
}

#[tokio::test]
async fn any_503_is_repeated_for_as_long_as_throttling() -> Result<()> {
    let policy = RetryPolicy { transient_timeout: Duration::ZERO, ..RetryPolicy::default() };
    for (status, code, is_success) in [(503, "ServiceUnavailable", true), (500, "InternalError", false)] {
        let mut responses = vec![(status, "", format_error(code)); 3];
        responses.push((200, "", "x".into()));
        let client = Arc::new(S3Client::new(&start_server(responses).await?.0));
        let store = RetryingStore::new(client, Arc::default(), policy, 0);
        assert_eq!(store.get_object(&locate_object("b"), GetOptions::default()).await.is_ok(), is_success, "{code}");
    }
    Ok(())
}
