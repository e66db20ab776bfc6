//! The memory that a client ties up: what it has sent that is not dealt with yet, and answers that
//! it has not taken.

use std::sync::Arc;

use super::Account;
use super::quota::Stock;
use crate::error::CallError;

/// Bytes that count against a client's [`crate::Limits::held_bytes`] until this is dropped.
#[derive(Debug)]
pub(crate) struct Holding {
    account: Arc<Account>,
    size_bytes: usize,
}

impl Holding {
    pub(super) fn empty(account: Arc<Account>) -> Self {
        Self { account, size_bytes: 0 }
    }

    /// Never shrinks, as the buffers that it stands for do not.
    pub fn grow_to(&mut self, size_bytes: usize) -> Result<(), CallError> {
        let more_bytes = size_bytes.saturating_sub(self.size_bytes);
        if more_bytes == 0 {
            return Ok(());
        }
        if !self.account.take(Stock::Bytes, more_bytes) {
            return Err(CallError::HOLDS_TOO_MUCH);
        }
        self.size_bytes = size_bytes;
        Ok(())
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.account.give_back(Stock::Bytes, self.size_bytes);
    }
}
