//! Files of pages, chunks, the table of cuts, and the archive.

mod archiver;
mod books;
mod chunks;
mod pages;
mod pieces;
mod sums;
mod table;
mod vectors;
