//! A message on its way out, as a list of buffers (scatter-gather I/O).

use bytes::Bytes;

/// A request or a reply. It is in parts, so that large fields are sent from where they lie. It arrives in one piece.
#[derive(Clone, Debug, Default)]
pub struct Message(pub Vec<Bytes>);

impl Message {
    pub fn length(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }

    /// Copies the parts end to end, unless there is only one.
    pub fn joined(self) -> Bytes {
        <[Bytes; 1]>::try_from(self.0).map_or_else(|parts| parts.concat().into(), |[only]| only)
    }
}

impl<T: Into<Bytes>> From<T> for Message {
    fn from(whole: T) -> Self {
        Self(vec![whole.into()])
    }
}
