//! Real nodes, judged from outside: by clients and by an operator.

mod door;
mod faults;
mod harness;
mod starting;
