//! The `x-amz-checksum-*` headers and their algorithms.

use std::hash::Hasher;

use base64_simd::STANDARD;
use http::{HeaderMap, HeaderName, HeaderValue};
use md5::Md5;
use s3s::crypto::{Checksum, Crc32, Crc32c, Crc64Nvme, Sha1, Sha256};
use s3s::{S3Error, S3Result, s3_error};
use sha2::{Digest, Sha512};
use twox_hash::XxHash64;
use xxhash_rust::xxh3::Xxh3Default;

const HEADER_PREFIX: &str = "x-amz-checksum-";
/// These headers have the prefix, but carry no checksum.
const OPTION_SUFFIXES: [&str; 3] = ["algorithm", "mode", "type"];

enum HasherState {
    Crc32(Crc32),
    Crc32c(Crc32c),
    Crc64Nvme(Crc64Nvme),
    Sha1(Sha1),
    Sha256(Sha256),
    Sha512(Sha512),
    Md5(Md5),
    XxHash64(XxHash64),
    XxHash3(Xxh3Default),
    XxHash128(Xxh3Default),
}

pub struct ChecksumHasher {
    pub header_name: HeaderName,
    state: Box<HasherState>,
}

impl ChecksumHasher {
    pub fn new(header_name: &HeaderName) -> S3Result<Self> {
        let state = match header_name.as_str().strip_prefix(HEADER_PREFIX) {
            Some("crc32") => HasherState::Crc32(Crc32::default()),
            Some("crc32c") => HasherState::Crc32c(Crc32c::default()),
            Some("crc64nvme") => HasherState::Crc64Nvme(Crc64Nvme::default()),
            Some("sha1") => HasherState::Sha1(Sha1::default()),
            Some("sha256") => HasherState::Sha256(Sha256::default()),
            Some("sha512") => HasherState::Sha512(Sha512::default()),
            Some("md5") => HasherState::Md5(Md5::default()),
            Some("xxhash64") => HasherState::XxHash64(XxHash64::with_seed(0)),
            Some("xxhash3") => HasherState::XxHash3(Xxh3Default::new()),
            Some("xxhash128") => HasherState::XxHash128(Xxh3Default::new()),
            _ => return Err(s3_error!(NotImplemented, "checksum {header_name} is not supported")),
        };
        Ok(Self { header_name: header_name.clone(), state: Box::new(state) })
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        match &mut *self.state {
            HasherState::Crc32(hasher) => hasher.update(bytes),
            HasherState::Crc32c(hasher) => hasher.update(bytes),
            HasherState::Crc64Nvme(hasher) => hasher.update(bytes),
            HasherState::Sha1(hasher) => hasher.update(bytes),
            HasherState::Sha256(hasher) => hasher.update(bytes),
            HasherState::Sha512(hasher) => Digest::update(hasher, bytes),
            HasherState::Md5(hasher) => Digest::update(hasher, bytes),
            HasherState::XxHash64(hasher) => hasher.write(bytes),
            HasherState::XxHash3(hasher) | HasherState::XxHash128(hasher) => hasher.update(bytes),
        }
    }

    /// Returns the digest in big-endian order.
    pub fn compute_digest(self) -> Vec<u8> {
        match *self.state {
            HasherState::Crc32(hasher) => hasher.finalize().to_vec(),
            HasherState::Crc32c(hasher) => hasher.finalize().to_vec(),
            HasherState::Crc64Nvme(hasher) => hasher.finalize().to_vec(),
            HasherState::Sha1(hasher) => hasher.finalize().to_vec(),
            HasherState::Sha256(hasher) => hasher.finalize().to_vec(),
            HasherState::Sha512(hasher) => Digest::finalize(hasher).to_vec(),
            HasherState::Md5(hasher) => Digest::finalize(hasher).to_vec(),
            HasherState::XxHash64(hasher) => hasher.finish().to_be_bytes().to_vec(),
            HasherState::XxHash3(hasher) => hasher.digest().to_be_bytes().to_vec(),
            HasherState::XxHash128(hasher) => hasher.digest128().to_be_bytes().to_vec(),
        }
    }

    /// Returns the digest as a header encodes it.
    pub fn encode_digest(self) -> String {
        STANDARD.encode_to_string(self.compute_digest())
    }

    /// Returns the verified header.
    pub fn verify_digest(self, expected_value: Option<&HeaderValue>) -> S3Result<(HeaderName, HeaderValue)> {
        let (name, actual_value) = (self.header_name.clone(), self.encode_digest());
        let value =
            expected_value.filter(|&value| *value == actual_value).ok_or_else(|| create_mismatch_error(&name))?;
        Ok((name, value.clone()))
    }
}

pub fn create_mismatch_error(header_name: &HeaderName) -> S3Error {
    s3_error!(BadDigest, "the body does not match {header_name}")
}

/// Returns a hasher for each checksum that `headers` contain or announce as a trailer.
pub fn create_checksum_hashers(headers: &HeaderMap) -> S3Result<Vec<ChecksumHasher>> {
    let trailer_names = headers.get("x-amz-trailer").and_then(|value| value.to_str().ok()).unwrap_or_default();
    let trailer_names = trailer_names.split(',').filter_map(|name| HeaderName::try_from(name.trim()).ok());
    let is_checksum = |name: &HeaderName| {
        name.as_str().strip_prefix(HEADER_PREFIX).is_some_and(|suffix| !OPTION_SUFFIXES.contains(&suffix))
    };
    headers.keys().cloned().chain(trailer_names).filter(is_checksum).map(|name| ChecksumHasher::new(&name)).collect()
}
