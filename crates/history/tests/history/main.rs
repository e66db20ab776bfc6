//! Files of pages, chunks, and the table of cuts.

mod chunks;
mod pages;
mod table;
