//! The framing of the peer protocol. The caller opens a connection with the magic, the version and a lane's number.
//! From then on both sides send frames: a length in 4 bytes and a call's number in 8, both little-endian, and then the
//! request or the reply. The highest numbers stand for no call: they mark a keepalive, or a change of lane.
//!
//! A caller of another version is sent [`refusal`] in place of a frame. Every future version must keep to this.

use std::io;

use bytes::{Buf, Bytes};
use gridvault_platform::{Lane, MAX_MESSAGE_BYTES, Message, OtherVersion};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::lanes::{self, LANES};

const MAGIC: [u8; 7] = *b"gvpeer\0";
const VERSION: u8 = 1;
/// A frame's declared length is trusted only up to this size. Beyond it, the buffer grows as the bytes arrive.
const FIRST_BUFFER_BYTES: usize = 1 << 20;
const GROWTH: usize = 8;
const FIRST_LANE_CHANGE: u64 = u64::MAX - 256;

/// A frame is sent from a [`Message`], and read into [`Bytes`].
pub struct Frame<Body = Message> {
    pub call: u64,
    pub body: Body,
}

impl Frame {
    /// An empty frame that the receiver ignores. It gives the kernel something to deliver, so that it notices a dead
    /// connection.
    pub const KEEPALIVE: Self = Self { call: u64::MAX, body: Message(Vec::new()) };

    /// An empty frame which says that the requests after it belong to `lane`.
    pub fn change_to(lane: Lane) -> Self {
        Self { call: FIRST_LANE_CHANGE + lanes::number(lane) as u64, ..Self::KEEPALIVE }
    }

    pub fn header(&self) -> [u8; 12] {
        let mut header = [0; 12];
        header[..4].copy_from_slice(&u32::try_from(self.body.length()).unwrap_or(u32::MAX).to_le_bytes());
        header[4..].copy_from_slice(&self.call.to_le_bytes());
        header
    }
}

impl Frame<Bytes> {
    /// The lane, if this is a frame from [`Frame::change_to`].
    pub fn new_lane(&self) -> Option<Lane> {
        LANES.get(self.call.checked_sub(FIRST_LANE_CHANGE)? as usize).copied()
    }

    pub async fn read(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        Self::read_noting(from, || ()).await
    }

    /// Calls `note_arrival` whenever a part of the frame has arrived, and more is to come.
    pub async fn read_noting(from: &mut (impl AsyncRead + Unpin), note_arrival: impl Fn()) -> io::Result<Self> {
        let mut header = [0; 12];
        from.read_exact(&mut header).await?;
        let mut fields = &header[..];
        let (length, call) = (fields.get_u32_le() as usize, fields.get_u64_le());
        if length > MAX_MESSAGE_BYTES {
            if let Some([version, ..]) = header.strip_prefix(&MAGIC) {
                OtherVersion::check("its peer protocol", *version, VERSION)?;
            }
            return Err(garbage("a frame is too long"));
        }
        let mut body = Vec::new();
        while body.len() < length {
            note_arrival();
            if body.len() == body.capacity() {
                body.reserve_exact(length.min(FIRST_BUFFER_BYTES.max(body.len() * GROWTH)) - body.len());
            }
            if from.take((length - body.len()) as u64).read_buf(&mut body).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(Self { call, body: body.into() })
    }
}

pub fn greeting(lane: Lane) -> Vec<u8> {
    [&MAGIC[..], &[VERSION, lanes::number(lane) as u8]].concat()
}

/// The reply to a caller of another version. It has the length of a frame's header.
pub fn refusal() -> Vec<u8> {
    [&MAGIC[..], &[VERSION, 0, 0, 0, 0]].concat()
}

pub async fn read_greeting(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Lane> {
    let mut greeting = [0; MAGIC.len() + 2];
    from.read_exact(&mut greeting).await?;
    let [magic @ .., version, number] = greeting;
    if magic != MAGIC {
        return Err(garbage("the caller is not a process of a grid"));
    }
    OtherVersion::check("the caller's peer protocol", version, VERSION)?;
    LANES.get(usize::from(number)).copied().ok_or_else(|| garbage("there is no such lane"))
}

fn garbage(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
