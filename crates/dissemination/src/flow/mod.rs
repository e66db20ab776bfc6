//! Flow control: each validator steers a window by how long work waits there (D2), and grants it to
//! every author (D4). So work is taken on only if those who must do it have room for it.

mod controller;
mod execution;
mod grants;
mod strain;
#[cfg(test)]
mod tests;

pub use self::controller::Controller;
pub(crate) use self::execution::Execution;
pub use self::execution::ExecutionLag;
pub(crate) use self::grants::{Granter, Grants};
pub(crate) use strain::Strain;
