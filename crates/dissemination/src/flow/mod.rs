//! Flow control: each validator measures what it can carry (D2), and grants every author a window
//! of that (D4). So work is taken on only if those who must do it have room for it.

mod capacity;
mod grants;

pub(crate) use self::capacity::Capacity;
pub(crate) use self::grants::{Granter, Grants};
