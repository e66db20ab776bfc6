//! Files of pages, chunks, the table of cuts, and the archive.

mod archiver;
mod chunks;
mod pages;
mod table;
mod vectors;
