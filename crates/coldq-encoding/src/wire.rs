//! Variable-length integers and byte strings.

use crate::error::{ExchangeError, Result};

pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

pub fn write_signed_varint(output: &mut Vec<u8>, value: i64) {
    write_varint(output, ((value << 1) ^ (value >> 63)) as u64);
}

pub fn write_sized_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// The unread part of a frame's payload.
pub struct WireReader<'a> {
    pub remaining: &'a [u8],
}

impl<'a> WireReader<'a> {
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.remaining
            .split_off(..length)
            .ok_or_else(|| ExchangeError::Corrupt(format!("a frame ends inside a field of {length} bytes")))
    }

    pub fn read_byte(&mut self) -> Result<u8> {
        Ok(self.read_bytes(1)?[0])
    }

    pub fn read_word(&mut self) -> Result<u64> {
        Ok(u64::from_le_bytes(self.read_bytes(size_of::<u64>())?.as_chunks().0[0]))
    }

    pub fn read_varint(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(ExchangeError::Corrupt("a varint is longer than 10 bytes".into()))
    }

    pub fn read_signed_varint(&mut self) -> Result<i64> {
        let value = self.read_varint()?;
        Ok((value >> 1) as i64 ^ -((value & 1) as i64))
    }

    pub fn read_sized_bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.read_varint()? as usize;
        self.read_bytes(length)
    }
}
