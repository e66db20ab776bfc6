//! A batch's transfers, back to back, with what has been found out about them. They are walked
//! once and named once, whoever asks first.

use std::sync::{Arc, LazyLock, OnceLock};

use bytes::Bytes;

use crate::{Transfer, TransferError, TransferId};

/// A list of empty batches must not take many times its size in memory.
static EMPTY: LazyLock<Arc<Payload>> =
    LazyLock::new(|| Arc::new(Payload { weight: Some(0), ..Payload::default() }));

#[derive(Default)]
pub(crate) struct Payload {
    pub bytes: Bytes,
    /// Where each transfer ends.
    pub ends: Box<[u32]>,
    /// That of the transfers, unless one governs: it would have to be decoded to be weighed.
    pub weight: Option<u32>,
    /// See [`Batch::make_hints`](crate::Batch::make_hints). Nothing vouches for these.
    pub hints: Bytes,
    pub ids: OnceLock<Box<[TransferId]>>,
}

impl Payload {
    /// Checks the layout of each transfer. `count` is a guess, which a peer may have made.
    pub fn parse(bytes: Bytes, count: u32, hints: Bytes) -> Result<Arc<Self>, TransferError> {
        if bytes.is_empty() {
            return Ok(EMPTY.clone());
        }
        let mut ends = Vec::with_capacity((count as usize).min(bytes.len() / Transfer::MIN_BYTES));
        let (mut rest, mut weight) = (&bytes[..], Some(0));
        while !rest.is_empty() {
            let transfer;
            (transfer, rest) = rest.split_at(Transfer::measure(rest)?);
            weight = weight.filter(|_| !Transfer::is_governing(transfer));
            weight = weight.map(|sum| sum + Transfer::weigh(transfer) as u32);
            ends.push((bytes.len() - rest.len()) as u32);
        }
        Ok(Arc::new(Self { bytes, ends: ends.into(), weight, hints, ids: OnceLock::new() }))
    }

    pub fn views(&self) -> impl ExactSizeIterator<Item = Transfer<&[u8]>> + Clone {
        let mut start = 0;
        self.ends.iter().map(move |&end| {
            let start = std::mem::replace(&mut start, end);
            Transfer(&self.bytes[start as usize..end as usize])
        })
    }

    pub fn ids(&self) -> &[TransferId] {
        self.ids.get_or_init(|| Transfer::ids(&Vec::from_iter(self.views())).into())
    }

    /// The ids count from the start, so that this never changes.
    pub fn held_bytes(&self) -> usize {
        let each_bytes = size_of::<u32>() + size_of::<TransferId>();
        self.bytes.len() + self.hints.len() + self.ends.len() * each_bytes
    }
}
