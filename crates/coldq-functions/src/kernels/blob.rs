//! Functions of bytes: digests and encodings. Each takes a `BLOB` or a `VARCHAR`.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use datafusion::arrow::array::ArrayRef;
use datafusion::common::{Result, exec_datafusion_err};
use md5::Digest;

use super::arguments::RowResult;
use super::{Arguments, Evaluate};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("md5", |arguments| map_bytes(arguments, |bytes| hex::encode(md5::Md5::digest(bytes)))),
    ("sha256", |arguments| map_bytes(arguments, |bytes| hex::encode(sha2::Sha256::digest(bytes)))),
    ("to_hex", |arguments| map_bytes(arguments, |bytes| hex::encode_upper(bytes))),
    ("to_binary", |arguments| {
        map_bytes(arguments, |bytes| bytes.iter().map(|byte| format!("{byte:08b}")).collect::<String>())
    }),
    ("to_base64", |arguments| map_bytes(arguments, |bytes| STANDARD.encode(bytes))),
    ("encode", |arguments| map_bytes(arguments, <[u8]>::to_vec)),
    ("strlen", |arguments| map_bytes(arguments, |bytes| bytes.len() as i64)),
    ("concat_bytes", |arguments| arguments.map_rows(|row| Ok(Some([row.get_bytes(0), row.get_bytes(1)].concat())))),
    ("decode", |arguments| decode_bytes(arguments, "UTF-8", |bytes| String::from_utf8(bytes.to_vec()).ok())),
    ("from_base64", |arguments| decode_bytes(arguments, "Base64", |bytes| STANDARD.decode(bytes).ok())),
    ("from_hex", |arguments| {
        decode_bytes(arguments, "hexadecimal", |digits| hex::decode([&b"0"[..digits.len() % 2], digits].concat()).ok())
    }),
];

fn map_bytes<T: RowResult>(arguments: &Arguments, function: impl Fn(&[u8]) -> T) -> Result<ArrayRef> {
    arguments.map_rows(|row| Ok(Some(function(row.get_bytes(0)))))
}

fn decode_bytes<T: RowResult>(
    arguments: &Arguments,
    encoding: &str,
    decode: impl Fn(&[u8]) -> Option<T>,
) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let bytes = row.get_bytes(0);
        decode(bytes)
            .map(Some)
            .ok_or_else(|| exec_datafusion_err!("'{}' is not valid {encoding}", bytes.escape_ascii()))
    })
}
