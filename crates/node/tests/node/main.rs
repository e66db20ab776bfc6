//! Real nodes, judged from outside: by clients, by an operator, and by Prometheus.

mod door;
mod faults;
mod harness;
mod monitoring;
mod starting;
