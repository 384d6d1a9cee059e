//! The framing of calls and replies. Each frame has a CRC-32, because TCP's 16-bit checksum is too weak for terabytes.

use std::borrow::Borrow;
use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use super::socket_options::set_wake_threshold;

const HEADER_SIZE: usize = 24;
const MAX_FRAME_SIZE: usize = 64 << 20;
/// Small, because a node may have 2,000 connections. Larger frames bypass the buffer.
const READ_BUFFER_SIZE: usize = 8 << 10;
/// About two segments of a network with the largest packets.
const MIN_WAKE_THRESHOLD: usize = 128 << 10;
/// Two slices per frame must stay within `IOV_MAX`.
pub const MAX_FRAMES_PER_WRITE: usize = 256;

pub struct Frame {
    /// The header and the message.
    head: Vec<u8>,
    payload: Bytes,
}

impl Frame {
    pub fn new(call_id: u64, memory_bytes: u32, message: &impl Serialize, payload: Bytes) -> Self {
        let mut head = Vec::with_capacity(256);
        head.resize(HEADER_SIZE, 0);
        let head = postcard::to_io(message, head).expect("messages contain only serializable types");
        Self::fill_header(call_id, memory_bytes, head, payload)
    }

    pub fn from_encoded_reply(call_id: u64, message: &[u8]) -> Self {
        Self::fill_header(call_id, 0, [&[0; HEADER_SIZE], message].concat(), Bytes::new())
    }

    fn fill_header(call_id: u64, memory_bytes: u32, head: Vec<u8>, payload: Bytes) -> Self {
        let mut frame = Self { head, payload };
        let message_size = frame.head.len() - HEADER_SIZE;
        let checksum = compute_checksum(call_id, &frame.head[HEADER_SIZE..], &frame.payload);
        let mut header = &mut frame.head[..HEADER_SIZE];
        header.put_u64_le(call_id);
        header.put_u32_le(memory_bytes);
        header.put_u32_le(message_size as u32);
        header.put_u32_le(frame.payload.len() as u32);
        header.put_u32_le(checksum);
        frame
    }
}

fn compute_checksum(call_id: u64, message: &[u8], payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    [&call_id.to_le_bytes(), message, payload].iter().for_each(|bytes| hasher.update(bytes));
    hasher.finalize()
}

pub async fn write_frames(writer: &mut OwnedWriteHalf, frames: &[impl Borrow<Frame>]) -> io::Result<()> {
    let mut slices = Vec::with_capacity(2 * frames.len());
    for frame in frames {
        let Frame { head, payload } = frame.borrow();
        slices.extend([IoSlice::new(head), IoSlice::new(payload)]);
    }
    let mut remaining_slices = &mut slices[..];
    while !remaining_slices.is_empty() {
        let byte_count = writer.write_vectored(remaining_slices).await?;
        IoSlice::advance_slices(&mut remaining_slices, byte_count);
    }
    Ok(())
}

pub struct FrameHeader {
    pub call_id: u64,
    /// The memory that the server needs for the call and its reply.
    pub memory_bytes: u32,
    message_size: usize,
    payload_size: usize,
    checksum: u32,
}

pub struct FrameReader(BufReader<OwnedReadHalf>);

impl FrameReader {
    pub fn new(reader: OwnedReadHalf) -> Self {
        Self(BufReader::with_capacity(READ_BUFFER_SIZE, reader))
    }

    pub async fn read_header(&mut self) -> io::Result<FrameHeader> {
        let mut bytes = [0; HEADER_SIZE];
        self.0.read_exact(&mut bytes).await?;
        let mut bytes = &bytes[..];
        Ok(FrameHeader {
            call_id: bytes.get_u64_le(),
            memory_bytes: bytes.get_u32_le(),
            message_size: bytes.get_u32_le() as usize,
            payload_size: bytes.get_u32_le() as usize,
            checksum: bytes.get_u32_le(),
        })
    }

    /// Returns the message and the payload.
    pub async fn read_body(&mut self, header: &FrameHeader) -> io::Result<(Bytes, Bytes)> {
        let size = header.message_size + header.payload_size;
        if size > MAX_FRAME_SIZE {
            return Err(io::Error::other(format!("a frame has {size} bytes, the limit is {MAX_FRAME_SIZE}")));
        }
        let mut buffer = Vec::with_capacity(size).limit(size);
        let mut has_wake_threshold = false;
        while buffer.has_remaining_mut() {
            if self.0.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            // A frame that arrives in many segments wakes this task once.
            has_wake_threshold |= buffer.remaining_mut() > MIN_WAKE_THRESHOLD;
            if has_wake_threshold {
                set_wake_threshold(self.0.get_ref().as_ref(), buffer.remaining_mut().max(1))?;
            }
        }
        let mut payload = Bytes::from(buffer.into_inner());
        let message = payload.split_to(header.message_size);
        if compute_checksum(header.call_id, &message, &payload) != header.checksum {
            return Err(io::Error::other(format!("a frame of {size} bytes fails its checksum")));
        }
        Ok((message, payload))
    }
}
